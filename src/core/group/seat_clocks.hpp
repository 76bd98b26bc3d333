// Which host's clock stands for each of a group's three seats.
//
// Each unit decides its own move, so for a while two hosts may hold one seat, each for some of the
// units. The proof of a clock's precision counts each seat once. So a node reads only one of those
// hosts, and changes to the other when that one has lost the seat or has fallen silent.
#pragma once

#include <array>

#include "core/wire/row.hpp"

namespace tidal {

class SeatClocks {
 public:
  // For a frame of one of the group's controllers. `holds_seat` says whether a host has the
  // sender's seat in any unit.
  bool counts(const Delivery& frame, LocalTime arrived, Duration cycle, const auto& holds_seat) {
    if (!holds_seat(frame.host)) return false;
    Holder& holder = holders_.at(frame.from.index);
    if (holder.host != frame.host && holds_seat(holder.host) &&
        abs(arrived - holder.heard) <= patience_cycles * cycle) {
      return false;
    }
    holder = {frame.host, arrived};
    return true;
  }

 private:
  static constexpr std::int64_t patience_cycles = limits::heartbeat_period_cycles + 1;

  struct Holder {
    HostId host = no_host;
    LocalTime heard;
  };

  std::array<Holder, replicas_per_unit> holders_;
};

}  // namespace tidal
