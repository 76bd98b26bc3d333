#include "wire/endpoint.hpp"

#include <algorithm>

namespace tidal {
namespace {

constexpr std::uint16_t format = newest_format << 8U | 'T';

// Replayed frames of past lives draw greetings too, and a flood of them must not be passed on.
constexpr Duration greeting_spacing = 2ms;

// A seat that is heard from is not given to a second machine that claims it.
constexpr Duration silence_before_move = 500ms;

// A proposal is the longest message. It takes only the requests that fit, and some always do.
static_assert(max_frame_bytes - (limits::requests_per_cycle - 2) * max_encoded_bytes<Request>() <=
              limits::datagram_bytes);

// Too short to be a frame, so a command's signature can never pass for a frame's tag.
static_assert(max_encoded_bytes<Command>() < max_encoded_bytes<Header>());

bool is_plausible(const Header& header) {
  return header.format == format && is_within_horizon(header.held) &&
         is_within_horizon(header.stamp.time.time_since_epoch());
}

}  // namespace

Endpoint::Endpoint(NodeId self, Incarnation incarnation, Hash schedule, std::span<const Peer> peers,
                   Address address)
    : self_(self), address_(address), incarnation_(incarnation), schedule_(schedule) {
  links_.reserve(peers.size());
  for (const Peer& peer : peers)
    links_.push_back({.peer = peer, .newest = {.address = peer.address}});
  std::sort(links_.begin(), links_.end(),
            [](const Link& a, const Link& b) { return a.peer.id < b.peer.id; });
  greetings_.reserve(links_.size());
}

[[gnu::flatten]] const Delivery* Endpoint::open(Bytes bytes, LocalTime arrived) {
  const Bytes signed_bytes = bytes.first(bytes.size() - std::min(bytes.size(), sizeof(Tag)));
  Decoder decoder{signed_bytes};
  Header header;
  if (!decoder.get(header) || !is_plausible(header)) {
    ++traffic_.malformed;
    return nullptr;
  }
  Link* link = authentic_link(header, signed_bytes, bytes.last(sizeof(Tag)));
  if (link == nullptr) {
    ++traffic_.forged;
    return nullptr;
  }
  if (header.schedule != schedule_) {
    ++traffic_.other_schedule;
    return nullptr;
  }
  if (!decoder.get(delivery_.message) || !decoder.rest().empty()) {
    ++traffic_.malformed;
    return nullptr;
  }
  if (!is_fresh(*link, header, std::holds_alternative<Greeting>(delivery_.message), arrived)) {
    ++traffic_.stale;
    return nullptr;
  }

  ++traffic_.delivered;
  delivery_.from = header.from;
  delivery_.incarnation = header.incarnation;
  delivery_.stamp = header.stamp;
  delivery_.held = header.held;
  delivery_.overtaken = header.sequence < link->newest.sequence;
  delivery_.round_trip.reset();
  if (link->sent - header.echoed_sequence < link->sent_at.size()) {
    const LocalTime sent = link->sent_at[header.echoed_sequence % link->sent_at.size()];
    delivery_.round_trip = arrived - sent - header.held;
  }
  return &delivery_;
}

Datagram Endpoint::seal(NodeId to, const Message& message, LocalTime now, Stamp stamp) {
  Link& link = link_to(to);
  return seal(link, link.newest, message, now, stamp);
}

std::optional<Datagram> Endpoint::next_greeting(LocalTime now, Stamp stamp) {
  if (greetings_.empty()) return std::nullopt;
  static constexpr Message greeting = Greeting{};
  const DueGreeting due = greetings_.back();
  greetings_.pop_back();
  return seal(link_to(due.to), due.heard, greeting, now, stamp);
}

Tag Endpoint::sign(NodeId peer, const Command& command) {
  return authenticate(link_to(peer).peer.key, Encoded{command}.bytes());
}

bool Endpoint::is_signed_by(NodeId peer, const Command& command, const Tag& signature) {
  return link_to(peer).peer.has_sealed(Encoded{command}.bytes(), signature);
}

void Endpoint::rekey(const LinkKeys& keys) {
  Peer& peer = link_to(keys.peer).peer;
  peer.key = keys.key;
  peer.spare_key = keys.spare_key;
}

Endpoint::Link& Endpoint::link_to(NodeId peer) {
  Link* link = find(peer);
  if (link == nullptr) broken_invariant("a frame for a node that is no peer");
  return *link;
}

Endpoint::Link* Endpoint::find(NodeId peer) {
  const auto found = std::partition_point(links_.begin(), links_.end(),
                                          [&](const Link& link) { return link.peer.id < peer; });
  return found != links_.end() && found->peer.id == peer ? &*found : nullptr;
}

Endpoint::Link* Endpoint::authentic_link(const Header& header, Bytes signed_bytes,
                                         Bytes tag_bytes) {
  Link* link = header.to == self_ ? find(header.from) : nullptr;
  Tag tag;
  std::memcpy(tag.data(), tag_bytes.data(), tag.size());
  return link != nullptr && link->peer.has_sealed(signed_bytes, tag) ? link : nullptr;
}

bool Endpoint::is_fresh(Link& link, const Header& header, bool is_greeting, LocalTime arrived) {
  const Heard heard{header.incarnation, header.sequence, arrived,
                    header.address == Address{} ? link.peer.address : header.address};
  const bool is_taken = link.newest.incarnation != Incarnation{} &&
                        abs(arrived - link.newest.arrived) < silence_before_move;
  if (is_taken && heard.address != link.newest.address) return false;

  const bool for_this_life = header.echoed_incarnation == incarnation_;
  if (for_this_life && header.incarnation == link.newest.incarnation) return is_unseen(link, heard);

  const bool switching = for_this_life && header.echoed_sequence > link.sent_before_switch;
  if (switching) {
    link.newest = heard;
    link.seen = ~std::uint64_t{0};
    link.sent_before_switch = link.sent;
  }
  // A stranger needs a greeting to prove itself with. One who greeted first needs ours in return.
  if (switching == is_greeting) greet(link, heard);
  return switching;
}

bool Endpoint::is_unseen(Link& link, const Heard& heard) {
  constexpr std::uint64_t window = 64;
  if (heard.sequence > link.newest.sequence) {
    const std::uint64_t ahead = heard.sequence - link.newest.sequence;
    link.seen = (ahead < window ? link.seen << ahead : 0) | 1U;
    link.newest = heard;
    return true;
  }
  const std::uint64_t behind = link.newest.sequence - heard.sequence;
  if (behind >= window || (link.seen >> behind & 1U) != 0) return false;
  link.seen |= std::uint64_t{1} << behind;
  return true;
}

void Endpoint::greet(Link& link, const Heard& heard) {
  const bool too_soon = link.greeted_at && abs(heard.arrived - *link.greeted_at) < greeting_spacing;
  if (too_soon || greetings_.size() == links_.size()) return;
  link.greeted_at = heard.arrived;
  greetings_.push_back({link.peer.id, heard});
}

[[gnu::flatten]] Datagram Endpoint::seal(Link& link, const Heard& echoed, const Message& message,
                                         LocalTime now, Stamp stamp) {
  link.sent_at[++link.sent % link.sent_at.size()] = now;
  ++traffic_.sent;
  if (std::holds_alternative<TimeOnly>(message)) ++traffic_.sent_for_time;

  Encoder encoder{buffer_};
  encoder.put(Header{.format = format,
                     .schedule = schedule_,
                     .from = self_,
                     .to = link.peer.id,
                     .address = address_,
                     .incarnation = incarnation_,
                     .sequence = link.sent,
                     .echoed_incarnation = echoed.incarnation,
                     .echoed_sequence = echoed.sequence,
                     .held = now - echoed.arrived,
                     .stamp = stamp});
  encoder.put(message);
  encoder.put(authenticate(link.peer.key, encoder.bytes()));
  return {link.peer.id, echoed.address, encoder.bytes()};
}

}  // namespace tidal
