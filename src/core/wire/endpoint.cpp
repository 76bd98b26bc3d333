#include "core/wire/endpoint.hpp"

#include <algorithm>
#include <utility>

#include "core/wire/find_link.hpp"

namespace tidal {
namespace {

// Replayed frames of old incarnations cause challenges too, so challenges are rate-limited.
constexpr Duration challenge_spacing = 2ms;

// A link adopts a new address only after the old one has been silent this long, so that two
// machines that claim to be the same instance cannot keep taking the link from each other.
constexpr Duration silence_before_readdress = 500ms;

// What a secret is derived from. It can never pass for a frame, which begins with its mark.
struct SecretSource {
  std::uint8_t no_mark = 0;
  Hash nonce{};
};

bool is_plausible(const Header& header) {
  return header.mark == frame_mark && header.silent_networks < 1U << most_networks &&
         is_within_max_duration(header.held) &&
         is_within_max_duration(header.stamp.time.time_since_epoch());
}

// A group sends several frames in a cycle. A group of one keeps few times, because the checksum
// covers them in every wake.
std::uint32_t times_to_keep(std::span<const Peer> peers) {
  const bool is_group = std::ranges::any_of(peers, [](auto& peer) { return peer.group.size > 1; });
  return is_group ? 256 : 16;
}

}  // namespace

Endpoint::Endpoint(NodeId self, Incarnation incarnation, Hash schedule, std::span<const Peer> peers,
                   Address address, Formats formats, NetworkIndex networks)
    : self_(self),
      address_(address),
      formats_(formats),
      networks_(networks),
      incarnation_(incarnation),
      schedule_(schedule),
      times_per_link_(times_to_keep(peers)) {
  links_.reserve(std::max(peers.size(), 2 * limits::links));
  send_times_.reserve(links_.capacity() * times_per_link_);
  unused_times_.reserve(links_.capacity());
  relink(peers);
}

// For a controller or a station this does not allocate, because the constructor has reserved
// enough.
void Endpoint::relink(std::span<const Peer> peers) {
  LocalTime latest = LocalTime::min();
  for (Link& link : links_) {
    link.is_listed = false;
    if (link.newest.incarnation != Incarnation{}) latest = std::max(latest, link.newest.arrived);
  }
  // A mistake in the config must not cut a link whose peer is still saying where it listens.
  const auto tells_its_address = [&](const Link& link) {
    return link.peer.id.is_in_unit() && link.newest.incarnation != Incarnation{} &&
           latest - link.newest.arrived < silence_before_readdress;
  };
  const std::size_t old = links_.size();
  for (const Peer& peer : peers) {
    Link* link = find_link(std::span{links_}.first(old), peer.instance());
    if (link == nullptr) link = &add_link(peer);
    if (peer.address != link->peer.address && !tells_its_address(*link)) {
      link->newest.address = peer.address;
    }
    link->peer = peer;
    link->is_listed = true;
  }
  for (const Link& link : links_) {
    if (!link.is_listed) unused_times_.push_back(link.first_time);
  }
  std::erase_if(links_, [](const Link& link) { return !link.is_listed; });
  std::ranges::sort(links_, {}, [](const Link& link) { return link.peer.instance(); });
  challenges_.clear();
  challenges_.reserve(links_.capacity());
}

Endpoint::Link& Endpoint::add_link(const Peer& peer) {
  if (unused_times_.empty()) {
    unused_times_.push_back(static_cast<std::uint32_t>(send_times_.size()));
    send_times_.resize(send_times_.size() + times_per_link_);
  }
  // An earlier plan may have had this link too. The peer would take a sequence number
  // from that time for a replay.
  Link& link = links_.emplace_back(Link{.sent = traffic_.sent,
                                        .newest = {.address = peer.address},
                                        .sent_before_switch = traffic_.sent,
                                        .first_time = unused_times_.back()});
  unused_times_.pop_back();
  std::fill_n(&send_times_[link.first_time], times_per_link_, LocalTime{});
  return link;
}

LinkIndex Endpoint::index_of(const Link& link) const {
  return static_cast<LinkIndex>(&link - links_.data());
}

LocalTime& Endpoint::send_time(const Link& link, std::uint64_t sequence) {
  return send_times_[link.first_time + (sequence & (times_per_link_ - 1))];
}

std::optional<LinkIndex> Endpoint::link_to(Instance node) const {
  const Link* link = find_link(std::span{links_}, node);
  return link != nullptr ? std::optional{index_of(*link)} : std::nullopt;
}

std::uint64_t Endpoint::sent_to(Instance node) const {
  const Link* link = find_link(std::span{links_}, node);
  return link != nullptr ? link->sent : 0;
}

std::optional<LocalTime> Endpoint::last_heard(Instance node) const {
  const Link* link = find_link(std::span{links_}, node);
  if (link == nullptr || link->newest.incarnation == Incarnation{}) return std::nullopt;
  return link->newest.arrived;
}

bool Endpoint::speaks(Instance node, Format format) const {
  const Link* link = find_link(std::span{links_}, node);
  return link != nullptr && link->newest.formats.speaks(format);
}

// ---- Receiving ----

[[gnu::flatten]] const Endpoint::Opened* Endpoint::open(Bytes bytes, LocalTime arrived,
                                                        NetworkIndex network) {
  const Bytes signed_bytes = bytes.first(bytes.size() - std::min(bytes.size(), sizeof(Tag)));
  Decoder decoder{signed_bytes};
  Header header;
  if (bytes.size() > limits::frame_bytes || !decoder.get(header) || !is_plausible(header) ||
      (header.is_challenge && !decoder.rest().empty())) {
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
  // A longer gap is an outage, which would have taken any copies too.
  const bool follows_gap = header.incarnation == link->newest.incarnation &&
                           header.sequence == link->newest.sequence + 2 &&
                           header.sequence != link->last_stale + 1;
  const Novelty novelty = admit(*link, header, arrived, network);
  if (novelty == Novelty::stale) ++traffic_.stale;
  if (novelty != Novelty::fresh) return nullptr;
  opened_.delivery.follows_gap = follows_gap;
  ++traffic_.delivered;
  opened_.payload = decoder.rest();
  opened_.link = index_of(*link);
  describe(*link, header, arrived);
  return &opened_;
}

void Endpoint::describe(const Link& link, const Header& header, LocalTime arrived) {
  Delivery& frame = opened_.delivery;
  frame.from = header.from;
  frame.host = header.host;
  frame.incarnation = header.incarnation;
  frame.sequence = header.sequence;
  frame.echoed_sequence = header.echoed_sequence;
  frame.formats = header.formats;
  frame.stamp = header.stamp;
  frame.held = header.held;
  frame.silent_networks = header.silent_networks | silent_networks_of(link, arrived);
  frame.overtaken = header.sequence < link.newest.sequence;
  frame.round_trip.reset();
  if (link.sent - header.echoed_sequence < times_per_link_) {
    frame.round_trip = arrived - send_time(link, header.echoed_sequence) - header.held;
  }
  const LocalTime oldest_known = send_time(link, link.sent + 1);
  frame.least_round_trip = frame.round_trip.value_or(arrived - oldest_known - header.held);
  if (header.is_challenge) {
    frame.message.emplace<Challenge>();
  } else {
    frame.message.emplace<TimeOnly>();
  }
}

Endpoint::Link* Endpoint::authentic_link(const Header& header, Bytes signed_bytes,
                                         Bytes tag_bytes) {
  Link* link =
      header.to == self_ ? find_link(std::span{links_}, {header.from, header.host}) : nullptr;
  Tag tag;
  std::memcpy(tag.data(), tag_bytes.data(), tag.size());
  return link != nullptr && link->peer.has_sealed(signed_bytes, tag) ? link : nullptr;
}

SilentNetworks Endpoint::silent_networks_of(const Link& link, LocalTime now) const {
  return second_ip_of(link) != 0 ? link.window.silent_networks(now) : 0;
}

Novelty Endpoint::admit(Link& link, const Header& header, LocalTime arrived, NetworkIndex network) {
  const ReceivedFrame received{header.incarnation, header.sequence, arrived,
                               header.address == Address{} ? link.peer.address : header.address,
                               header.formats};
  const bool is_active = link.newest.incarnation != Incarnation{} &&
                         abs(arrived - link.newest.arrived) < silence_before_readdress;
  if (is_active && received.address != link.newest.address) return Novelty::stale;

  const bool for_this_incarnation = header.echoed_incarnation == incarnation_;
  if (for_this_incarnation && header.incarnation == link.newest.incarnation) {
    const Novelty novelty =
        link.window.admit(header.sequence, link.newest.sequence, network, arrived);
    if (header.sequence > link.newest.sequence) link.newest = received;
    return novelty;
  }

  const bool switching = for_this_incarnation && header.echoed_sequence > link.sent_before_switch;
  if (switching) {
    link.newest = received;
    link.window.restart(network);
    link.sent_before_switch = link.sent;
  } else {
    if (!link.refused.note(header.incarnation, header.sequence)) return Novelty::stale;
    link.last_stale = header.sequence;
  }
  // A sender that has not proved itself fresh needs a challenge to echo. A sender that has just
  // done so with a challenge of its own needs one in return, to complete the handshake.
  if (switching == header.is_challenge) queue_challenge(link, received);
  return switching ? Novelty::fresh : Novelty::stale;
}

void Endpoint::queue_challenge(Link& link, const ReceivedFrame& received) {
  const bool too_soon =
      link.challenged_at && abs(received.arrived - *link.challenged_at) < challenge_spacing;
  if (too_soon || challenges_.size() == links_.size()) return;
  link.challenged_at = received.arrived;
  challenges_.push_back({index_of(link), received});
}

// ---- Sending ----

Datagram Endpoint::seal(LinkIndex to, Bytes payload, LocalTime now, Stamp stamp, bool twice) {
  return seal(links_[to], links_[to].newest, payload, now, stamp, twice);
}

[[gnu::flatten]] Datagram Endpoint::seal(Link& link, const ReceivedFrame& echoed,
                                         std::optional<Bytes> payload, LocalTime now, Stamp stamp,
                                         bool twice) {
  send_time(link, ++link.sent) = now;
  Encoder encoder{buffer_};
  encoder.put(Header{.is_challenge = !payload,
                     .formats = formats_,
                     .schedule = schedule_,
                     .from = self_,
                     .to = link.peer.id,
                     .address = address_,
                     .incarnation = incarnation_,
                     .sequence = link.sent,
                     .echoed_incarnation = echoed.incarnation,
                     .echoed_sequence = echoed.sequence,
                     .held = now - echoed.arrived,
                     .stamp = stamp,
                     .host = link.peer.own_host,
                     .silent_networks = silent_networks_of(link, now)});
  if (payload && !payload->empty()) encoder.put_raw(*payload);
  encoder.put(authenticate(link.peer.key, encoder.bytes()));
  const Datagram frame{.to = link.peer.id,
                       .address = echoed.address,
                       .bytes = encoder.bytes(),
                       .host = link.peer.host,
                       .twice = twice,
                       .second_ip = second_ip_of(link)};
  traffic_.sent += frame.routes().size();
  return frame;
}

std::optional<Datagram> Endpoint::next_challenge(LocalTime now, Stamp stamp) {
  if (challenges_.empty()) return std::nullopt;
  const PendingChallenge due = challenges_.back();
  challenges_.pop_back();
  return seal(links_[due.to], due.received, std::nullopt, now, stamp, false);
}

std::array<Tag, 2> Endpoint::secrets(Instance node, Hash nonce) const {
  const Link* link = find_link(std::span{links_}, node);
  if (link == nullptr) broken_invariant("a secret for an instance that is no peer");
  const Encoded source{SecretSource{.nonce = nonce}};
  const Peer& keys = link->peer;
  return {authenticate(keys.key, source.bytes()),
          authenticate(keys.alternate_key.value_or(keys.key), source.bytes())};
}

}  // namespace tidal
