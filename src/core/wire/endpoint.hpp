// One node's end of all its links. It authenticates what the node sends, and delivers only frames
// that are authentic and fresh. It needs neither a clock nor a disk for that.
//
// Freshness. Each run of a node draws a random incarnation, which serves as a nonce. Every header
// echoes the receiver's incarnation and the last sequence number received from it. So:
//
//   - A frame that echoes this node's incarnation was made after this node started.
//   - Within one incarnation of the sender, a sliding window of sequence numbers rejects replays,
//     as in IPsec (RFC 4303).
//   - A link switches to another incarnation of the sender only on a frame that echoes something
//     sent since the last switch. An earlier incarnation cannot have received that.
//   - Any other authentic frame is answered with a Challenge, which gives the sender something
//     recent to echo.
//
// Time. The same echo measures a round trip, so every frame is also a clock reading
// (core/clock/remote_clock.hpp).
//
// Addresses. A header carries the address at which its sender listens, and a link adopts that
// address when it switches incarnation. A machine can thus be replaced by one with another address
// without reconfiguring its peers.
//
// Moving replicas. There is a link to each host on which a replica may run, but only the link to
// the assigned instance is used. Any other instance is a candidate: its frames show that it is
// alive, but only a learner's are delivered. Every header carries the Assignment of the sender's
// unit, so the news of a move spreads with ordinary traffic. A gateway's header carries that of the
// receiver's unit, in case the unit has lost it.
//
// Formats. The header has the same layout in every format, and says which formats its sender
// supports. A link uses the newest format that both ends support, according to the frame being
// echoed. An upgrade or rollback of a peer needs no negotiation beyond the Challenge of its
// restart.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/base/hash.hpp"
#include "core/base/time.hpp"
#include "core/base/working_set.hpp"
#include "core/wire/row.hpp"

namespace tidal {

inline constexpr std::uint8_t frame_mark = 'T';

// A datagram is a Header, a Message, and a Tag over both.
struct Header {
  std::uint8_t mark = frame_mark;
  Format format = newest_format;  // of the message
  Formats formats;                // that the sender speaks
  Hash schedule{};                // Schedule::timing_fingerprint
  NodeId from;
  NodeId to;
  Address address;  // the sender's; none from a gateway, which only ever answers
  Incarnation incarnation{};
  std::uint64_t sequence = 0;
  Incarnation echoed_incarnation{};
  std::uint64_t echoed_sequence = 0;
  Duration held{};  // the hold time: from the echoed frame's arrival until this frame left
  Stamp stamp;
  HostId host = no_host;  // the sender's
  Assignment assignment;  // blank from a monitor
};

inline constexpr std::size_t envelope_bytes = max_encoded_bytes<Header>() + sizeof(Tag);
inline constexpr std::size_t max_frame_bytes = envelope_bytes + max_encoded_bytes<Message>();

class Endpoint {
 public:
  Endpoint(NodeId self, Incarnation incarnation, Hash schedule, std::span<const Peer> peers,
           Address address = {}, Formats formats = {});

  // Checks and decodes a datagram. Returns null if it is dropped. The result is valid until the
  // next call.
  const Delivery* open(Bytes bytes, LocalTime arrived);

  // Encodes and authenticates a frame. Call it just before sending, because any delay counts as
  // time on the wire. Within a unit, pass the unit's format: the frame is then in no older one,
  // whatever the peer supports.
  Datagram seal(NodeId to, const Message& message, LocalTime now, Stamp stamp = {},
                std::optional<Format> unit_format = std::nullopt);

  Datagram seal_for_learner(const Message& message, LocalTime now, Stamp stamp,
                            std::optional<Format> unit_format = std::nullopt);

  // The challenges that `open` has queued. Send them all after each batch of datagrams.
  std::optional<Datagram> next_challenge(LocalTime now, Stamp stamp = {});

  // A secret that only the two ends of a link can derive from `nonce`: by the key with which this
  // end sends, and by the other key that it accepts during a rotation.
  [[nodiscard]] std::array<Tag, 2> secrets(Instance peer, Hash nonce) const;

  // Applies new keys or a new plan. A link that remains keeps its state.
  void relink(std::span<const Peer> peers);

