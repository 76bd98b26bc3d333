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

template <typename... Each>
constexpr bool fit_a_frame =
    ((envelope_bytes + 1 + max_encoded_bytes<Each>() <= limits::frame_bytes) && ...);
static_assert(fit_a_frame<Backlog, Vote, Heartbeat, CheckpointPart, MemberReport, DiskReport,
                          BaseOffer, SavedSeal, SignalReport>);
// core/actuator/sample_log.cpp makes a SampleFrame fit, and core/unit/reporter.cpp a Report.
static_assert(max_encoded_bytes<LogEntry>() <= limits::bulk_bytes);

// What a secret is derived from. It can never pass for a frame, which begins with its mark.
struct SecretSource {
  std::uint8_t no_mark = 0;
  Hash nonce{};
};

bool is_plausible(const Header& header) {
  return header.mark == frame_mark && is_within_max_duration(header.held) &&
         is_within_max_duration(header.stamp.time.time_since_epoch());
}

bool is_in_unit(NodeId node) { return node.is_replica() || node.is_turbine(); }

}  // namespace

Endpoint::Endpoint(NodeId self, Incarnation incarnation, Hash schedule, std::span<const Peer> peers,
                   Address address, Formats formats)
    : self_(self),
      address_(address),
      formats_(formats),
      incarnation_(incarnation),
      schedule_(schedule) {
  links_.reserve(std::max(peers.size(), 2 * limits::links));
  relink(peers);
}

// For a replica or a turbine this does not allocate, because the constructor has reserved enough.
void Endpoint::relink(std::span<const Peer> peers) {
  LocalTime latest = LocalTime::min();
  for (Link& link : links_) {
    link.is_listed = false;
    if (link.newest.incarnation != Incarnation{}) latest = std::max(latest, link.newest.arrived);
  }
  // A mistake in the config must not cut a link whose peer is still saying where it listens.
  const auto tells_its_address = [&](const Link& link) {
    return is_in_unit(link.peer.id) && link.newest.incarnation != Incarnation{} &&
           latest - link.newest.arrived < silence_before_readdress;
  };
  const std::size_t old = links_.size();
  for (const Peer& peer : peers) {
    Link* link = find_link(std::span{links_}.first(old), peer.instance());
    if (link == nullptr) {
      link = &links_.emplace_back(Link{.newest = {.address = peer.address}});
      // An earlier plan may have had this link too. The peer, or its lane, would take a sequence
      // number from that time for a replay.
      link->sent = link->sent_before_switch = traffic_.sent;
    }
    if (peer.address != link->peer.address && !tells_its_address(*link)) {
      link->newest.address = peer.address;
    }
    link->peer = peer;
    link->is_listed = true;
  }
  std::erase_if(links_, [](const Link& link) { return !link.is_listed; });
  std::ranges::sort(links_, {}, [](const Link& link) { return link.peer.instance(); });
  challenges_.clear();
  challenges_.reserve(links_.capacity());
  set_learner(learner_);
  assign_as_planned();
}

// For a replica, the link to its assigned instance.
Endpoint::Link& Endpoint::link_to(NodeId peer) {
  auto link =
      std::ranges::partition_point(links_, [&](const Link& it) { return it.peer.id < peer; });
  while (link != links_.end() && link->peer.id == peer && is_candidate(link->peer)) ++link;
  ensure(link != links_.end() && link->peer.id == peer, "a frame for a node that is no peer");
  return *link;
}

Endpoint::Link& Endpoint::link_to(Instance peer) {
  Link* link = find_link(std::span{links_}, peer);
  if (link == nullptr) broken_invariant("a frame for an instance that is no peer");
  return *link;
}

std::optional<LocalTime> Endpoint::last_heard(Instance peer) const {
  const Link* link = find_link(std::span{links_}, peer);
  if (link == nullptr || link->newest.incarnation == Incarnation{}) return std::nullopt;
  return link->newest.arrived;
}

bool Endpoint::speaks(Instance peer, Format format) const {
  const Link* link = find_link(std::span{links_}, peer);
  return link != nullptr && link->newest.formats.speaks(format);
}

