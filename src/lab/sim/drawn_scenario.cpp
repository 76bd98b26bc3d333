#include "lab/sim/drawn_scenario.hpp"

#include <fmt/format.h>

#include "core/control/law.hpp"
#include "lab/sim/drawn_ambush.hpp"
#include "lab/sim/drawn_fault.hpp"
#include "lab/sim/drawn_moves.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration fault_span = 8s;
constexpr Duration rejoin_allowance = 700ms;
constexpr Duration recovery_span = 5s;
constexpr Duration reminder_period = 500ms;

void draw_array(Scenario& scenario, Dice& dice) {
  ArraySize& array = scenario.array;
  array.turbines =
      dice.chance(0.03) ? dice.one_of<TurbineId>({8, 12}) : dice.one_of<TurbineId>({1, 1, 2, 3, 4});
  array.hosts = std::min(dice.one_of<HostId>({3, 3, 4, 5, 6}), HostId(3 * array.turbines));
  array.gateways = dice.one_of<std::uint16_t>({1, 2, 2});
  if (dice.chance(0.1)) array.first_cycle = Cycle{dice.one_of({1ULL << 31U, 1ULL << 32U})} - 600;

  scenario.clocks.pattern =
      dice.one_of({DriftPattern::extremes, DriftPattern::uniform, DriftPattern::wander});
  scenario.network.delay = dice.between(10us, 100us);
  scenario.network.jitter = dice.between(5us, 80us);
  scenario.sea.profile = dice.one_of({SeaProfile::flood, SeaProfile::slack, SeaProfile::storm});
  scenario.operators.count = 3;
  scenario.operators.setpoints_per_s = dice.one_of({0.5, 2.0, 10.0, 30.0}) * array.turbines;
  scenario.operators.dispatch_hz = dice.one_of({0.0, 0.0, 0.0, 2.0});
}

// One replica of a unit at a time, with time to rejoin in between, so P4 is owed throughout.
void draw_tolerated_faults(Scenario& scenario, Dice& dice) {
  const FaultMix mix = FaultMix::tolerated(dice);
  for (Duration at = dice.between(100ms, 400ms);;) {
    const ScenarioEvent fault = mix.draw(dice, at);
    at += fault.lasts.value_or(0s);
    if (at > fault_span) return;
    scenario.events.push_back(fault);
    at += rejoin_allowance + dice.between(0ms, 200ms);
  }
}

// Faults come in bursts, for the hard cases are those where one strikes during the answer to
// another.
void draw_overlapping_faults(Scenario& scenario, Dice& dice) {
  const FaultMix mix = FaultMix::anything(dice);
  const Duration longest_lull = dice.one_of({300ms, 1000ms, 3000ms});
  if (dice.chance(0.7)) scenario.operators.auto_restarts = 100;
  scenario.operators.auto_restart_after = 100ms;
  for (Duration at = dice.between(0ms, 400ms); at < fault_span;) {
    ScenarioEvent& fault = scenario.events.emplace_back(mix.draw(dice, at));
    if (fault.lasts) fault.lasts = std::min(*fault.lasts, fault_span - at);
    const Duration lasts = fault.lasts.value_or(0s);
    switch (dice.one_of({0, 1, 2, 3})) {
      case 0: at += dice.spread(10us, 30ms); break;
      case 1: at += lasts + dice.spread(1ms, 300ms); break;
      default: at += dice.between(0ms, longest_lull);
    }
  }
}

// Engineers drain hosts amid the faults, often two at once and for less time than it takes.
void draw_drains(Scenario& scenario, Dice& dice) {
  for (Duration at = dice.between(0ms, 1000ms); at < fault_span; at += dice.spread(1ms, 5s)) {
    const Targets target = named({dice.one_of({"host:any", "hosts-of:any:2"})});
    scenario.events.push_back(
        {.at = at, .verb = verb::Drain{}, .target = target, .lasts = dice.spread(20ms, 4s)});
  }
}

