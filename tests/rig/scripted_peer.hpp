// One node's end of its links for one unit, which says only what a test tells it to. It stands in
// for a replica, a turbine, a gateway or a monitor.
#pragma once

#include <deque>
#include <vector>

#include "core/link/node_links.hpp"
#include "core/link/unit_links.hpp"

namespace tidal {

using Packet = std::vector<std::byte>;

class ScriptedPeer {
 public:
  struct Sealed {
    NodeId to;
    HostId host = no_host;
    Packet bytes;
  };

  // A gateway or a monitor speaks of unit 0.
  ScriptedPeer(NodeId self, Incarnation incarnation, Hash schedule, std::span<const Peer> peers);

  // A frame with just this message, for the assigned instance of `to`.
  Sealed seal(NodeId to, const Message& message, LocalTime now, Stamp stamp = {});
  // The frame's messages that the unit would read.
  std::vector<Delivery> open(Bytes bytes, LocalTime arrived);
  // What the links answer by themselves: challenges, and news of a move for a candidate.
  std::optional<Sealed> next_challenge(LocalTime now, Stamp stamp = {});

  UnitLinks& links() { return links_; }
  [[nodiscard]] const UnitLinks& links() const { return links_; }
  [[nodiscard]] const Endpoint& endpoint() const { return node_.endpoint(); }

 private:
  std::optional<Sealed> transmit(LocalTime now, Stamp stamp);

  NodeLinks node_;
  UnitLinks links_;
  std::deque<Sealed> challenges_;  // that were ahead of a message
};

}  // namespace tidal
