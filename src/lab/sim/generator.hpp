// Generates the random scenarios of a campaign from a seed.
//
// Faults drawn uniformly from all kinds hide each other: a unit that is always down is never caught
// halfway through a rejoin. So a seed first selects a few kinds of fault and their timing, and
// only then draws the faults (swarm testing, Groce et al.). Every fault ends, except in one
// variant. Operators then restart what has stopped, and finally send one closing setpoint to every
// turbine.
#pragma once

#include <algorithm>
#include <bit>
#include <initializer_list>
#include <vector>

#include "core/base/random.hpp"
#include "core/base/time.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/environment.hpp"

namespace tidal::lab::sim {

// The seed's main scenario, and for some seeds variants of it. A variant's faults cannot be judged
// among all others, so it is a separate run and leaves the main scenario as it is.
std::vector<Scenario> draw_scenarios(std::uint64_t seed);
// The same, before some of them are given automatic restarts in place of the operators'.
std::vector<Scenario> draw_scenarios_without_restarts(std::uint64_t seed);

// Whether one host's fault outlasts the run. Its replicas then need not be reintegrated at the end.
bool ends_under_a_fault(const Scenario& scenario);

// The closing setpoint's power limit, which no other request of a generated scenario uses.
inline constexpr double closing_percent = 87.5;

// ---- The parts that scenarios are made from ----

// The random draws that scenarios are generated from. Never make two draws in one expression,
// unless braces fix their order: compilers differ in which they evaluate first.
class ScenarioRng {
 public:
  explicit ScenarioRng(std::uint64_t seed) : random_(Random{seed}.stream(0xd1ce)) {}

  bool chance(double probability) { return random_.chance(probability); }

  // Uniform, rounded down to microseconds, which a scenario file holds exactly.
  Duration between(Duration low, Duration high) {
    return floor<std::chrono::microseconds>(draw_between(random_, low, high));
  }

  // Each doubling from `low` to `high` is about as likely as any other.
  Duration log_uniform(Duration low, Duration high) {
    const auto doublings = std::bit_width(static_cast<std::uint64_t>((high - 1ns) / low));
    const Duration from = low * (std::int64_t{1} << random_.below(doublings));
    return between(from, std::min(2 * from, high));
  }

  template <typename T>
  T one_of(const std::vector<T>& choices) {
    return choices[random_.below(choices.size())];
  }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return one_of(std::vector<T>{choices});
  }

  // From one to `most` of the choices, perhaps with repeats.
  template <typename T>
  std::vector<T> some_of(const std::vector<T>& choices, std::uint64_t most) {
    std::vector<T> some(1 + random_.below(most));
    for (T& chosen : some) chosen = one_of(choices);
    return some;
  }

 private:
  Random random_;
};

using Targets = std::vector<Selector>;

// Parses selectors that suit an array of any size.
Targets selectors(std::initializer_list<std::string_view> names);

// The few kinds of fault, and of target, that one seed is confined to.
class FaultMix {
 public:
  // Each fault fails at most one replica of any unit, and never a turbine.
  static FaultMix tolerated(ScenarioRng& rng);
  static FaultMix anything(ScenarioRng& rng);

  // A fault that begins at `at`, and ends.
  ScenarioEvent draw(ScenarioRng& rng, Duration at) const;

 private:
  [[nodiscard]] Verb draw_verb(ScenarioRng& rng) const;

  std::vector<FaultKind> kinds_;
  std::vector<Targets> targets_;
  std::vector<DiskFate> fates_;
  Duration longest_{};
  bool plant_too_ = false;
};

bool hits_one_per_unit(const Targets& targets);

// ---- Directed scenarios: variants of a seed's main scenario that aim at rare branches ----

// Adds fixed sequences of faults that end within `span`, and adapts the array and the other faults
// to them. Some branches need four or five particular faults in a particular order, which random
// draws did not produce once in 108,000 seeds. Here only the victims and the timing are random.
Scenario with_directed_faults(Scenario scenario, ScenarioRng& rng, Duration span);

// Adds spares, host outages that are longer than a spare waits, and engineers who hand replicas
// back whether or not their hosts have returned.
Scenario with_spares(Scenario scenario, ScenarioRng& rng, Duration span);

// A host dies at the start and never returns, so only a spare can restore full redundancy. The
// scenario's other faults come after that, and must not overlap each other.
Scenario with_a_host_lost(Scenario scenario, ScenarioRng& rng, Duration span);

// The array grows, or a turbine or a host is retired, or one after the other.
Scenario with_stages(Scenario scenario, ScenarioRng& rng, Duration span);

// The site loses its power, and one disk, in the middle of a move that a slow disk prolongs.
Scenario with_a_move_cut_short(Scenario scenario, ScenarioRng& rng);

// Several holders lock and unlock turbines among the faults, while operators try to start them.
// After `span` every holder unlocks, repeatedly.
Scenario with_locks(Scenario scenario, ScenarioRng& rng, Duration span);

// In place of the scenario's faults, units lose two or three disks soon after a lock or an unlock,
// often with a restart of the plant, and an engineer forces their cold start. Follow it with
// `with_locks`.
Scenario with_disks_older_than_locks(Scenario scenario, ScenarioRng& rng, Duration span);

// The plant's disk is slow, full or failing, while the plant stalls and restarts. In half of these
// runs it also comes back with an empty, stale or corrupt disk, in place of the scenario's faults.
Scenario with_bad_plant_disks(Scenario scenario, ScenarioRng& rng, Duration span);

// A scenario of its own, with whole gateways. Disks are copied, put back and emptied in any sets,
// among orders, power cuts, absent gateways, and engineers who confirm or leave a gateway out.
Scenario with_disks_put_back(std::uint64_t seed, ScenarioRng& rng);

}  // namespace tidal::lab::sim
