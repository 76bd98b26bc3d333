// When this gateway first learned of one turbine's newest stops, on its own clock. An order may
// undo only a stop that was known when the order arrived, whatever the gateway has learned by the
// time that it reads the order.
//
// A stop is never dated earlier than the report of it. That would mean converting cycles to time,
// and a clock that jumps makes any number of cycles pass in a moment.
#pragma once

#include <algorithm>
#include <array>

#include "core/base/time.hpp"
#include "core/wire/frames.hpp"

namespace tidal::gateway {

// The stops of one turbine that an order may undo. Each is zero if there is none.
struct KnownStops {
  StopId saved{};  // an operator's
  Cycle latched;   // the cycle in which a safe stop began

  friend bool operator==(const KnownStops&, const KnownStops&) = default;
};

class StopTimes {
 public:
  void observe(ReplicaIndex index, StopId saved, LocalTime arrived) {
    if (disks_[index].stop != saved) disks_[index] = {saved, arrived};
  }

  void observe(const Latch& latch, LocalTime arrived) {
    if (!latch.is_set() || latch.since == latched_stop_) return;
    latched_stop_ = latch.since;
    latched_by_ = arrived;
  }

  // Only a stop that is still the newest counts, and an operator's must have been on two disks.
  [[nodiscard]] KnownStops known_by(LocalTime time) const {
    KnownStops known;
    if (latched_by_ <= time) known.latched = latched_stop_;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const OnDisk& one = disks_[index];
      const OnDisk& next = disks_[(index + 1) % replicas_per_unit];
      if (one.stop == next.stop && std::max(one.by, next.by) <= time) known.saved = one.stop;
    }
    return known;
  }

 private:
  struct OnDisk {
    StopId stop{};
    LocalTime by;
  };

  std::array<OnDisk, replicas_per_unit> disks_;
  Cycle latched_stop_;
  LocalTime latched_by_;
};

}  // namespace tidal::gateway
