// Which calls of a library get a timer of their own.
//
// A call runs above all replicas, so one that hangs must be interrupted. Setting and clearing a
// timer costs more than ROSCO's step, so a call usually has none, and a hang is found at the
// kernel's next tick. The other turbines on that core can wait for one tick, but not for one after
// another, and a faulty library tends to hang at many turbines at once. So a replica that finds a
// hang alerts the others on its machine, and for a while all of them time every call.
#pragma once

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

 private:
  std::atomic<TrueTime> raised_at_;
};

}  // namespace tidal::law
