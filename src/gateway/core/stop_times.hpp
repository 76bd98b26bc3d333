// By when one turbine's newest stops had surely happened, on this gateway's clock. An order may
// undo only a stop from before it arrived, however much the gateway has heard by the time it reads
// it.
//
// Each time is that of a datagram's arrival, less the age that the datagram gives. The age is what
// lets a gateway that has just started, or has lost datagrams, tell an old stop from a new one.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/time.hpp"
#include "wire/frames.hpp"

namespace tidal::gateway {

class StopTimes {
 public:
  explicit StopTimes(Duration cycle_length) : cycle_length_(cycle_length) {}

  void hear(Seat seat, SavedStop saved, LocalTime arrived) {
    std::optional<OnDisk>& disk = disks_[seat];
    if (!disk || disk->stop != saved.stop) disk = {saved.stop, before(arrived, saved.age_cycles)};
  }

  void hear(const Sample& sample, LocalTime arrived) {
    const Latch& latch = sample.echo.latch;
    if (!latch.is_set() || latch.since == latched_stop_) return;
    latched_stop_ = latch.since;
    latched_by_ = before(arrived, sample.cycle - latch.since);
  }

  // The operator's stop that two disks held by `time`, if it is still the newest on both.
  [[nodiscard]] std::optional<StopId> saved_by(LocalTime time) const {
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      const std::optional<OnDisk>& one = disks_[seat];
      const std::optional<OnDisk>& next = disks_[(seat + 1) % replicas_per_unit];
      if (!one || !next || one->stop != next->stop) continue;
      if (std::max(one->by, next->by) <= time) return one->stop;
    }
    return std::nullopt;
  }

  // Of the last safe stop that was heard of.
  [[nodiscard]] LocalTime latched_by() const { return latched_by_; }

 private:
  struct OnDisk {
    StopId stop{};
    LocalTime by;
  };

  // The first cycle may have closed late and the last early, and the sender's clock may run fast.
  [[nodiscard]] LocalTime before(LocalTime arrived, std::int64_t age_cycles) const {
    return arrived - cycle_length_ * std::clamp<std::int64_t>(age_cycles - 2, 0, UINT8_MAX) * 7 / 8;
  }

  Duration cycle_length_;
  std::array<std::optional<OnDisk>, replicas_per_unit> disks_;
  Cycle latched_stop_;
  LocalTime latched_by_;
};

}  // namespace tidal::gateway
