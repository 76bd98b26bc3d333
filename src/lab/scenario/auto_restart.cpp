#include "lab/scenario/auto_restart.hpp"

namespace tidal::lab {
namespace {

constexpr Duration restart_retry_period = 500ms;

}  // namespace

bool AutoRestart::is_due(TurbineId turbine, const Latch& latch, TrueTime now) {
  if (!latch.needs_restart()) return false;
  Stops& stops = stops_[turbine];
  if (latch.since > stops.latest) {
    stops = {.latest = latch.since,
             .count = stops.count + 1,
             .next_try = now + operators_.auto_restart_after};
  }
  if (stops.count > operators_.auto_restarts || now < stops.next_try) return false;
  stops.next_try = now + restart_retry_period;
  return true;
}

}  // namespace tidal::lab
