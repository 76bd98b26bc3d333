#include "core/unit/reconfiguration.hpp"

#include <algorithm>
#include <utility>

#include "core/law/discon.hpp"

namespace tidal {
namespace {

constexpr int candidate_timeout_cycles = 3 * candidate_heartbeat_period_cycles;

// A sound learner catches up in a fraction of this, once its library has started.
constexpr Duration longest_catching_up = 5s;

ReplicaIndex other_peer(const Outlook& replica, ReplicaIndex peer) {
  return replica.topology.peers[replica.topology.peers[0] == peer ? 1 : 0];
}

bool can_move(const Outlook& replica, ReplicaIndex moved, const UnitHosts& hosts) {
  const Topology& topology = replica.topology;
  const HostId target = hosts[moved];
  if (std::ranges::count(hosts, target) > 1) return false;
  // One replica stays off the spares, so that a node which knows only the schedule can reach one.
  if (std::ranges::all_of(hosts, [&](HostId host) { return topology.is_spare(host); }))
    return false;
  // An order from before a new schedule may name a host that the next one will have no link to.
  if (target != topology.planned_hosts[moved] && !topology.is_spare(target)) return false;
  if (moved == replica.topology.self.index) return true;

  const Instance candidate{{replica.topology.self.unit, moved}, target};
  if (!replica.speaks(candidate, replica.configuration().format)) return false;
  if (!replica.computes_alike(replica.configuration().law, replica.links.laws_of(candidate)))
    return false;
  const std::optional<LocalTime> heard = replica.links.last_heard(candidate);
  return heard && abs(replica.now - *heard) <=
                      candidate_timeout_cycles * replica.topology.timetable.timing.cycle;
}

bool can_adopt(const Outlook& replica, const Membership& membership, const Configuration& wanted) {
  const Configuration& current = replica.configuration();
  if (!is_one_change(current, wanted)) return false;
  if (wanted.format < current.format || !replica.build.formats.speaks(wanted.format)) return false;
  const std::optional<ReplicaIndex> moved = moved_replica(current, wanted);
  if (!moved) {
    // While a replica is absent this change cannot be decided, and wanting it would keep a spare
    // from replacing that replica.
    return std::ranges::all_of(membership.members, &Member::present) &&
           contains(replica.build.laws, wanted.law);
  }
  // A drained host may be switched off at any moment, so no move may rely on it.
  const Drain& drain = membership.drain;
  const UnitHosts& hosts = wanted.assignment.hosts;
  return drain.replica.value_or(*moved) == *moved && drain.host != hosts[*moved] &&
         can_move(replica, *moved, hosts);
}

// Both survivors try the spares in the same order, so they come to want the same one. A spare in
// the silent host's zone comes first, since that suits all of its units. One in the zone of either
// survivor comes last. It is still better than none, since the loss of that zone would stop the
// turbine in any case.
std::optional<Configuration> best_spare_for(const Outlook& replica, ReplicaIndex moved,
                                            const Drain& drain, const SpareList& passed_over) {
  const auto instance_of = [&](ReplicaIndex index, const Configuration& configuration) {
    return Instance{{replica.topology.self.unit, index}, configuration.assignment.hosts[index]};
  };
  const Instance silent = instance_of(moved, replica.configuration());
  const Instance survivor = instance_of(other_peer(replica, moved), replica.configuration());
  std::optional<Configuration> in_free_zone;
  std::optional<Configuration> in_used_zone;
  for (const NodeId monitor : replica.topology.monitors) {
    const HostId spare = monitor.unit;
    if (spare == drain.host || std::ranges::count(passed_over, spare) > 0) continue;
    Configuration wanted = replica.configuration();
    if (std::exchange(wanted.assignment.hosts[moved], spare) == spare) continue;
    if (!can_move(replica, moved, wanted.assignment.hosts)) continue;
    const bool is_free = !replica.links.shares_a_zone(instance_of(moved, wanted), survivor);
    if (is_free && replica.links.shares_a_zone(instance_of(moved, wanted), silent)) return wanted;
    std::optional<Configuration>& first = is_free ? in_free_zone : in_used_zone;
    if (!first) first = wanted;
  }
  return in_free_zone ? in_free_zone : in_used_zone;
}

bool is_given_up(const Outlook& replica, ReplicaIndex peer) {
  const Duration silence =
      replica.heard.silent_cycles(peer) * replica.topology.timetable.timing.cycle;
  return silence >= replica.topology.spare_after;
}

// A dead host comes first, even while another is drained.
std::optional<Configuration> unordered_move(const Outlook& replica, const Membership& membership,
                                            const SpareList& passed_over) {
  const Drain& drain = membership.drain;
  for (const ReplicaIndex peer : replica.topology.peers) {
    if (!is_given_up(replica, peer) || drain.replica == peer) continue;
    if (auto wanted = best_spare_for(replica, peer, drain, passed_over)) return wanted;
  }
  if (const std::optional<ReplicaIndex> drained = replica_to_evacuate(replica, drain)) {
    return drained == replica.index() ? std::nullopt
                                      : best_spare_for(replica, *drained, drain, passed_over);
  }
  // Of several that are to return, all want the first whose host runs. A replica does not hear its
  // own host, so it goes by what a peer wants.
  std::optional<Configuration> own;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (!drain.is_evacuated(index)) continue;
    Configuration back = replica.configuration();
    back.assignment.hosts[index] = replica.topology.planned_hosts[index];
    if (!can_adopt(replica, membership, back)) continue;
    if (index != replica.index() || replica.heard.from(replica.topology.peers[0]).wanted == back)
      return back;
    own = back;
  }
  return own;
}

// The other survivor may have heard from a silent replica again since it sent a heartbeat that was
// delayed, or whose successors were lost.
bool may_have_returned(const Outlook& replica, ReplicaIndex moved) {
  const Cycle agreed_in = replica.heard.sent_in(other_peer(replica, moved));
  return is_given_up(replica, moved) && replica.cycle - agreed_in > limits::heartbeat_period_cycles;
}

bool may_decide(const Outlook& replica, const Relocation& move) {
  const auto has_it = [&](Version saved) {
    return saved.generation == move.began.generation && saved >= move.began;
  };
  // A host that has just lost the seat may still speak as a member, of a state that it then drops.
  const Heartbeat& learner = replica.heard.from(learner_seat);
  return move.replica != replica.index() && learner.healthy &&
         learner.member_of == GenerationId{} && has_it(replica.persister.saved()) &&
         !may_have_returned(replica, move.replica) &&
         has_it(replica.heard.from(other_peer(replica, move.replica)).saved.setpoints);
}

// The same configuration, with its assignment dated after any other that has been heard of.
std::optional<Configuration> outdating(const Outlook& replica, Configuration wanted) {
  const Cycle other = std::max(replica.links.rival_assignment(), replica.assignment().since);
  if (replica.topology.timetable.sanitized(other) <= wanted.assignment.since) return std::nullopt;
  wanted.assignment.since = std::max(replica.cycle, other + 1);
  return wanted;
}

// Another engineer may have confirmed the unit with its present law, even in this note.
bool is_overruled(const Reconfiguration& order, const Note& note, const Seal& seal) {
  const std::optional<std::uint8_t> round = order.only_in_round.value;
  return round && (round != seal.round || (note.testimony && note.testimony->confirmation));
}

}  // namespace

