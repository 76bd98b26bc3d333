#include "core/link/link_layer.hpp"

#include <algorithm>
#include <utility>

#include "core/wire/find_link.hpp"

namespace tidal {
namespace {

constexpr std::size_t packer_room_bytes = std::size_t{64} << 10U;

Instance peer_of(const LinkLayer::PeerLink& link) { return link.peer.instance(); }

}  // namespace

LinkCounts& LinkCounts::operator+=(const LinkCounts& more) {
  datagrams_sent += more.datagrams_sent;
  bytes_sent += more.bytes_sent;
  malformed += more.malformed;
  forged += more.forged;
  repeated += more.repeated;
  return *this;
}

Traffic LinkCounts::added_to(Traffic traffic) const {
  traffic.sent = datagrams_sent;
  traffic.malformed += malformed;
  traffic.forged += forged;
  traffic.stale += repeated;
  return traffic;
}

LinkLayer::LinkLayer(std::size_t most_nodes, NetworkIndex networks)
    : networks_(networks),
      nodes_(most_nodes),
      links_(most_nodes + 1),
      sent_(most_nodes + 1),
      incarnations_(most_nodes + 1),
      packer_(packer_room_bytes) {
  for (auto& links : std::span{links_}.first(most_nodes)) links.reserve(2 * limits::links);
}

std::size_t LinkLayer::place_of(NodeId node) const {
  return static_cast<std::size_t>(std::find(nodes_.begin(), nodes_.end(), node) - nodes_.begin());
}

void LinkLayer::relink(NodeId node, std::span<const Peer> peers, PeerKeys keys) {
  if (place_of(node) == nodes_.size()) {
    const auto unused = std::find(nodes_.begin(), nodes_.end(), std::nullopt);
    ensure(unused != nodes_.end(), "an address has more nodes than were planned for");
    *unused = node;
  }
  std::vector<PeerLink>& links = links_[place_of(node)];
  for (PeerLink& link : links) link.is_listed = false;
  const std::size_t known = links.size();
  for (const Peer& peer : peers) {
    PeerLink* link = find_link(std::span{links}.first(known), peer.instance());
    if (link == nullptr) link = &links.emplace_back();
    link->peer = keys == PeerKeys::for_frames ? with_envelope_keys(peer) : peer;
    link->is_listed = true;
  }
  std::erase_if(links, [](const PeerLink& link) { return !link.is_listed; });
  std::ranges::sort(links, {}, peer_of);
}

void LinkLayer::remove(NodeId node) {
  const std::size_t place = place_of(node);
  if (place < nodes_.size()) nodes_[place].reset();
  links_[place].clear();
  incarnations_[place] = {};
}

std::span<const LinkLayer::PeerLink> LinkLayer::links_of(NodeId node) const {
  return links_[place_of(node)];
}

const LinkLayer::PeerLink* LinkLayer::link_between(NodeId node, Instance peer) const {
  return find_link(links_of(node), peer);
}

bool LinkLayer::put(NodeId from, const Datagram& frame, LocalTime sealed,
                    ImpairmentNumbers impairments) {
  const PeerLink* link = link_between(from, {frame.to, frame.host});
  if (link == nullptr || frame.bytes.empty() || frame.bytes.size() > longest_packed_frame_bytes) {
    return false;
  }
  if (Header header; Decoder{frame.bytes}.get(header))
    incarnations_[place_of(from)] = header.incarnation;
  const auto send_to = [&](Address address, NetworkIndex network, bool is_repeat) {
    packer_.put(from, link->peer, {address, network, is_repeat, impairments.at(network)}, frame,
                sealed, silent_networks_of(*link, sealed));
  };
  send_to(frame.address, 0, false);
  if (networks_ > 1 && link->peer.second_ip != 0) {
    send_to({link->peer.second_ip, frame.address.port}, 1, false);
  } else if (frame.twice) {
    send_to(frame.address, 0, true);
  }
  return true;
}

std::optional<Envelope> LinkLayer::next_envelope(LocalTime now) {
  const std::optional<Envelope> envelope = packer_.next_envelope(now);
  if (envelope) sent_[place_of(envelope->from)] += {1, envelope->bytes.size()};
  return envelope;
}

LinkCounts LinkLayer::take_counts(NodeId node) {
  LinkCounts counts = std::exchange(sent_[place_of(node)], {});
  return counts += std::exchange(junk_, {});
}

[[gnu::flatten]] std::optional<UnpackedFrame> LinkLayer::admit(const PackedFrame& packed,
                                                               NetworkIndex network,
                                                               LocalTime arrived) {
  Header header;
  if (!Decoder{packed.bytes}.get(header)) {
    ++junk_.malformed;
    return std::nullopt;
  }
  const std::size_t place = place_of(header.to);
  PeerLink* link = find_link(std::span{links_[place]}, {header.from, header.host});
  if (link == nullptr || !packed.is_packed_by(link->peer)) {
    ++junk_.forged;
    return std::nullopt;
  }
  const Novelty novelty = link->filter.admit(header, incarnations_[place], network, arrived);
  if (novelty == Novelty::repeated) ++junk_.repeated;
  if (novelty != Novelty::first_copy) return std::nullopt;
  return UnpackedFrame{
      header.from, header.to, packed.bytes, packed.waited,
      static_cast<std::uint8_t>(packed.silent_networks | silent_networks_of(*link, arrived))};
}

std::uint8_t LinkLayer::silent_networks_of(const PeerLink& link, LocalTime now) const {
  if (networks_ == 1 || link.peer.second_ip == 0) return 0;
  return static_cast<std::uint8_t>((link.filter.is_silent(0, now) ? 1 : 0) +
                                   (link.filter.is_silent(1, now) ? 2 : 0));
}

}  // namespace tidal
