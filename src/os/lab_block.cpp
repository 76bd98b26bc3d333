#include "os/lab_block.hpp"

#include <algorithm>

namespace tidal::os {
namespace {

static_assert(std::atomic<Duration>::is_always_lock_free);
static_assert(std::atomic<SensorFault>::is_always_lock_free);
static_assert(std::atomic<Route>::is_always_lock_free);

template <typename T>
std::span<T> take(std::span<std::byte>& memory, std::size_t count) {
  const std::span<T> part{reinterpret_cast<T*>(memory.data()), count};
  memory = memory.subspan(part.size_bytes());
  return part;
}

}  // namespace

struct alignas(LabPanel) LabBlock::Head {
  std::size_t nodes = 0;
  std::atomic<bool> has_routes;  // until then a sender need not look for its own
  std::array<Impairment, most_impairments> impairments;
};

LabBlock::LabBlock(std::vector<Instance> nodes, bool all_older)
    : memory_(sizeof(Head) +
              nodes.size() * (sizeof(LabPanel) + nodes.size() * sizeof(Route) + sizeof(Instance))) {
  head().nodes = nodes.size();
  find_parts();
  std::ranges::sort(nodes);
  std::ranges::copy(nodes, nodes_.begin());
  for (LabPanel& each : panels_) each.older_build = all_older;
}

LabBlock::LabBlock(Descriptor inherited) : memory_(std::move(inherited)) { find_parts(); }

void LabBlock::set_route(Instance from, Instance to, Route route) const {
  routes_[index_of(from) * nodes_.size() + index_of(to)] = route;
  if (!head().has_routes) head().has_routes = true;
}

Route LabBlock::route(Instance from, Instance to) const {
  if (!head().has_routes) return {};
  return routes_[index_of(from) * nodes_.size() + index_of(to)];
}

Impairment& LabBlock::impairment(std::size_t number) const { return head().impairments[number]; }

void LabBlock::send(const UdpSocket& socket, Instance from, const Datagram& datagram) const {
  const Route taken = route(from, {datagram.to, datagram.host});
  if (taken == Route{}) return socket.send(datagram.address, datagram.bytes);
  const Arrivals copies = draw_arrivals(impairment(taken.impairment), panel(from).link_random);
  for (const Duration delay : copies) send_delayed(socket, datagram.address, datagram.bytes, delay);
  if (taken.overheard && !copies.empty()) socket.send(panel(from).forger, datagram.bytes);
}

void LabBlock::find_parts() {
  std::span<std::byte> rest = memory_.bytes().subspan(sizeof(Head));
  const std::size_t count = head().nodes;
  panels_ = take<LabPanel>(rest, count);
  routes_ = take<std::atomic<Route>>(rest, count * count);
  nodes_ = take<Instance>(rest, count);
}

LabBlock::Head& LabBlock::head() const { return *reinterpret_cast<Head*>(memory_.bytes().data()); }

std::size_t LabBlock::index_of(Instance node) const {
  const auto found = std::ranges::lower_bound(nodes_, node);
  ensure(found != nodes_.end() && *found == node, "a node is no part of the drill");
  return static_cast<std::size_t>(found - nodes_.begin());
}

}  // namespace tidal::os
