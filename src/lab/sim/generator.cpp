#include "lab/sim/generator.hpp"

#include <fmt/format.h>

#include "core/control/law.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration fault_span = 8s;
constexpr Duration rejoin_allowance = 700ms;
constexpr Duration recovery_span = 5s;
constexpr Duration repeat_period = 500ms;

void draw_array(Scenario& scenario, ScenarioRng& rng) {
  ArraySize& array = scenario.array;
  array.turbines =
      rng.chance(0.03) ? rng.one_of<TurbineId>({8, 12}) : rng.one_of<TurbineId>({1, 1, 2, 3, 4});
  array.hosts = std::min(rng.one_of<HostId>({3, 3, 4, 5, 6}), HostId(3 * array.turbines));
  array.gateways = rng.one_of<std::uint16_t>({1, 2, 2});
  if (rng.chance(0.1)) array.first_cycle = Cycle{rng.one_of({1ULL << 31U, 1ULL << 32U})} - 600;

  scenario.clocks.pattern =
      rng.one_of({DriftPattern::extremes, DriftPattern::uniform, DriftPattern::wander});
  // Under a narrow bound, far more faults cost a clock its synchronization.
  if (scenario.seed % 2 == 0) scenario.timing.clock_bound = 250us;
  scenario.network.delay = rng.between(10us, 100us);
  scenario.network.jitter = rng.between(5us, 80us);
  scenario.sea.profile = rng.one_of({SeaProfile::flood, SeaProfile::slack, SeaProfile::storm});
  scenario.operators.count = 3;
  scenario.operators.setpoints_per_s = rng.one_of({0.5, 2.0, 10.0, 30.0}) * array.turbines;
  scenario.operators.dispatch_hz = rng.one_of({0.0, 0.0, 0.0, 2.0});
}

// The stations need not divide the array evenly, nor the groups a station, so the sizes are mixed.
void draw_groups(Scenario& scenario, ScenarioRng& rng) {
  ArraySize& array = scenario.array;
  const double orders_per_turbine = scenario.operators.setpoints_per_s / array.turbines;
  array.turbines = rng.chance(0.02) ? rng.one_of<TurbineId>({12, 12, 25, 51})
                                    : rng.one_of<TurbineId>({2, 2, 3, 3, 4, 5, 7});
  array.turbines_per_controller = array.turbines > 12 ? 50 : rng.one_of<TurbineId>({2, 2, 3, 50});
  array.turbines_per_station = array.turbines_per_controller + rng.one_of<TurbineId>({0, 1, 50});
  const int groups = (array.turbines - 1) / array.turbines_per_controller + 1;
  array.hosts = std::min(rng.one_of<HostId>({3, 3, 4, 5, 6}), HostId(3 * groups));
  scenario.operators.setpoints_per_s = orders_per_turbine * std::min<int>(array.turbines, 12);
}

// Fails one replica of a unit at a time, with time to rejoin in between, so P4 applies throughout.
void draw_tolerated_faults(Scenario& scenario, ScenarioRng& rng) {
  const FaultMix mix = FaultMix::tolerated(rng);
  for (Duration at = rng.between(100ms, 400ms);;) {
    const ScenarioEvent fault = mix.draw(rng, at);
    at += fault.lasts.value_or(0s);
    if (at > fault_span) return;
    scenario.events.push_back(fault);
    at += rejoin_allowance + rng.between(0ms, 200ms);
  }
}

// Faults come in bursts, because the hard cases are those in which one strikes during the recovery
// from another.
void draw_overlapping_faults(Scenario& scenario, ScenarioRng& rng) {
  const FaultMix mix = FaultMix::anything(rng);
  const Duration longest_pause = rng.one_of({300ms, 1000ms, 3000ms});
  if (rng.chance(0.7)) scenario.operators.auto_restarts = 100;
  scenario.operators.auto_restart_after = 100ms;
  for (Duration at = rng.between(0ms, 400ms); at < fault_span;) {
    ScenarioEvent& fault = scenario.events.emplace_back(mix.draw(rng, at));
    if (fault.lasts) fault.lasts = std::min(*fault.lasts, fault_span - at);
    const Duration lasts = fault.lasts.value_or(0s);
    switch (rng.one_of({0, 1, 2, 3})) {
      case 0: at += rng.log_uniform(10us, 30ms); break;
      case 1: at += lasts + rng.log_uniform(1ms, 300ms); break;
      default: at += rng.between(0ms, longest_pause);
    }
  }
}

