// All that happens between the sockets of one address and the nodes behind it: the replicas of a
// lane, the turbines of a station, a gateway, or a spare's monitor. It packs what they send, with a
// copy for each network. Of what arrives, it passes on only the first copy of each authentic frame.
//
// Its times are those of the machine, and need not be any node's. It allocates only when it is
// constructed, or when a node has more links than a replica can have.
#pragma once

#include <span>
#include <vector>

#include "core/link/copy_filter.hpp"
#include "core/link/packer.hpp"
#include "core/wire/datagram.hpp"

namespace tidal {

// A frame for one of the nodes at this address.
struct UnpackedFrame {
  NodeId from;
  NodeId to;
  Bytes bytes;
  // At its sender. A clock reading counts the frame as having arrived this much earlier. A deadline
  // must not.
  Duration waited{};
  std::uint8_t silent_networks = 0;  // bit n: network n has failed this link, in either direction
};

// What a node cannot count for itself: the datagrams, and what was dropped before it saw it.
struct LinkCounts {
  std::uint64_t datagrams_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t malformed = 0;
  std::uint64_t forged = 0;    // a wrong tag, or no such link
  std::uint64_t repeated = 0;  // on one network: replayed, duplicated or sent twice

  LinkCounts& operator+=(const LinkCounts& more);

  // The node's own counts, completed with these.
  [[nodiscard]] Traffic added_to(Traffic traffic) const;
};

// A communication controller is given peers that have been through `with_envelope_keys`.
enum class PeerKeys : std::uint8_t { for_frames, for_envelopes };

class LinkLayer {
 public:
  struct PeerLink {
    Peer peer;
    CopyFilter filter;
    bool is_listed = false;  // during `relink`
  };

  // See Destination::impairment.
  using ImpairmentNumbers = std::array<std::uint16_t, most_networks>;

  LinkLayer(std::size_t most_nodes, NetworkIndex networks);

  // Adds a node, or gives it new links.
  void relink(NodeId node, std::span<const Peer> peers, PeerKeys keys = PeerKeys::for_frames);
  void remove(NodeId node);

  // Whether `put` may be called. If not, take all the envelopes first.
  [[nodiscard]] bool has_room() const { return packer_.has_room(); }
  void limit_envelopes(std::size_t bytes) { packer_.limit_envelopes(bytes); }
  // Returns false, and drops the frame, if `from` has no such link or no envelope could hold it.
  bool put(NodeId from, const Datagram& frame, LocalTime sealed,
           ImpairmentNumbers impairments = {});
  std::optional<Envelope> next_envelope(LocalTime now);
  // How long until a frame that is waiting for others must leave, if there is one.
  [[nodiscard]] std::optional<Duration> next_envelope_in(LocalTime now) const {
    if (packer_.next_due() == LocalTime::max()) return std::nullopt;
    return std::max(packer_.next_due(), now) - now;
  }

  // Calls `take` with each UnpackedFrame of the datagram.
  void unpack(Bytes datagram, NetworkIndex network, LocalTime arrived, const auto& take) {
    EnvelopeReader reader{datagram};
    while (const std::optional<PackedFrame> packed = reader.next()) {
      if (const auto frame = admit(*packed, network, arrived)) take(*frame);
    }
    if (reader.is_malformed()) ++junk_.malformed;
  }

  // Sorted by peer. Empty if the node is not here.
  [[nodiscard]] std::span<const PeerLink> links_of(NodeId node) const;
  [[nodiscard]] const PeerLink* link_between(NodeId node, Instance peer) const;

  // The counts since the last call. A datagram counts for the sender of its first frame, and junk
  // for whichever node asks first.
  LinkCounts take_counts(NodeId node);

 private:
  [[nodiscard]] std::size_t place_of(NodeId node) const;
  [[nodiscard]] std::uint8_t silent_networks_of(const PeerLink& link, LocalTime now) const;
  std::optional<UnpackedFrame> admit(const PackedFrame& packed, NetworkIndex network,
                                     LocalTime arrived);

  NetworkIndex networks_;
  std::vector<std::optional<NodeId>> nodes_;
  std::vector<std::vector<PeerLink>> links_;  // of each of `nodes_`, and an empty list after them
  std::vector<LinkCounts> sent_;              // likewise
  std::vector<Incarnation> incarnations_;     // likewise, by the last frame that each has sent
  Packer packer_;
  LinkCounts junk_;
};

}  // namespace tidal
