#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/progress_line.hpp"
#include "apps/cli/trace_flags.hpp"
#include "apps/cli/verdict.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/simulation.hpp"

namespace tidal {
namespace {

struct SimFlags {
  std::string scenario;
  std::string out;
  std::optional<std::uint64_t> seed;
  std::optional<int> horizon;
  lab::sim::Trace trace;
  bool json = false;
};

}  // namespace

void add_sim_command(CLI::App& app) {
  auto flags = std::make_shared<SimFlags>();
  auto* command = app.add_subcommand("sim", "Run a scenario in virtual time, and check it");
  command->add_option("scenario", flags->scenario, "The scenario's TOML file")->required();
  command->add_option("--out", flags->out, "The folder for records and reports")->required();
  command->add_option("--seed", flags->seed, "Instead of the scenario's own")
      ->check(CLI::NonNegativeNumber.description(""));
  add_horizon_flag(*command, flags->horizon);
  add_trace_flags(*command, flags->trace);
  add_verdict_flags(*command, flags->json,
                    "tidal sim scenarios/host-stall.toml --out /tmp/stall --seed 7");
  command->get_option("--json")->excludes("--trace");
  command->callback([flags] {
    lab::Scenario scenario = lab::load_scenario(flags->scenario);
    scenario.seed = flags->seed.value_or(scenario.seed);
    scenario.timing.horizon_cycles = flags->horizon.value_or(scenario.timing.horizon_cycles);
    const lab::sim::Run run = lab::sim::simulate_into(flags->out, scenario, flags->trace,
                                                      shown_progress().stage("simulating"));
    give_verdict(flags->out, run.report, run.failures, flags->json);
  });
}

}  // namespace tidal
