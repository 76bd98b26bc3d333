// Ensures that a turbine never opens a cycle twice, even across a restart, without a disk write in
// every cycle.
//
// Clocks can go back, so the replicas' time may lie before a cycle that an earlier incarnation
// opened. The turbine relies on its disk instead. Saving a cycle number leases the next 1.5 s of
// cycles, and after a restart the turbine waits until that lease has run out. To leap beyond the
// lease, it must first save the cycle that it leaps to. There is one exception, so that a slow disk
// stops no turbine: it may always go on from one cycle to the next.
#pragma once

#include <optional>

#include "core/base/ids.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"

namespace tidal {

class CycleLease {
 public:
  // `saved` is the cycle on disk. If `restarted`, an earlier incarnation may have used its lease.
  CycleLease(Duration cycle_length, Cycle saved, bool restarted)
      : renew_after_cycles_((length - time_to_renew) / cycle_length),
        used_(saved),
        saved_(saved),
        previous_lease_end_(restarted ? saved + length / cycle_length : saved) {}

  // Whether `cycle` may be opened now. If it must be saved first, `to_save` then returns it.
  bool covers(Cycle cycle) {
    if (cycle <= previous_lease_end_) return false;
    const bool is_consecutive = cycle <= used_ + limits::watchdog_cycles;
    if (!is_consecutive && is_near_end(cycle)) leap_ = cycle;
    return !leap_;
  }
  void cancel_leap() { leap_.reset(); }
  void use(Cycle cycle) { used_ = cycle; }

  [[nodiscard]] Cycle last_used() const { return used_; }
  [[nodiscard]] bool is_leaping() const { return leap_.has_value(); }

  [[nodiscard]] Cycle to_save() const { return leap_.value_or(used_); }
  [[nodiscard]] bool awaits_save() const { return leap_ || is_near_end(used_); }
  void on_saved(Cycle cycle) { saved_ = cycle; }

 private:
  static constexpr Duration length = 1500ms;  // the shell saves every second
  static constexpr Duration time_to_renew = 250ms;

  [[nodiscard]] bool is_near_end(Cycle cycle) const { return cycle > saved_ + renew_after_cycles_; }

  std::int64_t renew_after_cycles_;
  Cycle used_;
  Cycle saved_;
  Cycle previous_lease_end_;
  std::optional<Cycle> leap_;  // a cycle that may be opened once it is saved
};

}  // namespace tidal
