// One node's end of all its links: seals what it sends, and lets in only what is authentic, meant
// for this life of this node, and not seen before.
//
// Every header echoes the receiver's incarnation and the last sequence number heard from it. A
// frame that echoes my incarnation was made after I started. Within a sender's life, a window of
// sequence numbers stops repeats. I switch to another life of the sender only on a frame that
// echoes something I sent after my last switch, which an earlier life cannot have heard. None of
// this needs a clock or a disk. The same echo gives each frame a round trip, so time rides on all
// of them.
//
// A header also says where its sender listens. Frames go there from the switch to that life on, so
// a machine can be replaced by one with another address, and nobody else need be told.
//
// A seat that may move has a link for each host, but only its holder's is used. Another instance is
// a candidate, whose frames show that it is there and are not delivered. Every header says who
// holds the seats of the sender's unit, so the news of a move spreads with the frames that are sent
// anyway. A spare is believed about that only where it is known to hold a seat, or if another spare
// says the same.
//
// A header has the same layout in every format, and says which formats its sender speaks. A link
// uses the newest that both ends do, as the frame being echoed tells it. So a peer that is upgraded
// or rolled back is understood from the greeting that its new life needs anyway.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/base/hash.hpp"
#include "core/base/time.hpp"
#include "core/wire/frames.hpp"
#include "core/wire/keys.hpp"

namespace tidal {

enum class ClockState : std::uint8_t {
  cold,            // still looking for array time, and may step at any moment
  unsynchronized,  // has had array time, but cannot vouch for it now
  synchronized,
  last = synchronized,
};

// The sender's clock as the frame leaves.
struct Stamp {
  ArrayTime time;
  ClockState state = ClockState::cold;
};

inline constexpr std::uint8_t frame_mark = 'T';

// A datagram is a Header, a Message, and a Tag over both.
struct Header {
  std::uint8_t mark = frame_mark;
  Format format = newest_format;  // of the message
  Formats formats;                // that the sender speaks
  Hash schedule{};
  NodeId from;
  NodeId to;
  Address address;  // the sender's; none from a gateway, which only ever answers
  Incarnation incarnation{};
  std::uint64_t sequence = 0;
  Incarnation echoed_incarnation{};
  std::uint64_t echoed_sequence = 0;
  Duration held{};  // from the arrival of the echoed frame until this one left
  Stamp stamp;
  HostId host = no_host;  // the sender's
  Assignment assignment;  // blank from a gateway or a monitor
};

inline constexpr std::size_t envelope_bytes = max_encoded_bytes<Header>() + sizeof(Tag);
inline constexpr std::size_t max_frame_bytes = envelope_bytes + max_encoded_bytes<Message>();

struct Delivery {
  NodeId from;
  Incarnation incarnation{};
  Stamp stamp;
  std::optional<Duration> round_trip;  // less `held`; negative if either clock has jumped
  Duration held{};
  bool overtaken = false;  // a later frame of the sender's has been delivered already
  Formats formats;         // that the sender speaks
  Message message;         // TimeOnly, if it was in a format that this node does not speak
};

// Valid until the endpoint is next used.
struct Datagram {
  NodeId to;
  Address address;
  Bytes bytes;
  HostId host = no_host;  // of `to`
};

struct Traffic {
  std::uint64_t sent = 0;
  std::uint64_t sent_for_time = 0;
  std::uint64_t delivered = 0;
  std::uint64_t malformed = 0;
  std::uint64_t forged = 0;          // a wrong tag, or from nobody that this node talks to
  std::uint64_t other_schedule = 0;  // authentic, but the sender was planned differently
  std::uint64_t stale = 0;  // replayed, duplicated, from or for another life, or from a candidate
};

class Endpoint {
 public:
  Endpoint(NodeId self, Incarnation incarnation, Hash schedule, std::span<const Peer> peers,
           Address address = {}, Formats formats = {});

  // The frame in `bytes`, or null if it was dropped. Valid until the next call.
  const Delivery* open(Bytes bytes, LocalTime arrived);