// Engineers drain hosts among the faults, often two at once, and often undrain before the drain is
// complete.
void draw_drains(Scenario& scenario, ScenarioRng& rng) {
  for (Duration at = rng.between(0ms, 1000ms); at < fault_span; at += rng.log_uniform(1ms, 5s)) {
    const Targets target = selectors({rng.one_of({"host:any", "hosts-of:any:2"})});
    scenario.events.push_back({.at = at,
                               .verb = verb::DrainHost{.in_place = scenario.events.size() % 3 == 0},
                               .target = target,
                               .lasts = rng.log_uniform(20ms, 4s)});
  }
}

// Engineers switch laws among the faults, and often switch back before that is complete. This uses
// a random stream of its own, so that it does not change a seed's faults.
void draw_law_switches(Scenario& scenario) {
  ScenarioRng rng{random_for(scenario, RandomStream::laws).next()};
  if (!rng.chance(0.4)) return;
  for (Duration at = rng.between(0ms, 1000ms); at < fault_span; at += rng.log_uniform(10ms, 3s)) {
    scenario.events.push_back({.at = at,
                               .verb = verb::SetLaw{std::string{linked_laws().back().name}},
                               .target = selectors({rng.one_of({"turbine:any", "turbine:all"})}),
                               .lasts = rng.log_uniform(20ms, 4s)});
  }
}

