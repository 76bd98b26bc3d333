#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "lab/sim/sweep.hpp"

namespace tidal {
namespace {

void sweep_both_faults(std::uint64_t seed, int horizon_cycles, bool json) {
  nlohmann::json costs;
  std::string text;
  bool passed = true;
  const auto sweep = [&](const char* key, const char* title, const lab::Verb& fault) {
    const auto strikes = lab::sim::sweep_leader_fault(fault, seed, horizon_cycles);
    text += fmt::format("{}: {}", title, summarize(strikes));
    for (const lab::sim::Strike& strike : strikes) {
      costs[key].push_back({{"phase_us", strike.phase / 1us},
                            {"missed", strike.missed},
                            {"passed", strike.kept_promises}});
      passed = passed && strike.kept_promises;
    }
  };
  sweep("kill", "Killed", lab::verb::Kill{});
  sweep("pause", "Paused", lab::verb::Pause{});
  fmt::print("{}", json ? costs.dump() + '\n' : text);
  fail_unless(passed);
}

}  // namespace

void add_sweep_command(CLI::App& app) {
  auto seed = std::make_shared<std::uint64_t>(1);
  auto horizon_cycles = std::make_shared<std::optional<int>>();
  auto* command = app.add_subcommand(
      "sweep", "Kill and pause a leader at each 50 us of the cycle, in virtual time");
  command->add_option("--seed", *seed, "For clocks, delays and wake-ups")
      ->check(CLI::NonNegativeNumber.description(""))
      ->capture_default_str();
  add_horizon_flag(*command, *horizon_cycles);
  const CLI::Option* json =
      command->add_flag("--json")->description("Print every fault's cost as JSON");
  command->footer("Example: tidal sweep --seed 7");
  command->callback(
      [=] { sweep_both_faults(*seed, horizon_cycles->value_or(0), json->as<bool>()); });
}

}  // namespace tidal
