// Decides how a turbine's samples show its locks. The actuator enforces and saves a lock from the
// start, but it counts as confirmed only once the device has taken a write that was made under it.
// Until then, samples mark it as untaken.
//
// Format 12 has no such mark, so an untaken lock is also left out where that is safe. Samples give
// a unit back the locks that it has lost (core/unit/interlock.hpp), so it is safe only while the
// unit's own commands keep proving that it has the same set. A unit cannot answer a sample that was
// never sent, so a stall of the turbine counts for nothing.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/limits.hpp"
#include "core/wire/frames.hpp"

namespace tidal {

class LockReport {
 public:
  void on_pair(Cycle cycle, const LockSet& locks) {
    last_cycle_ = cycle;
    unanswered_ = 0;
    of_unit_ = locks;
  }

  // Call this once `device` has been given a demand under the `enforced` locks.
  LockSet shown(const LockSet& enforced, Cycle cycle, bool log_has_base, auto& device) {
    if (adds_a_holder(enforced, asked_)) device.ask_for_receipt();
    asked_ = enforced;
    // Whoever unlocks and locks again needs another receipt.
    Locks still_held;
    for (const LockId id : confirmed_.held) {
      if (enforced.holds(id)) still_held.push_back(id);
    }
    confirmed_.held = still_held;
    if (!adds_a_holder(enforced, confirmed_) || device.has_receipt()) confirmed_ = enforced;

    if (std::exchange(last_cycle_, cycle) != cycle) ++unanswered_;
    const bool unit_has_them =
        log_has_base && of_unit_ == enforced && unanswered_ <= limits::watchdog_cycles;
    return unit_has_them ? confirmed_ : enforced;
  }

  // As ActuatorFeedback::untaken_locks, for the last set that was shown.
  [[nodiscard]] std::uint8_t untaken_of(const LockSet& locks) const {
    unsigned bits = 0;
    for (unsigned index = 0; index < locks.held.size(); ++index) {
      if (!confirmed_.holds(locks.held[index])) bits |= 1U << index;
    }
    return static_cast<std::uint8_t>(bits);
  }

 private:
  static bool adds_a_holder(const LockSet& locks, const LockSet& before) {
    return !std::ranges::all_of(locks.held, [&](LockId id) { return before.holds(id); });
  }

  Cycle last_cycle_;
  std::int64_t unanswered_ = 0;  // samples since the last pair
  LockSet of_unit_;
  LockSet asked_;
  LockSet confirmed_;
};

}  // namespace tidal
