#include "lab/sim/drawn_fault.hpp"

#include "core/base/overloaded.hpp"

namespace tidal::lab::sim {
namespace {

std::vector<Targets> one_per_unit() {
  return {named({"leader:all"}), named({"leader:any"}), named({"follower:all"}),
          named({"host:any"})};
}

std::vector<Targets> several_per_unit() {
  return {named({"hosts-of:any:2"}), named({"leader:all", "follower:all"}), named({"unit:any"}),
          named({"host:all"})};
}

// Those that any verb on replicas can be aimed at. Kills and pauses have the most to teach.
std::vector<FaultKind> replica_faults() {
  using enum FaultKind;
  return {kill,      kill,      kill,         pause,   pause,         cut,
          cut,       degrade,   degrade,      clock,   corrupt_state, garbage,
          slow_disk, full_disk, failing_disk, cpu_hog, machine_stall};
}

std::vector<DiskFate> any_fates() {
  using enum DiskFate;
  return {keep, unsynced_lost, unsynced_lost, empty, stale, corrupt};
}

// Everyone, or only some, so that a node may look healthy to the rest.
Targets draw_far_side(Dice& dice) {
  return dice.one_of({Targets{}, Targets{}, named({"plant"}), named({"host:all"}),
                      named({"follower:all"}), named({"leader:all"}), named({"gateway:all"})});
}

Impairment draw_impairment(Dice& dice) {
  Impairment impairment;
  if (dice.chance(0.6)) impairment.loss_percent = dice.one_of({2.0, 10.0, 30.0, 60.0});
  if (dice.chance(0.4)) impairment.delay = dice.spread(100us, 30ms);
  if (dice.chance(0.5)) impairment.jitter = dice.spread(100us, 30ms);
  if (dice.chance(0.3)) impairment.duplicate_percent = 30;
  if (dice.chance(0.3) || impairment == Impairment{}) impairment.reorder_percent = 20;
  return impairment;
}

// A drawn fault is short, so its share of pauses is far above that of any real host.
verb::Stall draw_stall(Dice& dice) {
  return {dice.one_of({10.0, 30.0, 70.0}), dice.spread(500us, 16ms), dice.one_of({25ms, 200ms})};
}

verb::Clock draw_clock_fault(Dice& dice) {
  const int sign = dice.one_of({-1, 1});
  if (dice.chance(0.6)) return {.step = sign * dice.spread(100us, 2s)};
  return {.drift_ppm = sign * dice.one_of({500.0, 5'000.0, 50'000.0})};
}

// Now and then a fault falls on the plant or a gateway instead. Some kills are blackouts.
void aim_beyond_replicas(ScenarioEvent& fault, Dice& dice) {
  const auto any_node = [&] {
    return dice.one_of({named({"turbine:any"}), named({"plant"}), named({"gateway:any"})});
  };
  const auto whole_process = [&] {
    return dice.one_of({named({"plant"}), named({"gateway:any"})});
  };
  const auto aim = Overloaded{
      [&](verb::Kill& kill) {
        const bool blackout = dice.chance(0.5);
        kill.disk = blackout ? DiskFate::unsynced_lost : DiskFate::keep;
        fault.target = blackout ? named({"host:all", "plant", "gateway:all"}) : whole_process();
      },
      [&](verb::Pause& pause) {
        pause.before_send = false;
        fault.target = dice.chance(0.3) ? named({"host:all", "plant"}) : whole_process();
      },
      [&](verb::Stall& /*stall*/) {
        fault.target = dice.chance(0.5) ? named({"host:all", "plant"}) : whole_process();
      },
      [&](verb::Cut& /*cut*/) { fault.target = any_node(); },
      [&](verb::Degrade& /*degrade*/) { fault.target = any_node(); },
      [&](verb::Garbage& /*garbage*/) { fault.target = any_node(); },
      [&](verb::Clock& /*clock*/) { fault.target = named({"turbine:any"}); },
      [](auto& /*only for replicas*/) {}};
  std::visit(aim, fault.verb);
}

}  // namespace

Targets named(std::initializer_list<std::string_view> names) {
  const ArraySize smallest{.turbines = 1, .hosts = replicas_per_unit};
  Targets targets;
  for (const std::string_view name : names) targets.push_back(parse_selector(name, smallest));
  return targets;
}

FaultMix FaultMix::tolerated(Dice& dice) {
  FaultMix mix;
  mix.kinds_ = dice.some_of(replica_faults(), 4);
  mix.targets_ = dice.some_of(one_per_unit(), 3);
  mix.fates_ = dice.some_of(any_fates(), 3);
  mix.longest_ = dice.one_of({60ms, 1000ms});
  return mix;
}

FaultMix FaultMix::anything(Dice& dice) {
  FaultMix mix = tolerated(dice);
  if (dice.chance(0.1)) mix.kinds_.push_back(FaultKind::sensor);
  if (dice.chance(0.5)) mix.targets_.push_back(dice.one_of(several_per_unit()));
  if (dice.chance(0.3)) mix.longest_ = 4s;
  mix.plant_too_ = dice.chance(0.4);
  return mix;
}

ScenarioEvent FaultMix::draw(Dice& dice, Duration at) const {
  ScenarioEvent fault{.at = at,
                      .verb = draw_verb(dice),
                      .target = dice.one_of(targets_),
                      .lasts = dice.spread(2ms, longest_)};
  if (plant_too_ && dice.chance(0.3)) aim_beyond_replicas(fault, dice);
  if (std::holds_alternative<verb::Sensor>(fault.verb)) fault.target = named({"turbine:any"});
  const auto* clock = std::get_if<verb::Clock>(&fault.verb);
  const bool is_step = clock != nullptr && !clock->drift_ppm;
  if (is_step || std::holds_alternative<verb::CorruptState>(fault.verb)) fault.lasts.reset();
  return fault;
}

Verb FaultMix::draw_verb(Dice& dice) const {
  switch (dice.one_of(kinds_)) {
    case FaultKind::kill: return verb::Kill{dice.one_of(fates_)};
    case FaultKind::cut: return verb::Cut{draw_far_side(dice), dice.chance(0.5)};
    case FaultKind::degrade:
      return verb::Degrade{draw_far_side(dice), dice.chance(0.3), draw_impairment(dice)};
    case FaultKind::clock: return draw_clock_fault(dice);
    case FaultKind::corrupt_state: return verb::CorruptState{dice.chance(0.8)};
    case FaultKind::garbage: return verb::Garbage{dice.one_of({1'000.0, 10'000.0})};
    case FaultKind::slow_disk: return verb::SlowDisk{dice.spread(10ms, 1s)};
    case FaultKind::full_disk: return verb::FullDisk{};
    case FaultKind::failing_disk: return verb::FailingDisk{};
    case FaultKind::cpu_hog: return verb::CpuHog{};
    case FaultKind::sensor:
      return verb::Sensor{
          dice.one_of({SensorFault::stuck, SensorFault::out_of_range, SensorFault::spikes})};
    case FaultKind::machine_stall: return draw_stall(dice);
    case FaultKind::pause: break;
  }
  return verb::Pause{.before_send = dice.chance(0.25)};
}

bool hits_one_per_unit(const Targets& targets) {
  const std::vector<Targets> tolerated = one_per_unit();
  const bool is_one_host =
      targets.size() == 1 && targets[0].pick != Selector::Pick::all &&
      (targets[0].kind == Selector::Kind::host || targets[0].kind == Selector::Kind::spare);
  return is_one_host || std::find(tolerated.begin(), tolerated.end(), targets) != tolerated.end();
}

}  // namespace tidal::lab::sim
