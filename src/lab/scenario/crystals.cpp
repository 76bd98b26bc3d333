#include "lab/scenario/crystals.hpp"

namespace tidal::lab {

os::Crystal crystal_of(const Scenario& scenario, NodeId node) {
  Random random = random_for(scenario, Purpose::crystals).stream(node.unit).stream(node.index);
  const Clocks& clocks = scenario.clocks;
  os::Crystal crystal{.offset = Duration{random.below(clocks.offset.count() + 1)}};
  switch (clocks.pattern) {
    case DriftPattern::extremes:
      crystal.drift_ppm = random.chance(0.5) ? clocks.drift_ppm : -clocks.drift_ppm;
      break;
    case DriftPattern::uniform:
      crystal.drift_ppm = random.between(-clocks.drift_ppm, clocks.drift_ppm);
      break;
    case DriftPattern::wander:
      crystal.wander_ppm = clocks.drift_ppm;
      crystal.wander_period = 10s + std::chrono::milliseconds{random.below(20'000)};
      crystal.wander_phase = random.fraction();
      break;
  }
  return crystal;
}

}  // namespace tidal::lab
