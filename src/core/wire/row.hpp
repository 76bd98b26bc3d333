// A frame is one header, many rows and one tag. A row is one message of one unit. This is a row as
// its sender posts it and as its receiver gets it; core/link/node_links.hpp carries it between.
#pragma once

#include <optional>

#include "core/wire/datagram.hpp"
#include "core/wire/frames.hpp"
#include "core/wire/link_health.hpp"

namespace tidal {

// What a unit says of itself before each of its messages.
struct RowHead {
  std::uint64_t life = 0;      // rises each time that the unit's replica starts anew in one process
  Duration lead{};             // of the unit's time over its node's clock, in whole cycles
  bool is_unreserved = false;  // no cycle may be opened by this time; see reserved_cycles.hpp
  Assignment assignment;       // blank from a monitor
};

// A head and its message may take this much. With that, any row fits a frame of its own.
inline constexpr std::size_t row_bytes = limits::frame_bytes - 97;
// Of that, the message has this much, besides the byte that says its kind.
inline constexpr std::size_t message_bytes = row_bytes - max_encoded_bytes<RowHead>() - 1;

// A frame that has passed all checks. As part of a Row that its unit has admitted, `from`,
// `incarnation`, `stamp` and `overtaken` describe the sender's part of that unit, and not its node.
struct Delivery {
  NodeId from;
  Incarnation incarnation{};
  Stamp stamp;
  std::optional<Duration> round_trip;  // excludes `held`; negative if either clock has jumped
  Duration least_round_trip{};  // the same, or a lower bound if the echoed frame is forgotten
  Duration held{};
  bool overtaken = false;    // a later frame of the sender's has been delivered already
  bool follows_gap = false;  // the sender's frame before this one has not arrived
  bool is_from_learner = false;
  SilentNetworks silent_networks = 0;  // that have failed this link, in either direction
  Formats formats;                     // that the sender speaks
  HostId host = no_host;               // the sender's
  std::uint64_t sequence = 0;
  std::uint64_t echoed_sequence = 0;
  Message message;  // of a Row only. TimeOnly, if it was in a format that this node does not speak
};

struct Row {
  TurbineId unit = 0;
  RowHead head;
  Delivery delivery;
};

}  // namespace tidal
