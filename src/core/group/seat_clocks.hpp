// Which host's clock stands for each of a group's three seats.
//
// Each unit decides its own move, so for a while two hosts may hold one seat, each for some of the
// units. The proof of a clock's precision counts each seat once. So a node reads only one of those
// hosts, and changes to the other when that one has lost the seat or has fallen silent, or if only
// the other's round trips are short enough to prove anything.
#pragma once

#include <array>

#include "core/wire/row.hpp"

namespace tidal {

class SeatClocks {
 public:
  // For a frame of one of the group's controllers. `holds_seat` says whether a host has the
  // sender's seat in any unit.
  bool counts(const Delivery& frame, LocalTime arrived, const Timing& timing,
              const auto& holds_seat) {
    if (!holds_seat(frame.host)) return false;
    Holder& holder = holders_.at(frame.from.index);
    const auto is_recent = [&](LocalTime then) {
      return abs(arrived - then) <= patience_cycles * timing.cycle;
    };
    const bool is_narrow = frame.round_trip && *frame.round_trip <= 2 * timing.clock_bound;
    if (holder.host != frame.host) {
      const bool keeps_it = holds_seat(holder.host) && is_recent(holder.heard) &&
                            (!is_narrow || is_recent(holder.read));
      if (keeps_it) return false;
      holder = {.host = frame.host, .read = arrived};
    }
    holder.heard = arrived;
    if (is_narrow) holder.read = arrived;
    return true;
  }

 private:
  static constexpr std::int64_t patience_cycles = limits::heartbeat_period_cycles + 1;

  struct Holder {
    HostId host = no_host;
    LocalTime heard{};
    LocalTime read{};  // by a round trip within twice the bound, or when it became the holder
  };

  std::array<Holder, replicas_per_unit> holders_;
};

}  // namespace tidal
