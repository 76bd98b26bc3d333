// What a shell needs of a time-triggered node, be it a replica or a turbine. Nodes touch no socket,
// clock, disk or log, so the processes and the simulator run the very same code. A shell loops:
//
//   node.receive(bytes, arrived)        for each datagram waiting, oldest first
//   wake = node.advance(now)
//   send(*node.transmit(now))           until there is none, reading the clock anew each time
//   write down node.notes(), then node.clear_notes()
//   sleep until wake.at, or until a datagram comes if wake.on_datagram
#pragma once

#include <concepts>
#include <optional>

#include "clock/array_clock.hpp"

namespace tidal {

struct Wake {
  LocalTime at;
  bool on_datagram = false;
};

template <typename T>
concept Node = requires(T node, Bytes bytes, LocalTime now, Charter charter) {
  node.receive(bytes, now);
  { node.advance(now) } -> std::same_as<Wake>;
  { node.transmit(now) } -> std::same_as<std::optional<Datagram>>;
  node.relink(charter);
  node.notes();
  node.clear_notes();
  node.set_losing_records(true);
  { node.clock() } -> std::same_as<const ArrayClock&>;
  { node.traffic() } -> std::same_as<const Traffic&>;
};

}  // namespace tidal
