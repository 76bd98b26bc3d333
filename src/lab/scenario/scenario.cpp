#include "lab/scenario/scenario.hpp"

#include <algorithm>

#include "core/schedule/loopback.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"

namespace tidal::lab {

Random random_for(const Scenario& scenario, Purpose purpose) {
  constexpr std::uint64_t apart_from_executors = 0x5ce0'0000;
  return Random{scenario.seed}.stream(apart_from_executors + static_cast<std::uint64_t>(purpose));
}

Duration lead_in(const Scenario& scenario) {
  const Duration opening = 2 * scenario.timing.cycle;
  const auto is_early = [&](const ScenarioEvent& event) { return event.at < opening; };
  return std::ranges::any_of(scenario.events, is_early) ? opening : 0ns;
}

SeaState sea_of(const Scenario& scenario) {
  SeaState sea = scenario.sea;
  sea.seed = random_for(scenario, Purpose::sea).next();
  return sea;
}

ArrayConfig array_config(const Scenario& scenario) {
  const ArraySize& size = scenario.array;
  ArrayConfig config = loopback_config(size.turbines, size.hosts, size.zones, size.gateways);
  config.timing = scenario.timing;
  config.ratings = scenario.ratings;
  config.spare_after = size.spare_after;
  return with_loopback_spares(std::move(config), size.spares);
}

bool is_stage(const ScenarioEvent& event) {
  return std::holds_alternative<verb::Grow>(event.verb) ||
         std::holds_alternative<verb::Retire>(event.verb);
}

std::vector<ArrayConfig> stage_configs(const Scenario& scenario) {
  std::vector<ArrayConfig> configs;
  for (const ScenarioEvent& event : scenario.events) {
    if (!is_stage(event)) continue;
    const ArrayConfig before = configs.empty() ? array_config(scenario) : configs.back();
    Stage stage;
    if (const auto* grow = std::get_if<verb::Grow>(&event.verb)) {
      stage.new_turbines = grow->new_turbines;
      stage.new_hosts = more_loopback_hosts(before, grow->new_hosts);
    }
    for (const Selector& retired : event.target) {
      const bool is_host = retired.kind == Selector::Kind::host;
      (is_host ? stage.retired_hosts : stage.retired_turbines).push_back(retired.number);
    }
    configs.push_back(with_stage(before, stage));
  }
  return configs;
}

Instances all_instances(const Scenario& scenario, const Schedule& first) {
  Instances instances = all_instances(first);
  for (const ArrayConfig& config : stage_configs(scenario)) {
    std::ranges::copy(all_instances(plan(config)), std::back_inserter(instances));
  }
  return as_set(std::move(instances));
}

ArraySize full_size(const Scenario& scenario) {
  ArraySize size = scenario.array;
  for (const ScenarioEvent& event : scenario.events) {
    const auto* grow = std::get_if<verb::Grow>(&event.verb);
    if (grow == nullptr) continue;
    size.turbines += grow->new_turbines;
    size.hosts += grow->new_hosts;
  }
  return size;
}

}  // namespace tidal::lab
