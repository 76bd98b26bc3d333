#include "core/link/unit_links.hpp"

#include <algorithm>
#include <bit>

#include "core/link/node_links.hpp"
#include "core/wire/endpoint.hpp"

namespace tidal {
namespace {

struct LifeOrigin {
  Incarnation process{};
  std::uint64_t life = 0;
};

}  // namespace

// A device that is built to spec/turbine-wire.md derives this too, and has no hash but the tag.
// The unit is only added, so that the rows of neighbouring units differ in one byte of it.
Incarnation incarnation_of(Incarnation process, TurbineId unit, std::uint64_t life) {
  const Tag tag = authenticate(LinkKey{}, Encoded{LifeOrigin{process, life}}.bytes());
  const std::uint64_t of_life = std::bit_cast<std::array<std::uint64_t, 2>>(tag)[0] | 1U;
  return Incarnation{of_life + 2 * std::uint64_t{unit}};
}

UnitLinks::UnitLinks(NodeId self, TurbineId unit, Incarnation process, std::span<const Peer> peers,
                     std::uint64_t life)
    : self_(self),
      unit_(unit),
      group_{unit},
      process_(process),
      life_(life),
      incarnation_(incarnation_of(process, unit, life)) {
  if (self.is_in_unit()) partners_.reserve(2 * limits::links);
  relink(peers);
}

void UnitLinks::relink(std::span<const Peer> peers) {
  for (Partner& partner : partners_) partner.is_listed = false;
  for (const Peer& peer : peers) {
    if (!peer.group.serves(unit_) || !(self_.is_in_unit() || peer.id.is_in_unit())) continue;
    group_ = peer.group;
    auto partner = std::ranges::find(partners_, peer.instance(), &Partner::node);
    if (partner == partners_.end()) partner = partners_.insert(partner, {peer.instance()});
    partner->own_host = peer.own_host;
    partner->zone = peer.zone;
    partner->shares_zone = peer.shares_zone;
    partner->is_on_spare = peer.is_on_spare;
    partner->initially_assigned = peer.initially_assigned;
    partner->is_listed = true;
  }
  std::erase_if(partners_, [](const Partner& partner) { return !partner.is_listed; });
  set_learner(learner_);
  assign_as_planned();
}

// Applies if no move is known, or if the plan no longer allows the known hosts.
void UnitLinks::assign_as_planned() {
  if (partners_.empty()) return;
  if (!has_links_for(assignment_.hosts)) assignment_.since = {};
  if (assignment_.since != Cycle{}) return;
  for (const Partner& partner : partners_) {
    if (!partner.node.node.is_replica() || !partner.initially_assigned) continue;
    assignment_.hosts[partner.node.node.index] = partner.node.host;
    if (self_.is_replica()) assignment_.hosts[self_.index] = partner.own_host;
  }
}

const UnitLinks::Partner* UnitLinks::find(Instance peer) const {
  const auto found = std::ranges::find(partners_, node_of(peer), &Partner::node);
  return found == partners_.end() ? nullptr : &*found;
}

Instance UnitLinks::node_of(NodeId peer) const {
  if (peer.is_replica()) return {group_.node_of(peer), assignment_.hosts[peer.index]};
  return {group_.node_of(peer), peer.is_monitor() ? peer.unit : no_host};
}

RowHead UnitLinks::head() const {
  return {
      .life = life_, .lead = lead_, .assignment = self_.is_monitor() ? Assignment{} : assignment_};
}

// ---- Lives ----

void UnitLinks::reincarnate(std::uint64_t life, const Endpoint& endpoint) {
  life_ = life;
  incarnation_ = incarnation_of(process_, unit_, life);
  for (Partner& partner : partners_) partner.sent_before_life = endpoint.sent_to(partner.node);
}

// Returns false for a row of an earlier life. The link has already refused an earlier process.
bool UnitLinks::note_life(Partner& partner, Row& row, LocalTime arrived) const {
  Delivery& delivery = row.delivery;
  const bool is_same_process = delivery.incarnation == partner.process;
  if (is_same_process && row.head.life < partner.life) return false;
  if (!is_same_process || row.head.life > partner.life) {
    partner.process = delivery.incarnation;
    partner.life = row.head.life;
    partner.incarnation = incarnation_of(partner.process, unit_, partner.life);
    partner.sequence = 0;
    partner.laws.clear();
  }
  delivery.incarnation = partner.incarnation;
  delivery.overtaken = delivery.sequence < partner.sequence;
  if (delivery.overtaken) return true;
  partner.sequence = delivery.sequence;
  partner.heard = arrived;
  return true;
}

bool UnitLinks::admit(Row& row, LocalTime arrived, NodeLinks& node) {
  Delivery& delivery = row.delivery;
  const auto partner =
      std::ranges::find(partners_, Instance{delivery.from, delivery.host}, &Partner::node);
  if (partner == partners_.end()) return false;
  // The sender needs a frame of this life to echo, as it would need a challenge after a restart.
  if (delivery.echoed_sequence <= partner->sent_before_life) {
    node.touch(partner->node);
    return false;
  }
  if (!note_life(*partner, row, arrived)) return false;
  compare_assignments(*partner, row, node);
  if (const auto* heartbeat = std::get_if<Heartbeat>(&delivery.message)) {
    if (!heartbeat->laws.empty()) partner->laws = heartbeat->laws;
    partner->saved_assignment = heartbeat->saved.assignment;
  }

  if (delivery.from.is_in_unit()) delivery.from.unit = unit_;
  delivery.stamp.time += row.head.lead;
  if (row.head.is_unreserved) delivery.stamp.state = ClockState::cold;
  delivery.is_from_learner = is_candidate(*partner);
  return !delivery.is_from_learner || learner_ == Instance{delivery.from, delivery.host};
}

// ---- Which instance of each replica is assigned ----

void UnitLinks::adopt(const Assignment& assignment) {
  if (assignment.since > assignment_.since && has_links_for(assignment.hosts))
    assignment_ = assignment;
}

void UnitLinks::set_learner(std::optional<Instance> learner) {
  const bool is_linked = learner && learner->node.unit == unit_ && find(*learner) != nullptr;
  learner_ = is_linked ? learner : std::nullopt;
}

bool UnitLinks::has_links_for(const UnitHosts& hosts) const {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance assigned{{unit_, index}, hosts[index]};
    if (assigned.node != self_ && find(assigned) == nullptr) return false;
  }
  return true;
}

