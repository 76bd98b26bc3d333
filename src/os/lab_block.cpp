#include "os/lab_block.hpp"

namespace tidal::os {
namespace {

static_assert(std::atomic<Duration>::is_always_lock_free);
static_assert(std::atomic<SensorFault>::is_always_lock_free);
static_assert(std::atomic<Route>::is_always_lock_free);

constexpr std::size_t nodes_per_unit = replicas_per_unit + 1;

std::size_t index_of(NodeId node) {
  return node.is_gateway() ? node.unit : limits::gateways + node.unit * nodes_per_unit + node.seat;
}

constexpr std::size_t panels_offset = LabBlock::most_impairments * sizeof(Impairment);
static_assert(panels_offset % alignof(LabPanel) == 0);

std::size_t routes_offset(std::size_t nodes) { return panels_offset + nodes * sizeof(LabPanel); }

std::size_t bytes_for(std::size_t nodes) {
  return routes_offset(nodes) + nodes * nodes * sizeof(std::atomic<Route>);
}

std::size_t nodes_in(const SharedMemory& memory) {
  std::size_t nodes = 0;
  while (bytes_for(nodes) < memory.bytes().size()) ++nodes;
  return nodes;
}

}  // namespace

LabBlock::LabBlock(TurbineId turbines, bool older_build)
    : memory_(bytes_for(limits::gateways + turbines * nodes_per_unit)), nodes_(nodes_in(memory_)) {
  for (LabPanel& each : std::span{&panel(NodeId::gateway(0)), nodes_}) each.older_build = older_build;
}

LabBlock::LabBlock(Descriptor inherited)
    : memory_(std::move(inherited)), nodes_(nodes_in(memory_)) {}

LabPanel& LabBlock::panel(NodeId node) const {
  return reinterpret_cast<LabPanel*>(memory_.bytes().data() + panels_offset)[index_of(node)];
}

std::atomic<Route>& LabBlock::route(NodeId from, NodeId to) const {
  std::byte* routes = memory_.bytes().data() + routes_offset(nodes_);
  return reinterpret_cast<std::atomic<Route>*>(routes)[index_of(from) * nodes_ + index_of(to)];
}

Impairment& LabBlock::impairment(std::size_t number) const {
  return reinterpret_cast<Impairment*>(memory_.bytes().data())[number];
}

void LabBlock::send(const UdpSocket& socket, NodeId from, const Datagram& datagram) const {
  const Route taken = route(from, datagram.to);
  if (taken == Route{}) return socket.send(datagram.address, datagram.bytes);
  const Arrivals copies = draw_arrivals(impairment(taken.impairment), panel(from).link_random);
  for (const Duration delay : copies) send_delayed(socket, datagram.address, datagram.bytes, delay);
  if (taken.overheard && !copies.empty()) socket.send(panel(from).forger, datagram.bytes);
}

}  // namespace tidal::os
