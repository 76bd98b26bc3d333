// Ensures that a turbine never opens a cycle twice, even across a restart, without a disk write in
// every cycle.
//
// Clocks can go back, so the replicas' time may lie before a cycle that an earlier incarnation
// opened. The turbine relies on its disk instead. Saving a cycle number leases the next 1.5 s of
// cycles, and after a restart the turbine waits until that lease has run out. To leap beyond the
// lease, it must first save the cycle that it leaps to.
//
// There are two exceptions, so that a bad disk stops no turbine. It may always go on from one cycle
// to the next. And once a save is overdue, it may go on at a time that its replicas confirm, if its
// own oscillator shows that about so much time has passed. A leap of the clock, as at a black
// start, always waits for the disk.
#pragma once

#include <algorithm>
#include <optional>

#include "core/base/ids.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"

namespace tidal {

class CycleLease {
 public:
  // `saved` is the cycle on disk. If `restarted`, an earlier incarnation may have used its lease.
  CycleLease(Duration cycle_length, Cycle saved, bool restarted, LocalTime now)
      : cycle_length_(cycle_length),
        used_(saved),
        used_at_(now),
        saved_(saved),
        previous_lease_end_(restarted ? saved + length / cycle_length : saved) {}

  // Call this once a cycle, before `covers`.
  void on_wake() {
    waiting_wakes_ = awaits_save() ? waiting_wakes_ + 1 : 0;
    leap_.reset();
  }

  // Whether `cycle` may be opened now. If it must be saved first, `to_save` then returns it.
  bool covers(Cycle cycle, LocalTime now, bool synchronized) {
    if (cycle <= previous_lease_end_) return false;
    const bool is_consecutive = cycle <= used_ + limits::watchdog_cycles;
    const bool goes_unsaved =
        waiting_wakes_ >= overdue_wakes && synchronized && has_time_passed(cycle, now);
    if (!is_consecutive && !goes_unsaved && is_near_end(cycle)) leap_ = cycle;
    return !leap_;
  }
  void use(Cycle cycle, LocalTime now) {
    used_ = cycle;
    used_at_ = now;
  }

  [[nodiscard]] Cycle last_used() const { return used_; }
  // The lowest cycle that no incarnation can have opened.
  [[nodiscard]] Cycle first_unused() const { return std::max(used_, previous_lease_end_) + 1; }
  [[nodiscard]] bool is_leaping() const { return leap_.has_value(); }

  [[nodiscard]] Cycle to_save() const { return leap_.value_or(used_); }
  [[nodiscard]] bool awaits_save() const { return leap_ || is_near_end(used_); }
  // A save that fails and one that hangs look alike from here: neither is confirmed.
  [[nodiscard]] bool is_disk_failing() const {
    return waiting_wakes_ > longest_save / cycle_length_;
  }
  void on_saved(Cycle cycle) {
    if (cycle != saved_) waiting_wakes_ = 0;
    saved_ = cycle;
  }

 private:
  static constexpr Duration length = 1500ms;  // the shell saves every second
  static constexpr Duration time_to_renew = 250ms;
  static constexpr Duration longest_save = 1500ms;
  // Soon enough that a stall and the wait for the disk together do not set off the watchdog.
  static constexpr int overdue_wakes = 4;
  // Room for drift and for resynchronization, but far less than the hour to the saved ceiling.
  static constexpr Duration longest_unsaved_step = 1min;

  [[nodiscard]] bool is_near_end(Cycle cycle) const {
    return cycle > saved_ + (length - time_to_renew) / cycle_length_;
  }
  [[nodiscard]] bool has_time_passed(Cycle cycle, LocalTime now) const {
    const Cycle by_oscillator = used_ + std::max(now - used_at_, 0ns) / cycle_length_;
    return cycle - std::max(by_oscillator, saved_) <= longest_unsaved_step / cycle_length_;
  }

  Duration cycle_length_;
  Cycle used_;
  LocalTime used_at_;
  Cycle saved_;
  Cycle previous_lease_end_;
  std::optional<Cycle> leap_;       // a cycle that may be opened once it is saved
  std::int64_t waiting_wakes_ = 0;  // in a row, for a save that has not finished
};

}  // namespace tidal