// A replica that is not on its planned host is on a spare already, or is about to move for good.
std::optional<ReplicaIndex> replica_to_evacuate(const Outlook& replica, const Drain& drain) {
  if (!drain.replica || drain.in_place) return std::nullopt;
  return drain.host == replica.topology.planned_hosts[*drain.replica] ? drain.replica
                                                                      : std::nullopt;
}

void ReconfigurationPolicy::on_order(const Reconfiguration& order) {
  ordered_ = order;
  is_to_forward_ = true;
}

// It only renews an order that is waiting, and is not forwarded again, so it cannot go round.
void ReconfigurationPolicy::on_forwarded_order(const Reconfiguration& order) {
  if (!ordered_) is_to_forward_ = false;
  if (is_to_forward_) return;
  if (!ordered_ || (ordered_->wanted == order.wanted && ordered_->expiry < order.expiry))
    ordered_ = order;
}

// The leader may be cut off from the gateway, and notes only a change that it wants itself.
std::optional<Reconfiguration> ReconfigurationPolicy::take_order_to_forward() {
  if (!ordered_ || ordered_->wanted != wanted_ || !std::exchange(is_to_forward_, false))
    return std::nullopt;
  return ordered_;
}

// Each spare gets a turn. The turns of the two survivors differ a little in length, so they come to
// overlap even if one has restarted meanwhile.
std::optional<Configuration> ReconfigurationPolicy::move_in_turn(const Outlook& replica,
                                                                 const Membership& membership,
                                                                 const AvailableLaws& laws) {
  const std::optional<Configuration> move = unordered_move(replica, membership, passed_over_);
  const auto moved = move ? moved_replica(replica.configuration(), *move) : std::nullopt;
  if (!move || !moved) {
    passed_over_.clear();
    turn_cycles_ = 0;
    return move;
  }
  const bool starts_library = laws.find_hosted(replica.configuration().law) != nullptr;
  const Duration turn =
      longest_catching_up + (starts_library ? longest_start_up : 0ns) + replica.index() * 500ms;
  if (++turn_cycles_ * replica.topology.timetable.timing.cycle < turn) return move;
  turn_cycles_ = 0;
  if (passed_over_.full()) passed_over_.clear();
  passed_over_.push_back(move->assignment.hosts[*moved]);
  if (!unordered_move(replica, membership, passed_over_)) passed_over_.clear();
  return move;
}