LawFingerprints Endpoint::laws_of(Instance candidate) const {
  const Link* link = find_link(std::span{links_}, candidate);
  return link != nullptr ? link->laws : LawFingerprints{};
}

Cycle Endpoint::saved_assignment_of(Instance candidate) const {
  const Link* link = find_link(std::span{links_}, candidate);
  return link != nullptr ? link->saved_assignment : Cycle{};
}

void Endpoint::set_learner(std::optional<Instance> learner) {
  learner_ = learner && find_link(std::span{links_}, *learner) != nullptr ? learner : std::nullopt;
}

bool Endpoint::shares_a_zone(Instance peer, Instance other) const {
  const Link* link = find_link(std::span{links_}, peer);
  const Link* other_link = find_link(std::span{links_}, other);
  if (link == nullptr || other_link == nullptr) return false;
  return link->peer.shares_zone || link->peer.zone == other_link->peer.zone;
}

// ---- Receiving ----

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
  if (!read_message(header, decoder)) {
    ++traffic_.malformed;
    return nullptr;
  }
  const bool is_challenge = std::holds_alternative<Challenge>(delivery_.message);
  delivery_.follows_gap = header.incarnation == link->newest.incarnation &&
                          header.sequence > link->newest.sequence + 1 &&
                          header.sequence != link->last_stale + 1;
  const bool fresh = is_fresh(*link, header, is_challenge, arrived);
  if (!fresh) link->last_stale = header.sequence;
  if (fresh) compare_assignments(*link, header.assignment, is_challenge);
  const auto* heartbeat = std::get_if<Heartbeat>(&delivery_.message);
  if (fresh && heartbeat != nullptr && !heartbeat->laws.empty()) link->laws = heartbeat->laws;
  if (fresh && heartbeat != nullptr) link->saved_assignment = heartbeat->saved.assignment;
  delivery_.is_from_learner = is_candidate(link->peer);
  if (!fresh || (delivery_.is_from_learner && link->peer.instance() != learner_)) {
    ++traffic_.stale;
    return nullptr;
  }

  ++traffic_.delivered;
  delivery_.from = header.from;
  delivery_.incarnation = header.incarnation;
  delivery_.formats = header.formats;
  delivery_.stamp = header.stamp;
  delivery_.held = header.held;
  delivery_.overtaken = header.sequence < link->newest.sequence;
  delivery_.round_trip.reset();
  if (link->sent - header.echoed_sequence < link->sent_at.size()) {
    const LocalTime sent = link->sent_at[header.echoed_sequence % link->sent_at.size()];
    delivery_.round_trip = arrived - sent - header.held;
  }
  const LocalTime oldest_known = link->sent_at[(link->sent + 1) % link->sent_at.size()];
  delivery_.least_round_trip = delivery_.round_trip.value_or(arrived - oldest_known - header.held);
  return &delivery_;
}

// A frame in an unsupported format is treated as TimeOnly. The link then still completes its
// challenge, from which the sender learns the formats that this node supports.
bool Endpoint::read_message(const Header& header, Decoder& decoder) {
  if (!formats_.speaks(header.format)) {
    delivery_.message.emplace<TimeOnly>();
    return true;
  }
  decoder.set_format(header.format);
  return decoder.get(delivery_.message) && decoder.rest().empty();
}

Endpoint::Link* Endpoint::authentic_link(const Header& header, Bytes signed_bytes,
                                         Bytes tag_bytes) {
  Link* link =
      header.to == self_ ? find_link(std::span{links_}, {header.from, header.host}) : nullptr;
  Tag tag;
  std::memcpy(tag.data(), tag_bytes.data(), tag.size());
  return link != nullptr && link->peer.has_sealed(signed_bytes, tag) ? link : nullptr;
}

