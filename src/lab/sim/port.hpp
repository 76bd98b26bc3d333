// Stands in for os::Port: the production LinkLayer of one address, which the controllers of a lane
// or the groups of a station share. So frames are packed, copied and filtered as on a real machine,
// and the network loses whole datagrams.
#pragma once

#include <vector>

#include "core/link/link_layer.hpp"
#include "lab/sim/event_queue.hpp"
#include "os/rated_link.hpp"

namespace tidal::lab::sim {

struct Environment;

// Of a host, an I/O station or a gateway, by network.
struct MachineLinks {
  std::array<os::RatedLink, most_networks> out;
  std::array<os::RatedLink, most_networks> in;
};

class FrameReceiver {
 public:
  virtual ~FrameReceiver() = default;
  virtual void arrive(const UnpackedFrame& frame) = 0;
};

// As an EventHandler it takes the token of each Packet that arrives.
class SimulatedPort final : public EventHandler {
 public:
  SimulatedPort(Environment& env, HostId host, MachineLinks& machine, std::size_t most_nodes,
                NetworkIndex networks)
      : env_(env), host_(host), machine_(machine), links_(most_nodes, networks) {}

  // Adds a node, or gives it new links.
  void attach(NodeId node, std::span<const Peer> peers, FrameReceiver& receiver);
  void detach(NodeId node);

  // A frame waits a little for others to share its datagram. At a port with only one node it waits
  // no longer than that node's wake lasts.
  void put(NodeId from, const Datagram& frame, TrueTime sealed);
  void on_wake_ended() {
    if (receivers_.size() == 1) flush();
  }

  [[nodiscard]] MachineLinks& machine() const { return machine_; }
  LinkCounts take_counts(NodeId node) { return links_.take_counts(node); }

  void handle(std::uint64_t token) override;

 private:
  using NodeAndReceiver = std::pair<NodeId, FrameReceiver*>;

  void flush();

  Environment& env_;
  HostId host_;
  MachineLinks& machine_;
  LinkLayer links_;
  std::vector<NodeAndReceiver> receivers_;
  TrueTime flush_due_;
  TrueTime rest_due_;  // the flush of the frames that may wait longer
};

}  // namespace tidal::lab::sim