bool UnitLinks::is_candidate(const Partner& partner) const {
  const NodeId node = partner.node.node;
  return node.is_replica() && assignment_.hosts[node.index] != partner.node.host;
}

// A candidate on a spare could otherwise assign itself. It is trusted only by nodes on the same
// spare, or if a second spare claims the same assignment. The latter is needed because two spares
// may be all that is left of a unit, and a node that has just started knows of neither.
bool UnitLinks::trusts_assignment_from(const Partner& partner) const {
  const HostId host = partner.node.host;
  if (!partner.is_on_spare || !is_candidate(partner) || host == partner.own_host) return true;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance assigned{{unit_, index}, partner.claimed_assignment.hosts[index]};
    const Partner* other = find(assigned);
    if (other != nullptr && assigned.host != host &&
        other->claimed_assignment == partner.claimed_assignment)
      return true;
  }
  return false;
}

// Adopts a newer assignment from a row. A candidate with an older one is sent a Challenge, whose
// head updates it, because it gets no other rows. So is any replica that a gateway finds behind.
void UnitLinks::compare_assignments(Partner& partner, const Row& row, NodeLinks& node) {
  const Assignment& theirs = row.head.assignment;
  const Cycle since = assignment_.since;
  if (partner.node.node.is_monitor() || theirs.since == since) return;
  partner.claimed_assignment = theirs;
  if (defended_ && theirs.since != *defended_) {
    if (trusts_assignment_from(partner)) rival_ = std::max(rival_, theirs.since);
  } else if (trusts_assignment_from(partner)) {
    adopt(theirs);
  }
  const bool is_to_be_told = self_.is_gateway() || (self_.is_in_unit() && is_candidate(partner));
  if (theirs.since < since && is_to_be_told &&
      !std::holds_alternative<Challenge>(row.delivery.message)) {
    node.post({&partner.node, 1}, unit_, head(), Challenge{});
  }
}

// ---- What is known of each instance ----

std::optional<LocalTime> UnitLinks::last_heard(Instance peer) const {
  const Partner* partner = find(peer);
  if (partner == nullptr || partner->process == Incarnation{}) return std::nullopt;
  return partner->heard;
}

LawFingerprints UnitLinks::laws_of(Instance candidate) const {
  const Partner* partner = find(candidate);
  return partner != nullptr ? partner->laws : LawFingerprints{};
}

Cycle UnitLinks::saved_assignment_of(Instance candidate) const {
  const Partner* partner = find(candidate);
  return partner != nullptr ? partner->saved_assignment : Cycle{};
}

bool UnitLinks::shares_a_zone(Instance peer, Instance other) const {
  const Partner* one = find(peer);
  const Partner* another = find(other);
  if (one == nullptr || another == nullptr) return false;
  return one->shares_zone || one->zone == another->zone;
}

void UnitLinks::add_regions(Regions& regions) {
  add_region(regions, self_, rival_);
  add_region(regions, partners_.front(), partners_.back());
}

}  // namespace tidal
