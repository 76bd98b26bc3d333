// How far a farm must stay below its export limit, to leave room for power that it cannot refuse.
//
// When a wave outruns the blades, only more load keeps a rotor from its trip, so the law gives more
// than its cap for a moment. Waves meet all turbines at once, and they come again. So this
// remembers the most that such moments have added to the farm's 10 s mean, and forgets it only
// slowly.
#pragma once

#include <algorithm>
#include <deque>

#include "core/base/time.hpp"

namespace tidal::gateway {

class ExportHeadroom {
 public:
  // Takes what is being forced out now, and returns the room to leave.
  double advance(double forced_w, LocalTime now) {
    const Duration elapsed =
        rounds_.empty() ? 0s : std::min(now - rounds_.back().at, longest_round);
    rounds_.push_back({now, forced_w * in_s(elapsed)});
    while (now - rounds_.front().at >= window) rounds_.pop_front();
    double forced_j = 0;
    for (const Round& round : rounds_) forced_j += round.forced_j;
    room_w_ =
        std::max(room_w_ * (1 - in_s(elapsed) / in_s(memory)), growth * forced_j / in_s(window));
    return room_w_;
  }

 private:
  static constexpr Duration window = 10s;
  static constexpr Duration longest_round = 1s;
  static constexpr Duration memory = 5min;
  static constexpr double growth = 1.25;  // the next wave may be this much worse

  struct Round {
    LocalTime at;
    double forced_j;
  };

  std::deque<Round> rounds_;
  double room_w_ = 0;
};

}  // namespace tidal::gateway
