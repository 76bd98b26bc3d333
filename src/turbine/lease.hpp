// Which cycles a turbine may open, so that it never opens one twice, even across a restart.
//
// Clocks can go back, so the replicas' time may lie before a cycle that an earlier life opened. The
// turbine relies on its disk instead. Saving a cycle gives it a lease on the next 1.5 s of cycles,
// and after a restart it waits that lease out. To leap beyond the lease, it must first save the
// cycle that it leaps to. There is one exception, so that a slow disk stops no turbine: it may
// always run on from one cycle to the next.
#pragma once

#include <optional>

#include "core/base/ids.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"

namespace tidal {

class Lease {
 public:
  // `saved` is what the disk holds; if `restarted`, an earlier life may have gone on from there.
  Lease(Duration cycle_length, Cycle saved, bool restarted)
      : renew_after_cycles_((length - time_to_renew) / cycle_length),
        used_(saved),
        saved_(saved),
        earlier_lives_end_(restarted ? saved + length / cycle_length : saved) {}

  // Whether `cycle` may be opened now. If it must be saved first, `to_save` gives it from then on.
  bool covers(Cycle cycle) {
    if (cycle <= earlier_lives_end_) return false;
    const bool runs_on = cycle <= used_ + limits::watchdog_cycles;
    if (!runs_on && is_near_end(cycle)) leap_ = cycle;
    return !leap_;
  }
  void forget_leap() { leap_.reset(); }
  void use(Cycle cycle) { used_ = cycle; }

  [[nodiscard]] Cycle last_used() const { return used_; }
  [[nodiscard]] bool is_leaping() const { return leap_.has_value(); }

  [[nodiscard]] Cycle to_save() const { return leap_.value_or(used_); }
  [[nodiscard]] bool awaits_save() const { return leap_ || is_near_end(used_); }
  void note_saved(Cycle cycle) { saved_ = cycle; }

 private:
  static constexpr Duration length = 1500ms;  // the shell saves every second
  static constexpr Duration time_to_renew = 250ms;

  [[nodiscard]] bool is_near_end(Cycle cycle) const { return cycle > saved_ + renew_after_cycles_; }

  std::int64_t renew_after_cycles_;
  Cycle used_;
  Cycle saved_;
  Cycle earlier_lives_end_;
  std::optional<Cycle> leap_;  // where the turbine would be, if that were saved
};

}  // namespace tidal
