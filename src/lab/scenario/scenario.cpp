#include "lab/scenario/scenario.hpp"

#include <algorithm>

#include "schedule/loopback.hpp"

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

}  // namespace tidal::lab