// Engineers switch laws amid the faults, and often back again before that is done. They have dice
// of their own, so a seed's faults stay what they were.
void draw_law_switches(Scenario& scenario) {
  Dice dice{random_for(scenario, Purpose::laws).next()};
  if (!dice.chance(0.4)) return;
  for (Duration at = dice.between(0ms, 1000ms); at < fault_span; at += dice.spread(10ms, 3s)) {
    scenario.events.push_back({.at = at,
                               .verb = verb::SetLaw{std::string{linked_laws().back().name}},
                               .target = named({dice.one_of({"turbine:any", "turbine:all"})}),
                               .lasts = dice.spread(20ms, 4s)});
  }
}

// Orders to run race with stops, and now and then wait for them in a gateway that is paused.
void draw_races(Scenario& scenario, Dice& dice) {
  scenario.operators.races_per_s = dice.one_of({1.0, 5.0});
  if (dice.chance(0.3)) return;
  for (Duration at = dice.between(0ms, 1000ms); at + 1s < fault_span;) {
    const Duration lasts = dice.spread(10ms, 1s);
    scenario.events.push_back(
        {.at = at, .verb = verb::Pause{}, .target = named({"gateway:any"}), .lasts = lasts});
    at += lasts + dice.between(50ms, 1500ms);
  }
}

// One turbine gets so many requests that their receipts leave the book within a few cycles, and at
// the higher rates more than it can take. They end with the faults, so that it can recover.
Scenario with_a_busy_turbine(Scenario scenario, Dice& dice) {
  scenario.name += ", one busy turbine";
  scenario.operators.setpoints_per_s = dice.one_of({600.0, 800.0, 1000.0, 1200.0, 1500.0});
  scenario.operators.zipf = 8;
  scenario.operators.setpoints_until = fault_span;
  return scenario;
}

// One unit stalls so often that its turbine runs out of ride-throughs, amid the other faults or
// not.
Scenario with_budget_spent(Scenario scenario, Dice& dice) {
  scenario.name = fmt::format("seed {}, frequent stalls", scenario.seed);
  scenario.timing.ride_through = 500ms;
  if (dice.chance(0.7)) scenario.events.clear();
  const Duration lasts = dice.between(55ms, 90ms);
  const Duration every = lasts + dice.between(50ms, 70ms);
  scenario.events.push_back({.at = dice.between(0ms, every),
                             .verb = verb::Pause{},
                             .target = named({dice.one_of({"unit:0", "hosts-of:0:2"})}),
                             .lasts = lasts,
                             .every = every,
                             .times = static_cast<std::uint32_t>(fault_span / every - 1)});
  return scenario;
}

Scenario with_moves(Scenario scenario, Dice& dice, bool tolerated) {
  if (dice.chance(0.2)) draw_races(scenario, dice);
  if (dice.chance(0.25)) return with_a_move_cut_short(scenario, dice);
  if (tolerated && dice.chance(0.3)) return with_a_host_lost(scenario, dice, fault_span);
  if (dice.chance(0.7)) {
    scenario = with_spares(scenario, dice, fault_span);
    if (dice.chance(0.7)) return scenario;
  }
  // A drain can outlive its undrain, and would rightly hold up a stage.
  scenario.events.push_back({.at = fault_span,
                             .verb = verb::Undrain{},
                             .target = named({"host:all"}),
                             .every = reminder_period,
                             .times = recovery_span / reminder_period});
  return with_stages(scenario, dice, fault_span);
}

// Amid the faults the array goes from the older build to this one, with no drains and in any order.
// Some machines go back once. The engineer orders the raise as soon as the last has the new build
// on its disk, which may be before it runs it, and again until the end.
Scenario with_an_upgrade(Scenario scenario, Dice& dice) {
  scenario.name += ", upgraded";
  scenario.array.older_build = true;
  Targets machines;
  const auto add = [&](Selector::Kind kind) {
    const auto count = static_cast<std::uint16_t>(population(kind, scenario.array));
    for (std::uint16_t number = 0; number < count; ++number) {
      machines.push_back({.kind = kind, .number = number});
    }
  };
  add(Selector::Kind::host);
  add(Selector::Kind::gateway);
  if (dice.chance(0.2)) machines.push_back(named({"plant"}).front());

  Duration all_installed{};
  for (const Selector& machine : machines) {
    const Targets target{machine};
    Duration at = dice.between(0ms, 3000ms);
    for (int left = dice.one_of({1, 1, 3}); left > 0; --left) {
      scenario.events.push_back({.at = at, .verb = verb::Install{left == 2}, .target = target});
      all_installed = std::max(all_installed, at);
      at += dice.spread(1ms, 700ms);
      const Duration down = dice.spread(10ms, 300ms);
      scenario.events.push_back({.at = at, .verb = verb::Kill{}, .target = target, .lasts = down});
      at += down + dice.spread(1ms, 700ms);
    }
  }
  const Duration every = dice.between(100ms, 1000ms);
  scenario.events.push_back(
      {.at = all_installed,
       .verb = verb::RaiseFormat{},
       .every = every,
       .times = static_cast<std::uint32_t>((scenario.duration - all_installed) / every)});
  return scenario;
}

