#include "core/clock/remote_clock.hpp"

namespace tidal {

void RemoteClock::update(const Reading& newer, double ageing_ppm) {
  if (reading) {
    const Duration aged_error = reading->error_at(newer.taken, ageing_ppm);
    // If overlapping intervals counted as agreement, a jump of nearly the sum of both errors
    // would go unnoticed for many cycles.
    const bool agrees = abs(newer.offset - reading->offset) <= std::max(newer.error, aged_error);
    const Duration steered_away = reading->distance(newer.steered) - abs(reading->offset);
    if (agrees && aged_error + steered_away < newer.error) return;
  }
  reading = newer;
}

}  // namespace tidal