  // Call at the last moment before sending: the delay until then counts as time on the wire.
  // Within a unit, pass its format. The frame is then in no older one, whatever the peer speaks.
  Datagram seal(NodeId to, const Message& message, LocalTime now, Stamp stamp = {},
                std::optional<Format> unit_format = std::nullopt);

  // The greetings that `open` has made due. Send them all after each batch of datagrams.
  std::optional<Datagram> next_challenge(LocalTime now, Stamp stamp = {});

  // For a command that a third node will carry between this one and `peer`.
  Tag sign(NodeId peer, const Command& command);
  bool is_signed_by(NodeId peer, const Command& command, const Tag& signature);

  // For new keys or a new plan. A link that stays keeps all that it has heard.
  void relink(std::span<const Peer> peers);

  // Of this node's unit or, at a gateway or a monitor, of any. One that is no newer is not adopted,
  // nor is one that names a host to which there is no link.
  [[nodiscard]] const Assignment& assignment(TurbineId unit) const;
  void adopt(TurbineId unit, const Assignment& assignment);
  [[nodiscard]] bool has_links_for(TurbineId unit, const UnitHosts& hosts) const;

  // When the last fresh frame came from this instance, be it a holder or a candidate.
  [[nodiscard]] std::optional<LocalTime> last_heard(Instance peer) const;
  [[nodiscard]] bool speaks(Instance peer, Format format) const;    // as that frame said
  [[nodiscard]] LawFingerprints laws_of(Instance candidate) const;  // none until it has said

  // Begins a new life, to which no earlier frame is addressed.
  void reincarnate(Incarnation incarnation) { incarnation_ = incarnation; }

  void add_regions(Regions& regions) {
    add_region(regions, self_, schedule_);
    add_region(regions, links_.front(), links_.back());
    add_region(regions, assignments_.front(), assignments_.back());
  }

  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] Formats formats() const { return formats_; }
  [[nodiscard]] const Traffic& traffic() const { return traffic_; }

 private:
  // A frame to be echoed.
  struct Heard {
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
    LocalTime arrived;
    Address address;  // to answer to
    Formats formats{0};
  };

  struct Link {
    Peer peer;
    std::uint64_t sent = 0;
    std::array<LocalTime, 16> sent_at{};  // by sequence number, for round trips
    Heard newest;
    std::uint64_t seen = 0;  // bit n: the frame n before the newest has been delivered
    std::uint64_t sent_before_switch = 0;
    std::optional<LocalTime> greeted_at;
    LawFingerprints laws;    // of a candidate
    Assignment told;         // likewise
    bool is_listed = false;  // during `relink`
  };

  struct DueGreeting {
    Instance to;
    Heard heard;
  };

  void fall_back_on_plan();
  [[nodiscard]] std::size_t index_of(TurbineId unit) const;
  [[nodiscard]] bool is_seat_of_interest(NodeId peer) const;
  [[nodiscard]] bool is_candidate(const Peer& peer) const;
  [[nodiscard]] bool is_believed(const Link& link) const;
  void compare_assignments(Link& link, const Assignment& theirs, bool is_challenge);
  Link& link_to(NodeId peer);
  Link& link_to(Instance peer);
  Link* authentic_link(const Header& header, Bytes signed_bytes, Bytes tag_bytes);
  bool is_fresh(Link& link, const Header& header, bool is_challenge, LocalTime arrived);
  static bool is_unseen(Link& link, const Heard& heard);
  void greet(Link& link, const Heard& heard);
  Datagram seal(Link& link, const Heard& echoed, const Message& message, LocalTime now, Stamp stamp,
                std::optional<Format> unit_format = std::nullopt);
  bool read_message(const Header& header, Decoder& decoder);

  NodeId self_;
  Address address_;
  Formats formats_;
  Incarnation incarnation_;
  Hash schedule_;
  std::vector<Link> links_;              // sorted by peer and host
  std::vector<Assignment> assignments_;  // see `index_of`
  std::vector<DueGreeting> greetings_;
  Traffic traffic_;
  Delivery delivery_;
  std::array<std::byte, max_frame_bytes> buffer_{};
};

}  // namespace tidal
