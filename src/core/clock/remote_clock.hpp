// Remote clock reading, after Cristian ("Probabilistic Clock Synchronization", 1989), with the four
// time stamps of NTP (RFC 5905). A frame echoes the last one received, which makes a round trip:
//
//   local    t1 sends ------.                  .----> t4 receives
//   remote                   '--> t2 ...... t3'       the frame carries t3, and t3 - t2
//
//   round trip = (t4 - t1) - (t3 - t2)
//   offset     = t3 + round trip / 2 - t4,   with an error of at most round trip / 2
//
// A reading is therefore an interval, which widens with age because the clocks drift. A delay in
// the network or in a process can make the interval wider, but never wrong. So, as in NTP's clock
// filter, the narrowest reading is kept, until a newer one is narrower or contradicts it.
#pragma once

#include <algorithm>
#include <optional>

#include "core/wire/row.hpp"

namespace tidal {

struct Reading {
  LocalTime taken;
  Duration offset{};     // how far the remote clock was ahead of the local one
  Duration error{};      // the true offset was within this of `offset`
  Duration steered{};    // the local clock's SteeredClock::steered_by when this was taken
  Duration corrected{};  // the part of `offset` that the local clock has slewed by since

  [[nodiscard]] Duration age(LocalTime now) const { return abs(now - taken); }
  [[nodiscard]] Duration error_at(LocalTime now, double ageing_ppm) const {
    return error + gain_over(age(now), ageing_ppm);
  }

  // The size of the offset, allowing for the local clock's own steering since the reading. Steering
  // away from the remote clock adds to the distance. Steering towards it subtracts nothing, because
  // that may only have compensated for a faulty oscillator.
  [[nodiscard]] Duration distance(Duration steered_now) const {
    return std::max(abs(offset), abs(offset - (steered_now - steered)));
  }
};

// What one node knows of another node's clock.
struct RemoteClock {
  NodeId node;
  ClockState state = ClockState::cold;
  LocalTime last_frame;      // when the last frame arrived; the reading may be older
  LocalTime no_step_before;  // up to this time, the clock cannot have stepped unnoticed
  std::optional<Reading> reading;

  // The clock filter: keeps either the current reading or `newer`.
  void update(const Reading& newer, double ageing_ppm);
};

}  // namespace tidal