bool Endpoint::is_fresh(Link& link, const Header& header, bool is_challenge, LocalTime arrived) {
  const ReceivedFrame received{header.incarnation, header.sequence, arrived,
                               header.address == Address{} ? link.peer.address : header.address,
                               header.formats};
  const bool is_active = link.newest.incarnation != Incarnation{} &&
                         abs(arrived - link.newest.arrived) < silence_before_readdress;
  if (is_active && received.address != link.newest.address) return false;

  const bool for_this_incarnation = header.echoed_incarnation == incarnation_;
  if (for_this_incarnation && header.incarnation == link.newest.incarnation)
    return check_replay_window(link, received);

  const bool switching = for_this_incarnation && header.echoed_sequence > link.sent_before_switch;
  if (switching) {
    link.newest = received;
    link.laws.clear();
    link.seen = ~std::uint64_t{0};
    link.sent_before_switch = link.sent;
  }
  // A sender that has not proved itself fresh needs a challenge to echo. A sender that has just
  // done so with a Challenge of its own needs one in return, to complete the handshake.
  if (switching == is_challenge) queue_challenge(link, received);
  return switching;
}

bool Endpoint::check_replay_window(Link& link, const ReceivedFrame& received) {
  constexpr std::uint64_t window = 64;
  if (received.sequence > link.newest.sequence) {
    const std::uint64_t ahead = received.sequence - link.newest.sequence;
    link.seen = (ahead < window ? link.seen << ahead : 0) | 1U;
    link.newest = received;
    return true;
  }
  const std::uint64_t behind = link.newest.sequence - received.sequence;
  if (behind >= window || (link.seen >> behind & 1U) != 0) return false;
  link.seen |= std::uint64_t{1} << behind;
  return true;
}

void Endpoint::queue_challenge(Link& link, const ReceivedFrame& received) {
  const bool too_soon =
      link.challenged_at && abs(received.arrived - *link.challenged_at) < challenge_spacing;
  if (too_soon || challenges_.size() == links_.size()) return;
  link.challenged_at = received.arrived;
  challenges_.push_back({link.peer.instance(), received});
}

// ---- Sending ----

Datagram Endpoint::seal(NodeId to, const Message& message, LocalTime now, Stamp stamp,
                        std::optional<Format> unit_format) {
  Link& link = link_to(to);
  return seal(link, link.newest, message, now, stamp, unit_format);
}

Datagram Endpoint::seal_for_learner(const Message& message, LocalTime now, Stamp stamp,
                                    std::optional<Format> unit_format) {
  Link& link = link_to(learner_.value_or(Instance{}));
  return seal(link, link.newest, message, now, stamp, unit_format);
}

[[gnu::flatten]] Datagram Endpoint::seal(Link& link, const ReceivedFrame& echoed,
                                         const Message& message, LocalTime now, Stamp stamp,
                                         std::optional<Format> unit_format) {
  link.sent_at[++link.sent % link.sent_at.size()] = now;
  ++traffic_.sent;
  if (std::holds_alternative<TimeOnly>(message)) ++traffic_.sent_for_time;

  const Formats theirs = echoed.formats;
  const Format wanted = unit_format ? std::max(*unit_format, theirs.oldest()) : theirs.newest;
  const Format format = wanted >= formats_.newest ? formats_.newest : formats_.oldest();
  Encoder encoder{buffer_, format};
  encoder.put(Header{.format = format,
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
                     .assignment = assignment_to_tell(link.peer.id)});
  encoder.put(message);
  encoder.put(authenticate(link.peer.key, encoder.bytes()));
  return {link.peer.id, echoed.address, encoder.bytes(), link.peer.host};
}

std::optional<Datagram> Endpoint::next_challenge(LocalTime now, Stamp stamp) {
  if (challenges_.empty()) return std::nullopt;
  const PendingChallenge due = challenges_.back();
  challenges_.pop_back();
  return seal(link_to(due.to), due.received, Challenge{}, now, stamp);
}

std::array<Tag, 2> Endpoint::secrets(Instance peer, Hash nonce) const {
  const Link* link = find_link(std::span{links_}, peer);
  if (link == nullptr) broken_invariant("a secret for an instance that is no peer");
  const Encoded source{SecretSource{.nonce = nonce}};
  const Peer& keys = link->peer;
  return {authenticate(keys.key, source.bytes()),
          authenticate(keys.alternate_key.value_or(keys.key), source.bytes())};
}

// ---- Which instance of each replica is assigned ----

