// The interface between a time-triggered node (a group's controller or its station) and the shell
// that runs it. A node does no I/O and reads no clock, so real processes and the simulator run the
// same code. The shell's loop is:
//
//   node.receive(bytes, arrived, net)   for each waiting datagram, oldest first
//   wake = node.advance(now)
//   node.take_log_entries(record)       calls record(NodeId of a unit's part, entry) for each
//   send(*node.transmit(now))           on each route, until there is none. Read the clock anew
//   sleep until wake.at or, if wake.on_datagram, until a datagram arrives
//
// A unit's time is its node's clock plus the unit's lead. `for_each_unit` calls its argument with
// the NodeId of each unit's part, and `stamp_of` gives that part's time for the shell to record.
#pragma once

#include <concepts>
#include <optional>
#include <span>

#include "core/clock/array_clock.hpp"

namespace tidal {

struct Wake {
  LocalTime at;
  bool on_datagram = false;
  // If set, the node has nothing to do at `at` unless its station has sent a frame since this wake.
  // The shell then wakes it when one comes, or else at this time.
  std::optional<LocalTime> latest;
};

// A unit has no clock. Its node reads the clock for it, once for each frame and once in each wake.
struct Arrival {
  LocalTime at;
  ArrayTime time;  // by the node's clock
};

struct Moment {
  LocalTime now;
  ArrayTime time;  // by the node's clock
  ClockState state = ClockState::cold;
  Duration error_bound{};
};

template <typename T>
concept Node = requires(T node, Bytes bytes, LocalTime now, std::span<const NodeConfig> units) {
  node.receive(bytes, now, NetworkIndex{});
  { node.advance(now) } -> std::same_as<Wake>;
  { node.transmit(now) } -> std::same_as<std::optional<Datagram>>;
  node.relink(units);
  node.set_losing_records(true);
  { node.clock() } -> std::same_as<const ArrayClock&>;
  { node.traffic() } -> std::same_as<const Traffic&>;
};

}  // namespace tidal
