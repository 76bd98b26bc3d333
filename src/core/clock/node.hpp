// What a shell needs of a time-triggered node, be it a replica or a turbine. Nodes touch no socket,
// clock, disk or log, so the processes and the simulator run the very same code. A shell loops:
//
//   node.receive(bytes, arrived)        for each datagram waiting, oldest first
//   wake = node.advance(now)
//   send(*node.transmit(now))           until there is none, reading the clock anew each time
//   write down node.log_entries(), then node.clear_log_entries()
//   sleep until wake.at, or until a datagram comes if wake.on_datagram
#pragma once

#include <concepts>
#include <optional>

#include "core/clock/array_clock.hpp"

namespace tidal {

struct Wake {
  LocalTime at;
  bool on_datagram = false;
};

template <typename T>
concept Node = requires(T node, Bytes bytes, LocalTime now, NodeConfig node_config) {
  node.receive(bytes, now);
  { node.advance(now) } -> std::same_as<Wake>;
  { node.transmit(now) } -> std::same_as<std::optional<Datagram>>;
  node.relink(node_config);
  node.log_entries();
  node.clear_log_entries();
  node.set_losing_records(true);
  { node.clock() } -> std::same_as<const ArrayClock&>;
  { node.traffic() } -> std::same_as<const Traffic&>;
};

}  // namespace tidal
