#include <fmt/core.h>

#include "apps/cli/commands.hpp"
#include "apps/site/doctor.hpp"

namespace tidal {
namespace {

struct DoctorFlags {
  std::string config = "/etc/tidal/array.toml";
  int seconds = 10;
  bool json = false;
};

}  // namespace

void add_doctor_command(CLI::App& app) {
  auto flags = std::make_shared<DoctorFlags>();
  auto* command =
      app.add_subcommand("doctor", "Measure this machine against the schedule; say what to change");
  command->add_option("--config", flags->config, "This machine's copy of the config")
      ->type_name("FILE")
      ->capture_default_str();
  command->add_option("--seconds", flags->seconds, "How long to measure")
      ->check(CLI::Range(1, 600))
      ->capture_default_str();
  command->add_flag("--json", flags->json, "Print JSON");
  command->footer(
      "Example: tidal doctor --seconds 60\n\n"
      "It is harmless beside a running array. Before one runs, start it on all machines at once.\n"
      "On a gateway's machine it also counts the array's missed cycles and stops.\n"
      "Exits with 0 if all is well, 1 if something should change, 2 for an unusable file.");
  command->callback([flags] {
    (void)std::fputs(fmt::format("Measuring for {} s.\n", flags->seconds).c_str(), stderr);
    const Diagnosis diagnosis = examine(flags->config, flags->seconds * 1s);
    fmt::print("{}", flags->json ? diagnosis.in_json() : diagnosis.in_words());
    fail_unless(diagnosis.is_healthy());
  });
}

}  // namespace tidal
