#include "lab/sim/drawn_ambush.hpp"

#include <fmt/format.h>

#include "lab/sim/drawn_fault.hpp"

namespace tidal::lab::sim {
namespace {

using Events = std::vector<ScenarioEvent>;

constexpr Duration ambush_length = 2500ms;

Targets host(int number) { return named({fmt::format("host:{}", number % replicas_per_unit)}); }

ScenarioEvent reminders(const Verb& verb, Duration from) {
  return {.at = from, .verb = verb, .target = named({"turbine:all"}), .every = 100ms, .times = 8};
}

// One replica is away with its memory while another restarts, and an engineer forms the unit
// without the first. That one returns believing itself a member, often just as the new leader
// stalls. It must be evicted, and neither its promise nor its claim may count.
Events leave_a_member_behind(Dice& dice, Duration at) {
  const int absent = dice.one_of({0, 1, 2});
  const int restarted = absent + dice.one_of({1, 2});
  const Duration away = dice.between(600ms, 2000ms);
  return {
      {at, dice.one_of<Verb>({verb::Pause{}, verb::Cut{}}), host(absent), away},
      {at + dice.spread(1ms, 200ms), verb::Kill{DiskFate::unsynced_lost}, host(restarted), 10ms},
      reminders(verb::Reform{}, at + 400ms),
      reminders(verb::RestartTurbine{}, at + 700ms),
      {at + away - dice.spread(1ms, 100ms), verb::Pause{}, host(absent + dice.one_of({1, 2})),
       dice.spread(20ms, 400ms)},
  };
}

// A sensor fails, and the commands are lost for two cycles just as the law trips. A replica that is
// cut off from the others asks for a safe stop, and its request arrives behind the trip.
Events race_two_stops(Dice& dice, Duration at) {
  const int alone = dice.one_of({0, 1, 2});
  const Duration trip = at + dice.between(70ms, 100ms);
  const Impairment slow{.delay = dice.between(2ms, 6ms)};
  return {
      {at, verb::Sensor{SensorFault::out_of_range}, named({"turbine:all"}), 200ms},
      {at, verb::Cut{named({"host:all"})}, host(alone), 200ms},
      {trip, verb::Cut{named({"plant"}), true}, named({"host:all"}), dice.between(15ms, 25ms)},
      {trip, verb::Degrade{named({"plant"}), true, slow}, host(alone), 50ms},
      reminders(verb::RestartTurbine{}, at + 700ms),
  };
}

}  // namespace

Scenario ambushed(Scenario scenario, Dice& dice, Duration span) {
  scenario.name += ", ambushed";
  scenario.array.hosts = replicas_per_unit;  // so that a host holds one replica of every unit
  if (dice.chance(0.5)) scenario.events.clear();
  // An override with one replica away and another's disk destroyed may rightly lose a setpoint.
  for (ScenarioEvent& event : scenario.events) {
    auto* kill = std::get_if<verb::Kill>(&event.verb);
    if (kill != nullptr && destroys(kill->disk)) kill->disk = DiskFate::unsynced_lost;
  }
  for (Duration at = dice.between(0ms, 400ms); at + ambush_length <= span; at += ambush_length) {
    const auto ambush = dice.one_of({leave_a_member_behind, race_two_stops});
    std::ranges::copy(ambush(dice, at), std::back_inserter(scenario.events));
  }
  return scenario;
}

}  // namespace tidal::lab::sim