// Applies to each unit for which no move is known, or whose known hosts the plan no longer allows.
void Endpoint::assign_as_planned() {
  const std::size_t units = links_.empty() ? 1 : assignment_index(links_.back().peer.id.unit) + 1;
  assignments_.resize(std::max(assignments_.size(), units));
  for (const Link& link : links_) {
    const Peer& peer = link.peer;
    if (!tracks_assignment_of(peer.id)) continue;
    Assignment& known = assignments_[assignment_index(peer.id.unit)];
    if (known.since != Cycle{} && !has_links_for(peer.id.unit, known.hosts)) known.since = {};
  }
  for (const Link& link : links_) {
    const Peer& peer = link.peer;
    if (!tracks_assignment_of(peer.id) || !peer.initially_assigned) continue;
    Assignment& known = assignments_[assignment_index(peer.id.unit)];
    if (known.since != Cycle{}) continue;
    known.hosts[peer.id.index] = peer.host;
    if (self_.is_replica()) known.hosts[self_.index] = peer.own_host;
  }
}

const Assignment& Endpoint::assignment(TurbineId unit) const {
  return assignments_.at(assignment_index(unit));
}

void Endpoint::adopt(TurbineId unit, const Assignment& assignment) {
  Assignment& known = assignments_.at(assignment_index(unit));
  if (assignment.since > known.since && has_links_for(unit, assignment.hosts)) known = assignment;
}

std::size_t Endpoint::assignment_index(TurbineId unit) const {
  return is_in_unit(self_) ? 0 : unit;
}

// A node of a unit tracks only that unit. It reads a distant peer's clock on one host only.
bool Endpoint::tracks_assignment_of(NodeId peer) const {
  return peer.is_replica() && (!is_in_unit(self_) || peer.unit == self_.unit);
}

bool Endpoint::has_links_for(TurbineId unit, const UnitHosts& hosts) const {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance assigned{{unit, index}, hosts[index]};
    if (assigned.node != self_ && find_link(std::span{links_}, assigned) == nullptr) return false;
  }
  return true;
}

bool Endpoint::is_candidate(const Peer& peer) const {
  return tracks_assignment_of(peer.id) &&
         assignments_[assignment_index(peer.id.unit)].hosts[peer.id.index] != peer.host;
}

// A candidate on a spare could otherwise assign itself. It is trusted only by nodes on the same
// spare, or if a second spare claims the same assignment. The latter is needed because two spares
// may be all that is left of a unit, and a node that has just started knows of neither.
bool Endpoint::trusts_assignment_from(const Link& link) const {
  const Peer& peer = link.peer;
  if (!peer.is_on_spare || !is_candidate(peer) || peer.host == peer.own_host) return true;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance assigned{{peer.id.unit, index}, link.claimed_assignment.hosts[index]};
    const Link* other = find_link(std::span{links_}, assigned);
    if (other != nullptr && assigned.host != peer.host &&
        other->claimed_assignment == link.claimed_assignment)
      return true;
  }
  return false;
}

Assignment Endpoint::assignment_to_tell(NodeId peer) const {
  const bool tells = is_in_unit(self_) || (self_.is_gateway() && peer.is_replica());
  return tells ? assignments_[assignment_index(peer.unit)] : Assignment{};
}

// Adopts a newer assignment from a header. A candidate with an older one is sent a Challenge, whose
// header updates it, because it receives no other frames.
void Endpoint::compare_assignments(Link& link, const Assignment& theirs, bool is_challenge) {
  const Peer& peer = link.peer;
  const bool is_from_gateway = peer.id.is_gateway() && self_.is_replica();
  if (!peer.id.is_turbine() && !is_from_gateway && !tracks_assignment_of(peer.id)) return;
  const TurbineId unit = is_from_gateway ? self_.unit : peer.id.unit;
  const Cycle since = assignments_[assignment_index(unit)].since;
  if (theirs.since == since) return;
  link.claimed_assignment = theirs;
  if (defended_ && theirs.since != *defended_) {
    if (trusts_assignment_from(link)) rival_ = std::max(rival_, theirs.since);
  } else if (trusts_assignment_from(link)) {
    adopt(unit, theirs);
  }
  if (theirs.since < since && is_in_unit(self_) && is_candidate(peer) && !is_challenge) {
    queue_challenge(link, link.newest);
  }
}

}  // namespace tidal
