#include "apps/cli/openfast.hpp"

#include <fmt/format.h>

#include "apps/cli/commands.hpp"
#include "apps/cli/law_steppers.hpp"
#include "client/terminal.hpp"
#include "core/schedule/rating_keys.hpp"
#include "lab/openfast/openfast_trial.hpp"
#include "os/law_guard.hpp"
#include "record/run_info.hpp"

namespace tidal {
namespace {

struct OpenFastFlags {
  std::string law;
  std::optional<std::string> input;
  std::vector<double> bandwidths_hz{0.5, 1, 2};
  std::optional<double> control_lost_s;
  std::string out = "openfast-test";
};

lab::LawStepper stepper_of(const OpenFastFlags& flags, const Ratings& ratings) {
  if (!flags.input) return built_in_stepper(os::installed_law(flags.law));
  return library_stepper(
      flags.law, std::bind_front(law::gather_files, flags.law, *flags.input),
      {.programs = os::program_folder(), .ratings = ratings, .cycle = lab::OpenFastTurbine::step});
}

void require_possible_drive(double bandwidth_hz) {
  const Ratings ratings{.pitch_bandwidth_hz = bandwidth_hz};
  for_each_rating(ratings, [](auto /*key*/, double value, double least, double most) {
    if (is_between(value, least, most)) return;
    throw InputError(
        fmt::format("--pitch-bandwidth-hz is {}; choose from {} to {}", value, least, most));
  });
}

void try_in_openfast(const OpenFastFlags& flags) {
  if (!flags.input && (flags.law.ends_with(".so") || flags.law.find('/') != std::string::npos))
    throw InputError("a library needs its input file; add --input FILE");
  std::ranges::for_each(flags.bandwidths_hz, require_possible_drive);
  bool has_passed = true;
  for (double done = 0; const double bandwidth_hz : flags.bandwidths_hz) {
    const Ratings ratings{.pitch_bandwidth_hz = bandwidth_hz};
    const lab::OpenFastFolders folders{
        os::program_folder() / "openfast", os::program_folder(),
        std::filesystem::path{flags.out} / fmt::format("{}-hz", bandwidth_hz)};
    show_progress("running OpenFAST", done++ / static_cast<double>(flags.bandwidths_hz.size()));
    const lab::OpenFastRun run =
        lab::run_in_openfast(stepper_of(flags, ratings), ratings, folders, flags.control_lost_s);
    clear_progress();
    write_text(folders.run / "tidal.csv", lab::csv_of(run));
    fmt::print("{}", lab::summary_of(run));
    if (run.trip) {
      write_text(folders.run / "recording.csv", run.recording);
      fmt::print("  Its recording is {}.\n", (folders.run / "recording.csv").string());
    }
    has_passed = has_passed && lab::has_passed(run);
  }
  fmt::print("Every cycle is in {}/*/tidal.csv, beside OpenFAST's own files.\n", flags.out);
  fail_unless(has_passed);
}

}  // namespace

void add_law_openfast(CLI::App& command) {
  const auto flags = std::make_shared<OpenFastFlags>();
  command
      .add_option("law", flags->law, "As in `tidal law list --build`, or a DISCON library's file")
      ->type_name("NAME")
      ->required();
  command.add_option("--input", flags->input, "A DISCON library's input file")->type_name("FILE");
  command.add_option("--pitch-bandwidth-hz", flags->bandwidths_hz, "The pitch drives to try")
      ->type_name("HZ")
      ->delimiter(',')
      ->capture_default_str();
  add_quantity_option(command, "--lose-control-at", flags->control_lost_s, {"s", 1, 175},
                      "End with a safe stop, as when the replicas are lost");
  command.add_option("--out", flags->out, "Where the runs go")
      ->type_name("DIR")
      ->capture_default_str();
  command.callback([flags] { try_in_openfast(*flags); });
}

}  // namespace tidal
