#include "core/link/array_links.hpp"

#include <map>

#include "core/link/node_links.hpp"
#include "core/link/unit_links.hpp"
#include "core/wire/endpoint.hpp"

namespace tidal {

ArrayLinks::ArrayLinks(NodeId self, Incarnation incarnation, Hash schedule, Duration cycle,
                       std::span<const Peer> peers, Formats formats, NetworkIndex networks)
    : self_(self),
      node_(std::make_unique<NodeLinks>(LinksStart{.self = self,
                                                   .incarnation = incarnation,
                                                   .schedule = schedule,
                                                   .cycle = cycle,
                                                   .formats = formats,
                                                   .networks = networks},
                                        peers)) {
  relink(peers);
}

ArrayLinks::ArrayLinks(const ArrayLinks& other)
    : self_(other.self_), node_(std::make_unique<NodeLinks>(*other.node_)), units_(other.units_) {}

ArrayLinks::ArrayLinks(ArrayLinks&&) noexcept = default;
ArrayLinks& ArrayLinks::operator=(ArrayLinks&&) noexcept = default;
ArrayLinks::~ArrayLinks() = default;

// A retired unit keeps its entry, without links, so that what was last known of it can be read.
void ArrayLinks::relink(std::span<const Peer> peers) {
  node_->relink(peers);
  is_open_ = false;
  std::map<TurbineId, std::vector<Peer>> by_group;
  std::size_t units = units_.size();
  for (const Peer& peer : peers) {
    if (!peer.id.is_in_unit()) continue;
    by_group[peer.group.first].push_back(peer);
    units = std::max<std::size_t>(units, peer.group.first + peer.group.size);
  }
  const Incarnation process = node_->endpoint().incarnation();
  while (units_.size() < units) {
    units_.emplace_back(self_, static_cast<TurbineId>(units_.size()), process,
                        std::span<const Peer>{});
  }
  std::span<const Peer> of_group;
  for (UnitLinks& unit : units_) {
    if (const auto found = by_group.find(unit.unit()); found != by_group.end())
      of_group = found->second;
    unit.relink(of_group);
  }
}

void ArrayLinks::open(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  is_open_ = node_->open(bytes, arrived, network) != nullptr;
  arrived_ = arrived;
}

const Delivery* ArrayLinks::next() {
  if (!is_open_) return nullptr;
  while (Row* row = node_->next_row()) {
    if (!row->delivery.from.is_in_unit() || units_.at(row->unit).admit(*row, arrived_, *node_))
      return &row->delivery;
  }
  return nullptr;
}

void ArrayLinks::post(NodeId to, const Message& message, LocalTime not_after) {
  if (!to.is_in_unit()) {
    const Instance node{to, to.is_monitor() ? to.unit : no_host};
    return node_->post({&node, 1}, 0, {}, message, {.not_after = not_after});
  }
  const UnitLinks& unit = units_.at(to.unit);
  const Instance node = unit.node_of(to);
  node_->post({&node, 1}, to.unit, unit.head(), message, {.not_after = not_after});
}

std::bitset<replicas_per_unit> ArrayLinks::offer(TurbineId unit,
                                                 std::bitset<replicas_per_unit> replicas,
                                                 const Message& message, LocalTime now) {
  const UnitLinks& links = units_.at(unit);
  Bounded<Instance, replicas_per_unit> nodes;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance node = links.node_of(NodeId::replica(unit, index));
    if (!replicas[index] || !node_->has_credit(node, now)) continue;
    nodes.push_back(node);
    replicas.reset(index);
  }
  node_->post(nodes, unit, links.head(), message);
  return replicas;
}

std::optional<Datagram> ArrayLinks::transmit(LocalTime now) { return node_->transmit(now); }

const Assignment& ArrayLinks::assignment(TurbineId unit) const {
  return units_.at(unit).assignment();
}

std::optional<LocalTime> ArrayLinks::last_heard(Instance peer) const {
  if (!peer.node.is_in_unit()) return node_->endpoint().last_heard(peer);
  return peer.node.unit < units_.size() ? units_[peer.node.unit].last_heard(peer) : std::nullopt;
}

bool ArrayLinks::speaks(Instance peer, Format format) const {
  const bool is_part = peer.node.is_in_unit() && peer.node.unit < units_.size();
  return node_->endpoint().speaks(is_part ? units_[peer.node.unit].node_of(peer) : peer, format);
}

Formats ArrayLinks::formats() const { return node_->endpoint().formats(); }
const Traffic& ArrayLinks::traffic() const { return node_->traffic(); }

}  // namespace tidal