// An engineer is called only if more than one disk of some unit may have been destroyed.
bool needs_engineer(const Scenario& scenario) {
  std::size_t destroyed = 0;
  for (const ScenarioEvent& event : scenario.events) {
    const auto* kill = std::get_if<verb::Kill>(&event.verb);
    if (kill != nullptr && destroys(kill->disk)) {
      destroyed += hits_one_per_unit(event.target) ? 1 : 2;
    }
  }
  return destroyed > 1;
}

void remind(Scenario& scenario, const Verb& verb, Duration from) {
  scenario.events.push_back({.at = from,
                             .verb = verb,
                             .target = named({"turbine:all"}),
                             .every = reminder_period,
                             .times = recovery_span / reminder_period - 1});
}

void add_engineer(Scenario& scenario) {
  remind(scenario, verb::Reform{}, fault_span + reminder_period / 2);
}

void add_recovery(Scenario& scenario, bool with_engineer) {
  if (with_engineer) add_engineer(scenario);
  remind(scenario, verb::RestartTurbine{}, fault_span + reminder_period);
  scenario.events.push_back({.at = fault_span + recovery_span,
                             .verb = verb::Curtail{closing_percent},
                             .target = named({"turbine:all"})});
  scenario.duration = fault_span + recovery_span + 500ms;
}

}  // namespace

std::vector<Scenario> draw_scenarios(std::uint64_t seed) {
  Dice dice{seed};
  Scenario scenario{.seed = seed};
  draw_array(scenario, dice);
  const bool tolerated = dice.chance(0.3);
  scenario.name = fmt::format("seed {}, {}", seed, tolerated ? "one fault at a time" : "overlaps");
  (tolerated ? draw_tolerated_faults : draw_overlapping_faults)(scenario, dice);
  if (dice.chance(0.4)) draw_drains(scenario, dice);
  draw_law_switches(scenario);
  scenario.operators.variety = dice.one_of({0.0, 0.3, 1.0});
  scenario.timing.horizon_cycles = dice.one_of({0, 0, 0, 1, 2, 3, 3, 3});
  scenario.timing.ride_through = dice.one_of({0ms, 100ms, 500ms, 500ms, 500ms});

  std::vector<Scenario> scenarios{scenario};
  if (!tolerated && dice.chance(0.1)) scenarios.push_back(ambushed(scenario, dice, fault_span));
  for (Scenario& each : scenarios) {
    if (dice.chance(0.4)) draw_races(each, dice);
  }
  if (!tolerated && dice.chance(0.03)) scenarios.push_back(with_budget_spent(scenario, dice));
  for (Scenario& each : scenarios) add_recovery(each, !tolerated && needs_engineer(each));
  if (dice.chance(0.04)) scenarios.push_back(with_a_busy_turbine(scenarios.front(), dice));
  for (Scenario& each : scenarios) each.operators.plain_stops = dice.chance(0.5);
  if (dice.chance(0.5)) {
    Scenario& moves = scenarios.emplace_back(with_moves(scenario, dice, tolerated));
    add_recovery(moves, needs_engineer(moves));
  }
  if (dice.chance(0.15)) {
    Scenario& upgrade = scenarios.emplace_back(with_an_upgrade(scenarios.front(), dice));
    // Its restarts may keep one spoilt disk from catching up before the next is spoilt.
    if (tolerated && needs_engineer(upgrade)) add_engineer(upgrade);
  }
  return scenarios;
}

}  // namespace tidal::lab::sim
