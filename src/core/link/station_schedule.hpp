// When an I/O station wakes its turbines. Each has its own clock, and those whose cycles begin
// nearly together are woken together, so that one wake of the station serves them all.
//
// A sample is late two slots into its cycle, and the watchdog then does not count that cycle among
// its four. So a turbine waits for others only as long as leaves the station time for its work.
// Otherwise one clock that lags would make much of a large station late in every cycle.
#pragma once

#include <algorithm>
#include <functional>

#include "core/schedule/tdma.hpp"

namespace tidal {

class StationSchedule {
 public:
  explicit StationSchedule(const Timing& timing) : timing_(timing) {}

  // `busy` lasted until the wake's last sample was taken. `since_last` is from start to start.
  void note_wake(Duration busy, Duration since_last) {
    constexpr int averaged_cycles = 16;
    const Duration forgotten =
        gain_over(work_per_cycle_, 1e6 * std::min(in_s(since_last) / in_s(timing_.cycle), 1.0));
    // A stall is no work, and must not part the turbines for long.
    work_per_cycle_ += (std::min(busy, 2 * timing_.slot) - forgotten) / averaged_cycles;
  }

  template <typename DueOf = std::identity>
  [[nodiscard]] auto next_wake(const auto& turbines, DueOf due_of = {}) const {
    const Duration for_waiting_and_work = 7 * timing_.slot / 4;  // the rest is for a late timer
    // Scattered clocks make small groups, which have little work and most need the wide window.
    const Duration widest = 3 * timing_.tick();
    const auto is_in_group = [end = end_of_first_group(turbines, widest, due_of)](auto due) {
      return due <= end;
    };
    const Duration work = work_per_cycle_ * std::ranges::count_if(turbines, is_in_group, due_of) /
                          std::ssize(turbines);
    const Duration window = std::clamp(for_waiting_and_work - work, timing_.tick(), widest);
    return end_of_first_group(turbines, window, due_of);
  }

 private:
  // When to serve the first turbine, so that all within `window` of it can be served together.
  static auto end_of_first_group(const auto& turbines, Duration window, const auto& due_of) {
    const auto first = std::invoke(due_of, *std::ranges::min_element(turbines, {}, due_of));
    auto last = first;
    for (const auto& turbine : turbines) {
      const auto due = std::invoke(due_of, turbine);
      if (due <= first + window) last = std::max(last, due);
    }
    return last;
  }

  Timing timing_;
  Duration work_per_cycle_{};  // a moving average
};

}  // namespace tidal