// Operators change the export limit among the faults, at either gateway. This too has a stream of
// its own.
void draw_export_limits(Scenario& scenario) {
  ScenarioRng rng{random_for(scenario, RandomStream::export_limits).next()};
  if (!rng.chance(0.3)) return;
  for (Duration at = rng.between(0ms, 1000ms); at < fault_span; at += rng.log_uniform(10ms, 6s)) {
    const double part = rng.one_of({0.0, 0.02, 0.3, 0.9});
    verb::ExportLimit limit;
    if (rng.chance(0.8)) limit.mw = part * scenario.array.turbines * scenario.ratings.power_w / 1e6;
    if (rng.chance(0.5)) limit.ramp_mw_min = rng.one_of({1.0, 1'000.0});
    scenario.events.push_back({.at = at, .verb = limit});
  }
}

// Orders to run race with stops, and sometimes wait in a paused gateway until the stop has passed
// them.
void draw_races(Scenario& scenario, ScenarioRng& rng) {
  scenario.operators.races_per_s = rng.one_of({1.0, 5.0});
  if (rng.chance(0.3)) return;
  for (Duration at = rng.between(0ms, 1000ms); at + 1s < fault_span;) {
    const Duration lasts = rng.log_uniform(10ms, 1s);
    scenario.events.push_back(
        {.at = at, .verb = verb::Pause{}, .target = selectors({"gateway:any"}), .lasts = lasts});
    at += lasts + rng.between(50ms, 1500ms);
  }
}

// One turbine gets so many requests that their receipts are evicted within a few cycles, and at the
// higher rates more than it can accept. The load ends with the faults, so that the unit can
// recover.
Scenario with_a_busy_turbine(Scenario scenario, ScenarioRng& rng) {
  scenario.name += ", one busy turbine";
  scenario.operators.setpoints_per_s = rng.one_of({600.0, 800.0, 1000.0, 1200.0, 1500.0});
  scenario.operators.zipf = 8;
  scenario.operators.setpoints_until = fault_span;
  return scenario;
}

// One unit stalls so often that its turbine uses up its ride-through budget, with or without the
// other faults.
Scenario with_budget_spent(Scenario scenario, ScenarioRng& rng) {
  scenario.name = fmt::format("seed {}, frequent stalls", scenario.seed);
  scenario.timing.ride_through = 500ms;
  if (rng.chance(0.7)) scenario.events.clear();
  const Duration lasts = rng.between(55ms, 90ms);
  const Duration every = lasts + rng.between(50ms, 70ms);
  scenario.events.push_back({.at = rng.between(0ms, every),
                             .verb = verb::Pause{},
                             .target = selectors({rng.one_of({"unit:0", "hosts-of:0:2"})}),
                             .lasts = lasts,
                             .every = every,
                             .times = static_cast<std::uint32_t>(fault_span / every - 1)});
  return scenario;
}

Scenario with_moves(Scenario scenario, ScenarioRng& rng, bool tolerated) {
  if (rng.chance(0.2)) draw_races(scenario, rng);
  if (rng.chance(0.25)) return with_a_move_cut_short(scenario, rng);
  if (tolerated && rng.chance(0.3)) return with_a_host_lost(scenario, rng, fault_span);
  if (rng.chance(0.7)) {
    scenario = with_spares(scenario, rng, fault_span);
    if (rng.chance(0.7)) return scenario;
  }
  // An undrain can be lost in an outage, and the drain would then rightly block a stage.
  scenario.events.push_back({.at = fault_span,
                             .verb = verb::UndrainHost{},
                             .target = selectors({"host:all"}),
                             .every = repeat_period,
                             .times = recovery_span / repeat_period});
  return with_stages(scenario, rng, fault_span);
}

// Among the faults, the array is upgraded from this build to the next one, with no drains and in
// any order. Some machines are rolled back once. The engineer orders the new format as soon as the
// last machine has the new build installed, perhaps before it runs it, and repeats the order until
// the end.
Scenario with_an_upgrade(Scenario scenario, ScenarioRng& rng) {
  scenario.name += ", upgraded";
  Targets machines;
  const auto add = [&](Selector::NodeKind kind) {
    const auto count = static_cast<std::uint16_t>(population(kind, scenario.array));
    for (std::uint16_t number = 0; number < count; ++number) {
      machines.push_back({.kind = kind, .number = number});
    }
  };
  add(Selector::NodeKind::host);
  add(Selector::NodeKind::gateway);
  if (rng.chance(0.2)) machines.push_back(selectors({"plant"}).front());

  Duration all_installed{};
  for (const Selector& machine : machines) {
    const Targets target{machine};
    Duration at = rng.between(0ms, 3000ms);
    for (int left = rng.one_of({1, 1, 3}); left > 0; --left) {
      scenario.events.push_back({.at = at, .verb = verb::Install{left == 2}, .target = target});
      all_installed = std::max(all_installed, at);
      at += rng.log_uniform(1ms, 700ms);
      const Duration down = rng.log_uniform(10ms, 300ms);
      scenario.events.push_back({.at = at, .verb = verb::Kill{}, .target = target, .lasts = down});
      at += down + rng.log_uniform(1ms, 700ms);
    }
  }
  const Duration every = rng.between(100ms, 1000ms);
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
    if (kill != nullptr && destroys(kill->disk) && event.target != selectors({"plant"})) {
      destroyed += hits_one_per_unit(event.target) ? 1 : 2;
    }
  }
  return destroyed > 1;
}

void repeat_until_end(Scenario& scenario, const Verb& verb, Duration from) {
  scenario.events.push_back({.at = from,
                             .verb = verb,
                             .target = selectors({"turbine:all"}),
                             .every = repeat_period,
                             .times = recovery_span / repeat_period - 1});
}

void add_engineer(Scenario& scenario) {
  repeat_until_end(scenario, verb::OrderColdStart{}, fault_span + repeat_period / 2);
}

void add_recovery(Scenario& scenario, bool with_engineer) {
  if (with_engineer) add_engineer(scenario);
  repeat_until_end(scenario, verb::RestartTurbine{}, fault_span + repeat_period);
  scenario.events.push_back({.at = fault_span + recovery_span,
                             .verb = verb::Curtail{closing_percent},
                             .target = selectors({"turbine:all"})});
  scenario.duration = fault_span + recovery_span + 500ms;
}

// One more run, with locks: among the faults of one of the seed's other runs, or among lost disks.
// This uses a random stream of its own, so that it does not change those runs.
void draw_locks(std::vector<Scenario>& scenarios) {
  ScenarioRng rng{random_for(scenarios.front(), RandomStream::locks).next()};
  if (!rng.chance(0.3)) return;
  Scenario scenario = rng.one_of(scenarios);
  if (rng.chance(0.3)) {
    scenario = with_disks_older_than_locks(scenarios.front(), rng, fault_span);
    add_recovery(scenario, true);
  }
  scenarios.push_back(with_locks(scenario, rng, fault_span));
}

// One more run, with bad disks at the plant. This too has a stream of its own.
void draw_plant_disks(const Scenario& main, std::vector<Scenario>& scenarios) {
  ScenarioRng rng{random_for(main, RandomStream::plant_disks).next()};
  if (!rng.chance(0.2)) return;
  Scenario scenario = with_bad_plant_disks(main, rng, fault_span);
  add_recovery(scenario, needs_engineer(scenario));
  scenarios.push_back(rng.chance(0.3) ? with_locks(scenario, rng, fault_span) : scenario);
}

// One more run, in which one host's fault outlasts the recovery, and the site loses its power
// meanwhile. A cold start that waits for that fault to end shows only here.
void draw_lasting_fault(Scenario scenario, std::vector<Scenario>& scenarios) {
  ScenarioRng rng{random_for(scenario, RandomStream::lasting_faults).next()};
  if (!rng.chance(0.15)) return;
  scenario.name = fmt::format("seed {}, a lasting fault", scenario.seed);
  ScenarioEvent fault = FaultMix::tolerated(rng).draw(rng, rng.between(0ms, 2s));
  // A step or a flipped bit cannot last. A wrong rate can, and the mix seldom draws one.
  if (!fault.lasts || rng.chance(0.2)) {
    fault.verb = verb::Clock{.drift_ppm = rng.one_of({-80'000.0, 5'000.0, 80'000.0})};
  }
  fault.target = selectors({"host:any"});
  fault.lasts = 2 * (fault_span + recovery_span);
  const Duration cut = fault.at + rng.log_uniform(1ms, 3s);
  scenario.events = {
      fault,
      {cut, verb::Kill{DiskFate::unsynced_lost, rng.chance(0.5)},
       selectors({"host:all", "plant", "gateway:all"}), rng.log_uniform(20ms, 500ms)}};
  add_recovery(scenario, true);
  scenarios.push_back(scenario);
}

// One more run, with whole gateways. This too has a stream of its own.
void draw_whole_gateways(std::vector<Scenario>& scenarios) {
  ScenarioRng rng{random_for(scenarios.front(), RandomStream::whole_gateways).next()};
  if (rng.chance(0.25)) scenarios.push_back(with_disks_put_back(scenarios.front().seed, rng));
}

// One network of two suffers anything at all, beside the run's other faults, and that must change
// nothing. Only those other faults touch the second network.
void draw_faults_of_one_network(Scenario& scenario, ScenarioRng& rng) {
  const auto network = rng.one_of<NetworkIndex>({0, 1});
  for (Duration at = rng.between(0ms, 1s); at < scenario.duration;
       at += rng.log_uniform(200ms, 8s)) {
    const Impairment impairment{.loss_percent = rng.one_of({0.0, 30.0, 100.0, 100.0}),
                                .delay = rng.one_of({0ms, 2ms, 40ms, 900ms}),
                                .jitter = rng.one_of({0ms, 5ms})};
    scenario.events.push_back(
        {at,
         verb::Degrade{.one_way = rng.chance(0.3), .impairment = impairment, .network = network},
         selectors({rng.one_of({"host:all", "host:all", "host:any", "plant"})}),
         rng.between(0ms, scenario.duration - at)});
  }
}

void draw_networks(Scenario& scenario, ScenarioRng& rng) {
  if (!rng.chance(0.25)) return;
  scenario.array.networks = 2;
  draw_faults_of_one_network(scenario, rng);
}

// Gives some of the runs I/O stations or two networks. This too has a stream of its own.
void draw_wiring(std::vector<Scenario>& scenarios) {
  ScenarioRng rng{random_for(scenarios.front(), RandomStream::wiring).next()};
  for (Scenario& scenario : scenarios) {
    scenario.array.turbines_per_station = rng.one_of<TurbineId>({1, 1, 1, 2, 50});
    draw_networks(scenario, rng);
  }
}

// The main run on that array, and its variants.
std::vector<Scenario> draw_runs(Scenario scenario, ScenarioRng& rng) {
  const std::uint64_t seed = scenario.seed;
  const bool tolerated = rng.chance(0.3);
  scenario.name = fmt::format("seed {}, {}", seed, tolerated ? "one fault at a time" : "overlaps");
  (tolerated ? draw_tolerated_faults : draw_overlapping_faults)(scenario, rng);
  if (rng.chance(0.4)) draw_drains(scenario, rng);
  draw_law_switches(scenario);
  draw_export_limits(scenario);
  scenario.operators.variety = rng.one_of({0.0, 0.3, 1.0});
  scenario.timing.horizon_cycles = rng.one_of({0, 0, 0, 1, 2, 3, 3, 3});
  scenario.timing.ride_through = rng.one_of({0ms, 100ms, 500ms, 500ms, 500ms});

  std::vector<Scenario> scenarios{scenario};
  if (!tolerated && rng.chance(0.1))
    scenarios.push_back(with_directed_faults(scenario, rng, fault_span));
  for (Scenario& each : scenarios) {
    if (rng.chance(0.4)) draw_races(each, rng);
  }
  if (!tolerated && rng.chance(0.03)) scenarios.push_back(with_budget_spent(scenario, rng));
  for (Scenario& each : scenarios) add_recovery(each, !tolerated && needs_engineer(each));
  if (rng.chance(0.04)) scenarios.push_back(with_a_busy_turbine(scenarios.front(), rng));
  for (Scenario& each : scenarios) each.operators.plain_stops = rng.chance(0.5);
  if (rng.chance(0.5)) {
    Scenario& moves = scenarios.emplace_back(with_moves(scenario, rng, tolerated));
    add_recovery(moves, needs_engineer(moves));
  }
  draw_locks(scenarios);
  if (rng.chance(0.15)) {
    Scenario& upgrade = scenarios.emplace_back(with_an_upgrade(scenarios.front(), rng));
    // The upgrade's restarts may keep one damaged disk from catching up before the next is damaged.
    if (tolerated && needs_engineer(upgrade)) add_engineer(upgrade);
  }
  draw_plant_disks(scenario, scenarios);
  draw_lasting_fault(scenario, scenarios);
  draw_whole_gateways(scenarios);
  return scenarios;
}

// Faults that hit one unit and spare the rest of its group. They make the units of a group differ
// in their leaders, members and moves, which faults of whole nodes seldom do.
void draw_faults_of_single_units(Scenario& scenario, ScenarioRng& rng) {
  // A unit that has lost a host for good, and then another replica's memory, rightly stays stopped.
  const bool may_corrupt = std::ranges::none_of(scenario.events, [](const ScenarioEvent& event) {
    return !event.lasts && (std::holds_alternative<verb::Kill>(event.verb) ||
                            std::holds_alternative<verb::Pause>(event.verb) ||
                            std::holds_alternative<verb::Cut>(event.verb));
  });
  const Duration longest_gap = rng.one_of({500ms, 2000ms, 6000ms});
  for (Duration at = rng.between(0ms, 1s); at < fault_span; at += rng.between(0ms, longest_gap)) {
    const Targets replicas = selectors({rng.one_of({"leader:any", "follower:any", "unit:any"})});
    if (rng.chance(0.4) && may_corrupt) {
      scenario.events.push_back({at, verb::CorruptState{rng.chance(0.8)}, replicas});
      continue;
    }
    scenario.events.push_back({at, verb::LoseRows{rng.one_of({5.0, 40.0, 100.0, 100.0})},
                               rng.chance(0.2) ? selectors({"turbine:any"}) : replicas,
                               std::min(rng.log_uniform(2ms, 3s), fault_span - at)});
  }
  // These faults may keep one damaged disk from catching up before the next is damaged.
  if (needs_engineer(scenario)) add_engineer(scenario);
}

// One more run, of any kind, on an array of groups. This too has a stream of its own.
void draw_run_in_groups(std::vector<Scenario>& scenarios) {
  ScenarioRng rng{random_for(scenarios.front(), RandomStream::groups).next()};
  if (!rng.chance(0.1)) return;
  Scenario scenario{.seed = scenarios.front().seed};
  draw_array(scenario, rng);
  draw_groups(scenario, rng);
  const std::vector<Scenario> runs = draw_runs(scenario, rng);
  scenario = runs.size() > 1 && rng.chance(0.5)
                 ? rng.one_of(std::vector(runs.begin() + 1, runs.end()))
                 : rng.one_of(runs);
  scenario.name += ", in groups";
  if (ArraySize& array = scenario.array; array.whole_gateways) {
    array.turbines = rng.one_of<TurbineId>({2, 2, 3});
    array.turbines_per_station = array.turbines_per_controller = 2;
  } else if (!ends_under_a_fault(scenario) && rng.chance(0.6)) {
    draw_faults_of_single_units(scenario, rng);
  }
  draw_networks(scenario, rng);
  scenarios.push_back(scenario);
}

// Lets the units of some runs restart their turbines, soon enough to race with the operators.
void draw_restarts(std::vector<Scenario>& scenarios) {
  ScenarioRng rng{random_for(scenarios.front(), RandomStream::restarts).next()};
  for (Scenario& scenario : scenarios) {
    if (!rng.chance(0.2)) continue;
    scenario.timing.restart = {1s, rng.one_of({0ms, 300ms}), rng.one_of({1, 3})};
    if (rng.chance(0.7)) scenario.operators.auto_restarts = 0;
  }
}

}  // namespace

bool ends_under_a_fault(const Scenario& scenario) {
  return std::ranges::any_of(
      scenario.events, [&](const ScenarioEvent& event) { return event.lasts > scenario.duration; });
}

std::vector<Scenario> draw_scenarios_without_restarts(std::uint64_t seed) {
  ScenarioRng rng{seed};
  Scenario scenario{.seed = seed};
  draw_array(scenario, rng);
  std::vector<Scenario> scenarios = draw_runs(scenario, rng);
  draw_wiring(scenarios);
  draw_run_in_groups(scenarios);
  return scenarios;
}

std::vector<Scenario> draw_scenarios(std::uint64_t seed) {
  std::vector<Scenario> scenarios = draw_scenarios_without_restarts(seed);
  draw_restarts(scenarios);
  return scenarios;
}

}  // namespace tidal::lab::sim
