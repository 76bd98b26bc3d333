#include "rig/scripted_peer.hpp"

#include "core/schedule/tdma.hpp"

namespace tidal {
namespace {

NodeId node_of(NodeId part, std::span<const Peer> peers) {
  const auto of_group = std::ranges::find_if(
      peers, [&](const Peer& peer) { return part.is_in_unit() && peer.group.serves(part.unit); });
  return of_group == peers.end() ? part : of_group->group.node_of(part);
}

std::vector<Peer> with_single_rows(std::span<const Peer> peers) {
  std::vector<Peer> all{peers.begin(), peers.end()};
  for (Peer& peer : all) peer.sends_rows_singly = true;
  return all;
}

}  // namespace

ScriptedPeer::ScriptedPeer(NodeId self, Incarnation incarnation, Hash schedule,
                           std::span<const Peer> peers)
    : node_({node_of(self, peers), incarnation, schedule, Timing{}.cycle}, with_single_rows(peers)),
      links_(self, self.is_in_unit() ? self.unit : TurbineId{0}, incarnation, peers) {}

ScriptedPeer::Sealed ScriptedPeer::seal(NodeId to, const Message& message, LocalTime now,
                                        Stamp stamp) {
  while (auto challenge = transmit(now, stamp)) challenges_.push_back(std::move(*challenge));
  const Instance node = links_.node_of(to);
  node_.post({&node, 1}, links_.unit(), links_.head(), message);
  return transmit(now, stamp).value();
}

std::vector<Delivery> ScriptedPeer::open(Bytes bytes, LocalTime arrived) {
  std::vector<Delivery> read;
  if (node_.open(bytes, arrived) == nullptr) return read;
  while (Row* row = node_.next_row()) {
    if (row->unit == links_.unit() && links_.admit(*row, arrived, node_)) {
      read.push_back(row->delivery);
    }
  }
  return read;
}

std::optional<ScriptedPeer::Sealed> ScriptedPeer::next_challenge(LocalTime now, Stamp stamp) {
  if (challenges_.empty()) return transmit(now, stamp);
  Sealed first = std::move(challenges_.front());
  challenges_.pop_front();
  return first;
}

std::optional<ScriptedPeer::Sealed> ScriptedPeer::transmit(LocalTime now, Stamp stamp) {
  const std::optional<Datagram> frame = node_.transmit(now, stamp);
  if (!frame) return std::nullopt;
  return Sealed{frame->to, frame->host, {frame->bytes.begin(), frame->bytes.end()}};
}

}  // namespace tidal
