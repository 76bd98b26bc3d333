// Keeps a stopped turbine's silent device from taking the time of the turbines beside it.
//
// A Modbus gateway serves one request at a time, and waits for a unit that does not answer. So
// while Tidal repeats a request to such a unit, it holds up all the others. A call that has failed
// for long enough to have stopped its turbine is therefore repeated only now and then, unless it
// fails at once, and so costs nobody anything.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "core/base/time.hpp"

namespace tidal {

class BackOff {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  // After failures for `patience`, the turbine has stopped whatever comes next.
  explicit BackOff(Duration patience) : patience_(patience) {}

  // Returns the earliest time for the next call, if that must wait.
  std::optional<Instant> on_failure(Instant began, Instant now) {
    if (!failing_since_) failing_since_ = began;
    const Duration wasted = now - began;
    if (wasted < harmless || now - *failing_since_ < patience_) return std::nullopt;
    return now + std::min<Duration>(12 * wasted, longest_pause);
  }

  void wait_until(Instant time) { resume_at_ = time; }
  [[nodiscard]] bool is_waiting(Instant now) const { return now < resume_at_; }
  [[nodiscard]] bool is_failing() const { return failing_since_.has_value(); }
  void reset() { *this = BackOff{patience_}; }

 private:
  static constexpr Duration harmless = 20ms;
  static constexpr Duration longest_pause = 2s;

  Duration patience_;
  std::optional<Instant> failing_since_;
  Instant resume_at_;
};

}  // namespace tidal
