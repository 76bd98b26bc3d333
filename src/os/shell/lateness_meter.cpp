#include "os/shell/lateness_meter.hpp"

#include <algorithm>
#include <utility>

namespace tidal::os {

std::optional<LateWake> LatenessMeter::finish_wake(TrueTime now, TrueTime called_for, Core core,
                                                   Duration queued) {
  const TrueTime due = std::max(called_for, std::exchange(slept_at_, now));
  const auto slept_on = static_cast<std::uint16_t>(std::exchange(core_, core));
  if (due >= now - slot_) return std::nullopt;
  return LateWake{due, slept_on, std::min(queued, now - due)};
}

}  // namespace tidal::os