  // The assignment of this node's unit or, at a gateway or a monitor, of any unit. `adopt` ignores
  // an assignment that is not newer, or that names a host to which there is no link.
  [[nodiscard]] const Assignment& assignment(TurbineId unit) const;
  void adopt(TurbineId unit, const Assignment& assignment);
  // The one candidate whose frames are delivered. One to which there is no link is ignored.
  void set_learner(std::optional<Instance> learner);
  [[nodiscard]] const std::optional<Instance>& learner() const { return learner_; }
  // While its unit decides, a member adopts no assignment that is newer than the unit's own. It
  // only notes the date of the newest such rival. See core/unit/reconfiguration.hpp.
  void defend_assignment(std::optional<Cycle> since) { defended_ = since; }
  [[nodiscard]] Cycle rival_assignment() const { return rival_; }
  [[nodiscard]] bool has_links_for(TurbineId unit, const UnitHosts& hosts) const;

  // When the last fresh frame arrived from this instance, whether it is assigned or a candidate.
  [[nodiscard]] std::optional<LocalTime> last_heard(Instance peer) const;
  [[nodiscard]] bool speaks(Instance peer, Format format) const;      // according to that frame
  [[nodiscard]] LawFingerprints laws_of(Instance candidate) const;    // from its last Heartbeat
  [[nodiscard]] Cycle saved_assignment_of(Instance candidate) const;  // likewise: its date
  // Whether `peer` is in the zone of `other`, or in this node's own.
  [[nodiscard]] bool shares_a_zone(Instance peer, Instance other) const;

  // Starts a new incarnation, which makes all earlier frames to this node stale.
  void reincarnate(Incarnation incarnation) { incarnation_ = incarnation; }

  void add_to(WorkingSet& pages) const {
    pages.add(links_.data(), links_.size());
    pages.add(assignments_.data());
  }
  void add_regions(Regions& regions) {
    add_region(regions, self_, schedule_);
    add_region(regions, links_.front(), links_.back());
    add_region(regions, assignments_.front(), assignments_.back());
  }

  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] Formats formats() const { return formats_; }
  [[nodiscard]] const Traffic& traffic() const { return traffic_; }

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
    std::uint64_t sent = 0;               // the last sequence number used
    std::array<LocalTime, 16> sent_at{};  // by sequence number, for round trips
    ReceivedFrame newest;
    std::uint64_t seen = 0;  // the replay window: bit n is set if frame `newest` - n has arrived
    std::uint64_t sent_before_switch = 0;  // `sent` when the link last switched incarnation
    std::uint64_t last_stale = 0;          // as the frames of a handshake are; they were not lost
    std::optional<LocalTime> challenged_at;
    LawFingerprints laws;           // of a candidate
    Cycle saved_assignment;         // likewise
    Assignment claimed_assignment;  // from the last header whose assignment differed
    bool is_listed = false;         // during `relink`
  };

  struct PendingChallenge {
    Instance to;
    ReceivedFrame received;
  };

  void assign_as_planned();
  [[nodiscard]] std::size_t assignment_index(TurbineId unit) const;
  [[nodiscard]] bool tracks_assignment_of(NodeId peer) const;
  [[nodiscard]] bool is_candidate(const Peer& peer) const;
  [[nodiscard]] bool trusts_assignment_from(const Link& link) const;
  [[nodiscard]] Assignment assignment_to_tell(NodeId peer) const;
  void compare_assignments(Link& link, const Assignment& theirs, bool is_challenge);
  Link& link_to(NodeId peer);
  Link& link_to(Instance peer);
  Link* authentic_link(const Header& header, Bytes signed_bytes, Bytes tag_bytes);
  bool is_fresh(Link& link, const Header& header, bool is_challenge, LocalTime arrived);
  static bool check_replay_window(Link& link, const ReceivedFrame& received);
  void queue_challenge(Link& link, const ReceivedFrame& received);
  Datagram seal(Link& link, const ReceivedFrame& echoed, const Message& message, LocalTime now,
                Stamp stamp, std::optional<Format> unit_format = std::nullopt);
  bool read_message(const Header& header, Decoder& decoder);

  NodeId self_;
  Address address_;
  Formats formats_;
  Incarnation incarnation_;
  std::optional<Instance> learner_;
  std::optional<Cycle> defended_;
  Cycle rival_;
  Hash schedule_;
  std::vector<Link> links_;              // sorted by peer and host
  std::vector<Assignment> assignments_;  // see `assignment_index`
  std::vector<PendingChallenge> challenges_;
  Traffic traffic_;
  Delivery delivery_;
  std::array<std::byte, max_frame_bytes> buffer_{};
};

}  // namespace tidal