bool ReconfigurationPolicy::choose(const Outlook& replica, const Membership& membership,
                                   const AvailableLaws& laws) {
  if (ordered_ && has_lapsed(ordered_->expiry, replica.cycle)) ordered_.reset();
  const bool obeys = ordered_ && can_adopt(replica, membership, ordered_->wanted) &&
                     laws.prepare(ordered_->wanted.law);
  wanted_ = obeys ? ordered_->wanted : move_in_turn(replica, membership, laws);

  // A move can be finished only if both replicas that stay can save it.
  const auto moved = wanted_ ? moved_replica(replica.configuration(), *wanted_) : std::nullopt;
  if (!moved || moved == replica.index()) return false;
  if (!replica.persister.has_passed_test(replica.cycle)) wanted_.reset();
  return true;
}

std::optional<Configuration> ReconfigurationPolicy::agreed_change(const Outlook& replica,
                                                                  const GroundState& state) const {
  const Configuration& current = state.configuration();
  if (!wanted_ || !replica.is_healthy || !is_one_change(current, *wanted_)) return std::nullopt;
  const std::optional<ReplicaIndex> moved = moved_replica(current, *wanted_);
  const bool all_ready = std::ranges::all_of(replica.topology.peers, [&](ReplicaIndex peer) {
    const Heartbeat& heartbeat = replica.heard.from(peer);
    return peer == moved || (heartbeat.healthy && heartbeat.wanted == wanted_);
  });
  return all_ready ? wanted_ : std::nullopt;
}

void ReconfigurationPolicy::write(Note& note, const Outlook& replica,
                                  const GroundState& state) const {
  const Configuration& current = state.configuration();
  note.reconfiguration = outdating(replica, current);
  if (note.reconfiguration) return;

  if (state.seated != current.assignment) {
    const auto has_it = [&](const DiskVersion& disk) {
      return disk.configuration == current.since;
    };
    const bool is_on_spare = state.move && replica.topology.is_spare(state.move->host);
    if (replica.count_disks(state.seated, has_it) < 2) return;
    note.move_step = is_on_spare ? MoveStep::seat_on_spare : MoveStep::seat;
    const std::optional<HostId> drained = state.membership.drain.host;
    note.is_spare_drained = {drained && replica.topology.is_spare(*drained)};
    return;
  }
  // The turbine has yet to count the last move's new host.
  if (current.assignment.since != replica.assignment().since) return;
  const std::optional<Configuration> agreed = agreed_change(replica, state);
  if (ordered_ && ordered_->wanted == agreed) {
    if (is_overruled(*ordered_, note, state.setpoint_state.seal)) return;
    note.reconfiguration_expiry = ordered_->expiry;
  }
  if (!state.move) {
    note.reconfiguration = agreed;
  } else if (!agreed || agreed->assignment.hosts[state.move->replica] != state.move->host) {
    note.move_step = MoveStep::abandon;
  } else if (may_decide(replica, *state.move)) {
    note.move_step = MoveStep::decide;
  }
}

}  // namespace tidal
