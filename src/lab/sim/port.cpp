#include "lab/sim/port.hpp"

#include "core/wire/header.hpp"
#include "lab/sim/environment.hpp"

namespace tidal::lab::sim {

void SimulatedPort::detach(const PacketReceiver& receiver) {
  std::erase_if(receivers_, [&](const NodeAndReceiver& each) { return each.second == &receiver; });
}

// Whatever is for no node at this address goes to the first, which counts it as junk.
void SimulatedPort::handle(std::uint64_t token) {
  Packet& packet = Packet::of(token);
  if (receivers_.empty()) return env_.network.recycle(packet);
  auto receiver = receivers_.begin();
  if (receivers_.size() > 1) {
    const auto named =
        std::ranges::find(receivers_, addressee_of(packet.bytes()), &NodeAndReceiver::first);
    if (named != receivers_.end()) receiver = named;
  }
  receiver->second->arrive(packet);
}

}  // namespace tidal::lab::sim
