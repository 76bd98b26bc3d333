// One address of the simulated network, and the processes that listen there. That is one process,
// except at an I/O station, whose groups share an address.
#pragma once

#include <vector>

#include "core/wire/datagram.hpp"
#include "lab/sim/event_queue.hpp"
#include "os/rated_link.hpp"

namespace tidal::lab::sim {

struct Environment;

// Of a host, an I/O station or a gateway, by network.
struct MachineLinks {
  std::array<os::RatedLink, most_networks> out;
  std::array<os::RatedLink, most_networks> in;
};

struct Packet;

class PacketReceiver {
 public:
  virtual ~PacketReceiver() = default;
  // It must recycle the packet in the end.
  virtual void arrive(Packet& packet) = 0;
};

// As an EventHandler it takes the token of each Packet that arrives.
class SimulatedPort final : public EventHandler {
 public:
  SimulatedPort(Environment& env, MachineLinks& machine) : env_(env), machine_(machine) {}

  void attach(NodeId node, PacketReceiver& receiver) { receivers_.emplace_back(node, &receiver); }
  void detach(const PacketReceiver& receiver);

  [[nodiscard]] MachineLinks& machine() const { return machine_; }

  void handle(std::uint64_t token) override;

 private:
  using NodeAndReceiver = std::pair<NodeId, PacketReceiver*>;

  Environment& env_;
  MachineLinks& machine_;
  std::vector<NodeAndReceiver> receivers_;
};

}  // namespace tidal::lab::sim
