#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/progress_line.hpp"
#include "apps/cli/verdict.hpp"
#include "lab/check/check.hpp"
#include "lab/drill/drill.hpp"
#include "lab/drill/resize.hpp"
#include "lab/scenario/expectations.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "os/termination.hpp"

namespace tidal {
namespace {

struct DrillFlags {
  std::string scenario;
  std::string out;
  lab::Resize resize;
  std::optional<int> horizon;
  bool json = false;

  void tell(std::string_view remark) const {
    clear_progress();
    fmt::print(json ? stderr : stdout, "{}\n", remark);
    (void)std::fflush(stdout);
  }
};

lab::Scenario scenario_of(const DrillFlags& flags) {
  lab::Scenario scenario = lab::load_scenario(flags.scenario);
  scenario.timing.horizon_cycles = flags.horizon.value_or(scenario.timing.horizon_cycles);
  if (flags.resize.is_asked()) {
    scenario = resized(scenario, flags.resize);
    flags.tell(
        "The scenario is resized: its load is scaled to match, and its [expect] limits are off.");
  }
  return scenario;
}

void drill(const DrillFlags& flags) {
  const lab::Scenario scenario = scenario_of(flags);
  const Progress progress = shown_progress().stage("drilling");
  flags.tell(fmt::format("Drilling \"{}\": {} turbines on {} hosts for {} s.", scenario.name,
                         scenario.array.turbines, scenario.array.hosts, in_s(scenario.duration)));
  const auto carry_on = [&](Duration played) {
    progress(in_s(played), in_s(scenario.duration));
    return !os::termination_requested();
  };
  os::catch_termination();
  run_drill(
      scenario,
      {.out = flags.out, .tell = std::bind_front(&DrillFlags::tell, flags), .carry_on = carry_on});
  os::stop_catching_termination();

  const lab::Report report = lab::check_folder(flags.out, progress);
  give_verdict(flags.out, report, missed_expectations(scenario, report_json(report)), flags.json);
}

}  // namespace

void add_drill_command(CLI::App& app) {
  auto flags = std::make_shared<DrillFlags>();
  auto* command = app.add_subcommand("drill", "Run a scenario on real processes, and check it");
  command->add_option("scenario", flags->scenario, "The scenario's TOML file")->required();
  command->add_option("--out", flags->out, "The folder for records and reports")->required();
  command->add_option("--turbines", flags->resize.turbines, "Instead of the scenario's own")
      ->check(count_of_turbines());
  command->add_option("--hosts", flags->resize.hosts, "Instead of the scenario's own")
      ->check(count_of_hosts());
  command->add_option("--duration", flags->resize.duration_s, "In seconds, likewise")
      ->check(number_within(0.1, 86'400));
  add_horizon_flag(*command, flags->horizon);
  add_verdict_flags(
      *command, flags->json,
      "tidal drill scenarios/leaders-killed.toml --out /tmp/drill --turbines 24 --hosts 6");
  command->callback([flags] { drill(*flags); });
}

}  // namespace tidal
