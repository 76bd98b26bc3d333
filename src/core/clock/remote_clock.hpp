// What one node knows of another's clock.
//
// A frame that took a round trip of r was stamped between 0 and r before it arrived, so a reading
// is an interval of that width, and it widens as it ages. Delay can only make an interval wider,
// never wrong. So the narrowest one is kept, until a newer one is narrower or contradicts it.
#pragma once

#include <algorithm>
#include <optional>

#include "core/wire/endpoint.hpp"

namespace tidal {

struct Reading {
  LocalTime taken;
  Duration offset{};   // how far the other clock was ahead
  Duration error{};    // either way
  Duration steered{};  // how far this clock had been steered by then
  Duration made_up{};  // how much of the offset it has set out to make up since

  [[nodiscard]] Duration age(LocalTime now) const { return abs(now - taken); }
  [[nodiscard]] Duration error_at(LocalTime now, double ageing_ppm) const {
    return error + gain_over(age(now), ageing_ppm);
  }

  // Age need not allow for this clock's own steering, which is known. Steering away from the other
  // counts in full. Steering towards it earns nothing: it may only make up for a bad oscillator.
  [[nodiscard]] Duration distance(Duration steered_now) const {
    return std::max(abs(offset), abs(offset - (steered_now - steered)));
  }
};

struct RemoteClock {
  NodeId node;
  ClockState state = ClockState::cold;
  LocalTime heard;      // last; the reading may be older
  LocalTime unstepped;  // until then it cannot have stepped unheard
  std::optional<Reading> reading;

  void offer(const Reading& newer, double ageing_ppm);
};

}  // namespace tidal
