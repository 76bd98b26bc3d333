// Spreads a crowd of starts in a running array. A start takes milliseconds of the cores that
// gateways run on, so hundreds at once would leave operators unanswered. One host's controllers do
// not wait.
#pragma once

#include <algorithm>
#include <mutex>

#include "core/base/time.hpp"

namespace tidal::os {

class StartPace {
 public:
  // When a process that could start `now` is to. Any thread may ask.
  TrueTime take_turn(TrueTime now) {
    const std::scoped_lock lock{mutex_};
    last_ = std::clamp(last_ + spacing, now - at_once * spacing, now + longest_wait);
    return std::max(last_, now);
  }

 private:
  static constexpr Duration spacing = 1ms;
  static constexpr int at_once = 32;
  static constexpr Duration longest_wait = 500ms;  // by then too few are running to serve anyone

  std::mutex mutex_;
  TrueTime last_ = TrueTime::min();
};

}  // namespace tidal::os
