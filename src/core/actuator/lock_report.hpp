// Decides which of a turbine's locks are confirmed. The actuator enforces and saves a lock from the
// start, but it counts as confirmed only once the device has taken a write that was made under it.
// Until then, samples mark it as untaken.
#pragma once

#include <algorithm>

#include "core/wire/ground_state.hpp"

namespace tidal {

class LockReport {
 public:
  // As ActuatorFeedback::untaken_locks. Call this in each cycle, once `device` has been given a
  // demand under the `enforced` locks.
  std::uint8_t untaken(const LockSet& enforced, auto& device) {
    if (adds_a_holder(enforced, asked_)) device.ask_for_receipt();
    asked_ = enforced;
    // Whoever unlocks and locks again needs another receipt.
    Locks still_held;
    for (const LockId id : confirmed_.held) {
      if (enforced.holds(id)) still_held.push_back(id);
    }
    confirmed_.held = still_held;
    if (!adds_a_holder(enforced, confirmed_) || device.has_receipt()) confirmed_ = enforced;

    unsigned bits = 0;
    for (unsigned index = 0; index < enforced.held.size(); ++index) {
      if (!confirmed_.holds(enforced.held[index])) bits |= 1U << index;
    }
    return static_cast<std::uint8_t>(bits);
  }

 private:
  static bool adds_a_holder(const LockSet& locks, const LockSet& before) {
    return !std::ranges::all_of(locks.held, [&](LockId id) { return before.holds(id); });
  }

  LockSet asked_;
  LockSet confirmed_;
};

}  // namespace tidal
