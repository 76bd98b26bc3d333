// One node's end of all its links. It authenticates what the node sends, and delivers only frames
// that are authentic and fresh. It needs neither a clock nor a disk for that, and it never looks
// into a frame's payload.
//
// Freshness. Each run of a node draws a random incarnation, which serves as a nonce. Every header
// echoes the receiver's incarnation and the last sequence number received from it. So:
//
//   - A frame that echoes this node's incarnation was made after this node started.
//   - Within one incarnation of the sender, a sliding window of sequence numbers rejects replays,
//     as in IPsec (RFC 4303).
//   - A link switches to another incarnation of the sender only on a frame that echoes something
//     sent since the last switch. An earlier incarnation cannot have received that.
//   - Any other authentic frame is answered with a challenge: a frame without a payload, which
//     gives the sender something recent to echo. Challenges are rate-limited.
//
// Networks. A frame may come once over each of two networks, and the window discards the later
// copy, as in PRP (IEC 62439-3). It notes which network brought each, so that a dead network is
// noticed while the other still serves.
//
// Time. The same echo measures a round trip, so every frame is also a clock reading
// (core/clock/remote_clock.hpp).
//
// Addresses. A header carries the address at which its sender listens, and a link adopts that
// address when it switches incarnation. A machine can thus be replaced by one with another address
// without reconfiguring its peers.
//
// Formats. The header says which formats its sender supports. An upgrade or rollback of a peer
// therefore needs no negotiation beyond the challenge of its restart.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/base/hash.hpp"
#include "core/base/time.hpp"
#include "core/base/working_set.hpp"
#include "core/wire/header.hpp"
#include "core/wire/replay_window.hpp"
#include "core/wire/row.hpp"

namespace tidal {

// Links are numbered in the order of their peers' instances. `relink` numbers them anew.
using LinkIndex = std::uint32_t;

class Endpoint {
 public:
  struct Opened {
    Bytes payload;  // a part of the bytes that were given to `open`
    LinkIndex link = 0;
    Delivery delivery;  // its message is a Challenge, or else TimeOnly
  };

  Endpoint(NodeId self, Incarnation incarnation, Hash schedule, std::span<const Peer> peers,
           Address address = {}, Formats formats = {}, NetworkIndex networks = 1);

  // Checks a frame. Returns null if it is dropped. The result is valid until the next call.
  const Opened* open(Bytes bytes, LocalTime arrived, NetworkIndex network = 0);
  [[nodiscard]] const Opened& opened() const { return opened_; }

  // Makes a frame. Call it just before sending, because any delay counts as time on the wire.
  Datagram seal(LinkIndex to, Bytes payload, LocalTime now, Stamp stamp = {}, bool twice = false);

  // The challenges that `open` has queued. Send them all after each batch of datagrams.
  std::optional<Datagram> next_challenge(LocalTime now, Stamp stamp = {});

  // A secret that only the two ends of a link can derive from `nonce`: by the key with which this
  // end sends, and by the other key that it accepts during a rotation.
  [[nodiscard]] std::array<Tag, 2> secrets(Instance node, Hash nonce) const;

  // Applies new keys or a new plan. A link that remains keeps its state.
  void relink(std::span<const Peer> peers);

  [[nodiscard]] std::optional<LinkIndex> link_to(Instance node) const;
  [[nodiscard]] const Peer& peer(LinkIndex link) const { return links_[link].peer; }
  // According to the peer's newest frame. Until one has arrived, it speaks no format.
  [[nodiscard]] Formats formats_of(LinkIndex link) const { return links_[link].newest.formats; }
  [[nodiscard]] bool speaks(Instance node, Format format) const;
  // When that frame arrived.
  [[nodiscard]] std::optional<LocalTime> last_heard(Instance node) const;
  // The last sequence number used on the link, or zero if there is no link.
  [[nodiscard]] std::uint64_t sent_to(Instance node) const;

  void add_to(WorkingSet& pages) const {
    pages.add(links_.data(), links_.size());
    pages.add(send_times_.data(), send_times_.size());
  }
  void add_regions(Regions& regions) {
    add_region(regions, self_, times_per_link_);
    add_region(regions, links_.front(), links_.back());
    add_region(regions, send_times_.front(), send_times_.back());
  }

  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] Formats formats() const { return formats_; }
  [[nodiscard]] const Traffic& traffic() const { return traffic_; }
  // For the counts that only the reader and the writer of payloads can keep.
  [[nodiscard]] Traffic& traffic() { return traffic_; }

 private:
  // What a reply needs in order to echo a frame.
  struct ReceivedFrame {
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
    LocalTime arrived;
    Address address;  // where to send the reply
    Formats formats{0};
  };

  struct Link {
    Peer peer;
    std::uint64_t sent = 0;  // the last sequence number used
    ReceivedFrame newest;
    ReplayWindow window;                   // which ends at `newest`
    std::uint64_t sent_before_switch = 0;  // `sent` when the link last switched incarnation
    std::uint64_t last_stale = 0;          // as the frames of a handshake are; they were not lost
    RefusedFrames refused;
    std::optional<LocalTime> challenged_at;
    std::uint32_t first_time = 0;  // where its part of `send_times_` begins
    bool is_listed = false;        // during `relink`
  };

  struct PendingChallenge {
    LinkIndex to = 0;
    ReceivedFrame received;
  };

  Link& add_link(const Peer& peer);
  [[nodiscard]] LinkIndex index_of(const Link& link) const;
  LocalTime& send_time(const Link& link, std::uint64_t sequence);
  Link* authentic_link(const Header& header, Bytes signed_bytes, Bytes tag_bytes);
  Novelty admit(Link& link, const Header& header, LocalTime arrived, NetworkIndex network);
  [[nodiscard]] std::uint32_t second_ip_of(const Link& link) const {
    return networks_ > 1 ? link.peer.second_ip : 0;
  }
  [[nodiscard]] SilentNetworks silent_networks_of(const Link& link, LocalTime now) const;
  void queue_challenge(Link& link, const ReceivedFrame& received);
  void describe(const Link& link, const Header& header, LocalTime arrived);
  // Without a payload, the frame is a challenge.
  Datagram seal(Link& link, const ReceivedFrame& echoed, std::optional<Bytes> payload,
                LocalTime now, Stamp stamp, bool twice);

  // From here to `times_per_link_` is one region of the checksum.
  NodeId self_;
  Address address_;
  Formats formats_;
  NetworkIndex networks_;
  Incarnation incarnation_;
  Hash schedule_;
  std::uint32_t times_per_link_;       // a power of two
  std::vector<Link> links_;            // sorted by peer and host
  std::vector<LocalTime> send_times_;  // each link's latest, by sequence number, for round trips
  std::vector<std::uint32_t> unused_times_;  // the `first_time` of links that are gone
  std::vector<PendingChallenge> challenges_;
  Traffic traffic_;
  std::array<std::byte, limits::frame_bytes> buffer_{};
  Opened opened_;
};

}  // namespace tidal
