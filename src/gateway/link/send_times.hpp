// How early a replica's frame may have been sent, on this gateway's clock. What it carries is shown
// only for so long after that, however late it arrives.
//
// A round trip does not say which way was slow, so all of it counts. That date must never make
// anything seem to have been known earlier: see known_stops.hpp, which goes by arrivals.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "core/wire/row.hpp"

namespace tidal::gateway {

class SendTimes {
 public:
  LocalTime note(const Delivery& frame, LocalTime arrived) {
    LocalTime sent = arrived - std::max(frame.least_round_trip, 0ns);
    if (frame.from.unit >= last_.size()) last_.resize(frame.from.unit + 1U);
    LastFrame& last = last_[frame.from.unit].at(frame.from.index);
    if (last.incarnation == frame.incarnation) {
      if (!frame.round_trip) sent = std::min(sent, by_senders_clock(frame, last).value_or(sent));
      if (frame.overtaken) return sent;
      sent = std::clamp(last.sent, sent, arrived);
    }
    last = {frame.incarnation, frame.stamp, sent};
    return sent;
  }

 private:
  struct LastFrame {
    std::optional<Incarnation> incarnation;
    Stamp stamp;
    LocalTime sent;
  };

  // For a frame whose echo is forgotten, as this gateway has sent many since. A thousandth is
  // added, or drift would add up for as long as none of those gets through.
  static std::optional<LocalTime> by_senders_clock(const Delivery& frame, const LastFrame& last) {
    const Duration elapsed = frame.stamp.time - last.stamp.time;
    const bool may_have_stepped =
        std::min(frame.stamp.state, last.stamp.state) != ClockState::synchronized ||
        (elapsed < 0ns && !frame.overtaken) || abs(elapsed) > 1h;
    if (may_have_stepped) return std::nullopt;
    return last.sent + elapsed + elapsed / 1000;
  }

  std::vector<std::array<LastFrame, replicas_per_unit>> last_;  // by turbine
};

}  // namespace tidal::gateway
