#include "lab/sim/drawn_moves.hpp"

#include "lab/sim/drawn_fault.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration takeover_allowance = 2s;

Targets host(int number) { return {{.number = static_cast<HostId>(number)}}; }

Verb draw_outage(Dice& dice) {
  using enum DiskFate;
  return dice.one_of<Verb>({verb::Kill{dice.one_of({keep, unsynced_lost, unsynced_lost, empty})},
                            verb::Kill{unsynced_lost}, verb::Pause{}, verb::Cut{},
                            verb::Cut{{}, true}, verb::Cut{named({"host:all"})}});
}

void draw_hand_backs(Scenario& scenario, Dice& dice, Duration span) {
  for (Duration at = dice.between(1s, 4s); at < span; at += dice.spread(50ms, 4s)) {
    scenario.events.push_back(
        {at, verb::HandBack{}, named({dice.one_of({"host:all", "host:all", "host:any"})})});
  }
}

// `any` passes over an idle spare, so some of the faults that are aimed at a host go there instead.
void aim_at_spares(Scenario& scenario, Dice& dice) {
  for (ScenarioEvent& event : scenario.events) {
    if (event.target != named({"host:any"}) || !dice.chance(0.3)) continue;
    event.target.front().kind = Selector::Kind::spare;
  }
}

ScenarioEvent draw_stage(const Scenario& scenario, Dice& dice, Duration at) {
  const std::vector<ArrayConfig> earlier = stage_configs(scenario);
  const ArrayConfig config = earlier.empty() ? array_config(scenario) : earlier.back();
  const std::vector<HostId> hosts = config.hosts_that_are(HostRole::active);
  std::vector<TurbineId> turbines = config.turbines_in_service();
  std::erase_if(turbines, [&](TurbineId id) { return id == 0 || id >= scenario.array.turbines; });
  if (hosts.size() > replicas_per_unit && dice.chance(0.5)) {
    return {at, verb::Retire{}, host(dice.one_of(hosts))};
  }
  if (!turbines.empty() && dice.chance(0.3)) {
    return {at, verb::Retire{}, {{Selector::Kind::turbine, {}, dice.one_of(turbines)}}};
  }
  return {at, verb::Grow{dice.one_of<TurbineId>({0, 1, 2}), dice.one_of<HostId>({1, 1, 2, 3})}};
}

}  // namespace

Scenario with_spares(Scenario scenario, Dice& dice, Duration span) {
  scenario.name += ", with spares";
  scenario.array.spares = dice.one_of<HostId>({1, 1, 2});
  scenario.array.spare_after = dice.between(500ms, 900ms);
  aim_at_spares(scenario, dice);
  for (Duration at = dice.between(0ms, 2s); at + 1s < span; at += dice.between(500ms, 5s)) {
    const Duration lasts = scenario.array.spare_after + dice.spread(50ms, 3s);
    scenario.events.push_back(
        {at, draw_outage(dice), named({"host:any"}), std::min(lasts, span - at)});
  }
  if (dice.chance(0.8)) draw_hand_backs(scenario, dice, span);
  return scenario;
}

Scenario with_a_host_lost(Scenario scenario, Dice& dice, Duration span) {
  scenario.name += ", a host lost";
  scenario.array.spares = dice.one_of<HostId>({1, 1, 2});
  scenario.array.spare_after = dice.between(500ms, 900ms);
  const Duration settled = scenario.array.spare_after + takeover_allowance;
  std::erase_if(scenario.events, [&](const ScenarioEvent& event) { return event.at < settled; });
  scenario.events.push_back({dice.between(0ms, 50ms), draw_outage(dice), named({"host:any"})});
  if (dice.chance(0.3)) draw_hand_backs(scenario, dice, span);
  return scenario;
}

Scenario with_stages(Scenario scenario, Dice& dice, Duration span) {
  scenario.name += ", with stages";
  const Duration first = dice.between(0ms, span / 2);
  scenario.events.push_back(draw_stage(scenario, dice, first));
  if (dice.chance(0.4)) {
    scenario.events.push_back(draw_stage(scenario, dice, dice.between(first, span * 3 / 4)));
  }
  return scenario;
}

// Of the two hosts that stay, one saves late and one, mostly the other, loses its disk. Either host
// of the moving seat may get its power back last, and so be left out of the cold start.
Scenario with_a_move_cut_short(Scenario scenario, Dice& dice) {
  constexpr int spare = replicas_per_unit;
  scenario.name += ", a move cut short";
  scenario.array.hosts = replicas_per_unit;  // so that a host holds one replica of every unit
  scenario.array.spares = 1;
  scenario.array.spare_after = 500ms;
  scenario.operators.setpoints_per_s = 50.0 * scenario.array.turbines;

  const int moving = dice.one_of({0, 1, 2});
  const int slow = (moving + dice.one_of({1, 2})) % replicas_per_unit;
  const int lost = dice.chance(0.8) ? 3 - moving - slow : dice.one_of({slow, moving, spare});
  scenario.events = {{100ms, verb::Cut{}, host(moving), 1s}};
  Duration move = 750ms;
  if (dice.chance(0.8)) {
    move = 2s;
    scenario.events.push_back({move, verb::HandBack{}, host(moving)});
  }

  const Duration delay = dice.spread(10ms, 400ms);
  const Duration cut = move + dice.between(0ms, 100ms + 4 * delay);
  const Duration dark = dice.spread(20ms, 500ms);
  const verb::Kill unplug{DiskFate::unsynced_lost};
  const Duration slowed = move - dice.between(0ms, 300ms);
  scenario.events.insert(
      scenario.events.end(),
      {{slowed, verb::SlowDisk{delay}, host(slow), cut - slowed},
       {cut, unplug, named({"host:all", "plant", "gateway:all"}), dark},
       {cut, verb::Kill{DiskFate::empty}, host(lost), dark},
       {cut, unplug, host(dice.one_of({moving, spare})), dark + dice.one_of({0s, 3s, 3s})}});
  return scenario;
}

}  // namespace tidal::lab::sim
