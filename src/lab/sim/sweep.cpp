#include "lab/sim/sweep.hpp"

#include <fmt/format.h>

#include "lab/sim/simulation.hpp"

namespace tidal::lab::sim {

std::vector<Strike> sweep_leader_fault(const Verb& fault, std::uint64_t seed, int horizon_cycles) {
  constexpr Duration step = 50us;
  constexpr Duration settled = 200ms;
  Scenario scenario{.name = "leader fault", .seed = seed, .duration = 2 * settled};
  scenario.timing.horizon_cycles = horizon_cycles;
  scenario.array.turbines = 1;
  scenario.array.hosts = replicas_per_unit;
  scenario.events = {
      {.verb = fault, .target = {parse_selector("leader:0", scenario.array)}, .lasts = 50ms}};

  std::vector<Strike> strikes;
  for (Duration phase{}; phase < scenario.timing.cycle; phase += step) {
    scenario.events.front().at = settled + phase;
    const Run run = simulate(scenario);
    const Figures& figures = run.report.figures;
    ensure(figures.leader_faults == 1 || !run.passed(), "the sweep missed the leader");
    strikes.push_back({phase, figures.missed, run.passed() && figures.safe_stops == 0});
  }
  return strikes;
}

std::string summarize(const std::vector<Strike>& strikes) {
  std::string stretches;
  std::uint64_t missed = 0;
  for (auto first = strikes.begin(); first != strikes.end();) {
    const auto end = std::find_if(first, strikes.end(), [&](const Strike& strike) {
      return strike.missed != first->missed || strike.kept_promises != first->kept_promises;
    });
    stretches += fmt::format("  {:.2f} to {:.2f} ms into the cycle: {} missed{}\n",
                             in_ms(first->phase), in_ms(std::prev(end)->phase), first->missed,
                             first->kept_promises ? "" : ", and FAILED");
    missed += first->missed * (end - first);
    first = end;
  }
  return fmt::format("{:.3f} cycles missed per leader fault, over {} faults in virtual time\n{}",
                     static_cast<double>(missed) / static_cast<double>(strikes.size()),
                     strikes.size(), stretches);
}

}  // namespace tidal::lab::sim
