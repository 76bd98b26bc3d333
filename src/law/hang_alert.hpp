// Which calls of a library get a timer of their own.
//
// A call runs above all replicas, so one that hangs must be interrupted. Setting and clearing a
// timer costs as much as ROSCO's step, so a call usually has none, and a hang is found at the
// kernel's next tick. The other turbines on that core can wait for one tick, but not for one after
// another, and a faulty library tends to hang at many turbines at once. So a replica that finds a
// hang alerts the others on its machine, and for a while all of them time every call.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "core/base/time.hpp"

namespace tidal::law {

// All the replicas of one supervisor share this. Whatever a faulty one writes here can only add
// timers, or cost another tick if a library hangs at the same time.
class alignas(4096) HangAlert {
 public:
  static constexpr Duration duration = 200ms;

  static HangAlert& in(std::span<std::byte> memory) {
    return *reinterpret_cast<HangAlert*>(memory.data());
  }

  // Votes are due eight tenths of a cycle after their slot begins. A tick may take half of that.
  static constexpr bool may_wait_for(Duration tick, Duration cycle) {
    return 5 * tick <= 2 * cycle;
  }

  void raise(TrueTime now) { raised_at_.store(now, std::memory_order_relaxed); }

  // Another core may have raised it since `now` was read.
  [[nodiscard]] bool is_raised(TrueTime now) const {
    const TrueTime at = raised_at_.load(std::memory_order_relaxed);
    return now - duration < at && at < now + duration;
  }

  // Returns whether a call on this core may go without a timer. If so, `end_untimed_call` must
  // follow. A replica that waits for a hung library may be demoted before it can raise the alert,
  // so the next caller does that if it finds the last call still open.
  [[nodiscard]] bool begin_untimed_call(std::size_t core, TrueTime now) {
    if (is_open_on(core).exchange(false)) raise(now);
    if (is_raised(now)) return false;
    is_open_on(core) = true;
    return true;
  }
  void end_untimed_call(std::size_t core) { is_open_on(core) = false; }

 private:
  struct alignas(64) UntimedCall {
    std::atomic<bool> is_open;
  };

  std::atomic<bool>& is_open_on(std::size_t core) {
    return calls_.at(core % calls_.size()).is_open;
  }

  std::atomic<TrueTime> raised_at_;
  std::array<UntimedCall, 512> calls_;  // by core
};

}  // namespace tidal::law
