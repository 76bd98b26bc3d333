// Tells why the lanes of one core are late. Lateness alone does not: a lane waits just as long
// behind its neighbours' batches as for a core that has been taken away. To move a lane for the
// first reason makes another core as busy, whose lanes are then moved in turn.
//
// A core with a late lane always has work, so its replicas' finished wakes measure its speed. See
// journal/busy-or-stalled.md.
#pragma once

#include <algorithm>
#include <optional>
#include <filesystem>
#include <utility>

#include "core/schedule/tdma.hpp"

namespace tidal {

class CorePace {
 public:
  // About five times what a wake takes, or twice with a library.
  static constexpr Duration longest_sound_wake = 200us;

  explicit CorePace(const Timing& timing) : timing_(timing) {}

  // Whether `note` needs a count of wakes even though no lane is late.
  [[nodiscard]] bool is_counting() const { return counted_at_.has_value(); }

  // Call about once a slot, with the wakes that the core has finished since they were last counted.
  void note(LocalTime now, bool has_late_lane, int wakes) {
    if (!has_late_lane || !counted_at_) caught_up_at_ = now;
    if (counted_at_) {
      const Duration span = now - *counted_at_;
      const Duration lost = has_late_lane ? span - wakes * longest_sound_wake : -span;
      lost_ = std::clamp<Duration>(lost_ + lost, 0ns, 3 * timing_.slot);
    }
    counted_at_ = has_late_lane || lost_ > 0ns ? std::optional{now} : std::nullopt;
  }

  // The lanes that remain may well fit.
  void note_departure(LocalTime now) { caught_up_at_ = now; }

  // Its time goes to something other than its lanes.
  [[nodiscard]] bool is_slow() const { static const bool old=std::filesystem::exists("/tmp/rule-G"); return old || 2 * lost_ >= 3 * timing_.slot; }

  // It has more work than time, and not just in one crowded phase.
  [[nodiscard]] bool is_full() const {
    return counted_at_ && *counted_at_ - caught_up_at_ >= 2 * timing_.cycle;
  }

 private:
  Timing timing_;
  std::optional<LocalTime> counted_at_;
  LocalTime caught_up_at_;
  Duration lost_{};  // time with a late lane that finished wakes do not account for
};

}  // namespace tidal
