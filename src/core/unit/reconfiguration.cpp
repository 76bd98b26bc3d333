#include "core/unit/reconfiguration.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/replica.hpp"

namespace tidal {
namespace {

constexpr int call_period_cycles = 10;  // of a candidate
constexpr int candidate_silence_cycles = 3 * call_period_cycles;

}  // namespace

std::optional<ReplicaIndex> moved_replica(const Configuration& from, const Configuration& to) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (from.assignment.hosts[index] != to.assignment.hosts[index]) return index;
  }
  return std::nullopt;
}

bool is_one_change(const Configuration& from, const Configuration& to) {
  int changes = (from.law != to.law ? 1 : 0) + (from.format != to.format ? 1 : 0);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (from.assignment.hosts[index] != to.assignment.hosts[index]) ++changes;
  }
  return changes == 1 && from.since == to.since && from.assignment.since == to.assignment.since;
}

void reconfigure(GroundState& state, const Configuration& wanted, ReplicaIndex proposer) {
  Configuration& configuration = state.setpoint_state.configuration;
  const std::optional<ReplicaIndex> moved = moved_replica(configuration, wanted);
  if (moved == proposer) return step_aside(state.membership, proposer, state.cycle);
  configuration = wanted;
  configuration.since = state.cycle;
  if (!moved) return;
  configuration.assignment.since = state.cycle;
  vacate(state.membership, *moved, proposer, state.cycle);
}

// ---- Wanting a change ----

void Replica::choose_wanted(LocalTime now) {
  wanted_.reset();
  if (ordered_ && (cycle() > ordered_->until || !agreement_.is_member())) ordered_.reset();
  if (!agreement_.is_member()) return;
  wanted_ = ordered_ && can_adopt(ordered_->wanted, now) ? ordered_->wanted : move_to_spare(now);
}

bool Replica::can_adopt(const Configuration& wanted, LocalTime now) const {
  const Configuration& current = persister_.setpoint_state().configuration;
  if (!is_one_change(current, wanted)) return false;
  const std::optional<ReplicaIndex> moved = moved_replica(current, wanted);
  if (wanted.format < current.format || !build_.formats.speaks(wanted.format)) return false;
  if (!moved) {
    // It could not be decided without the third, and would keep a spare from taking that seat.
    return std::ranges::all_of(membership().members, &Member::present) &&
           contains(build_.laws, wanted.law);
  }
  // A drained replica may be switched off at any moment, and would then leave only one.
  const std::optional<ReplicaIndex> drained = membership().drain.index;
  return drained.value_or(*moved) == *moved && can_move(*moved, wanted.assignment.hosts, now);
}

// One seat stays off the spares, so that a node which knows only the plan has someone to believe.
bool Replica::can_move(ReplicaIndex index, const UnitHosts& hosts, LocalTime now) const {
  const auto on_spare = [&](HostId host) { return is_spare(host); };
  if (std::ranges::count(hosts, hosts[index]) > 1 || std::ranges::all_of(hosts, on_spare)) {
    return false;
  }
  // An order from before a new plan may name a host that the next plan will have no link to.
  if (hosts[index] != planned_[index] && !is_spare(hosts[index])) return false;
  if (index == self_.index) return true;
  const Instance candidate{{self_.unit, index}, hosts[index]};
  if (!endpoint_.speaks(candidate, format()) || !can_serve_with(endpoint_.laws_of(candidate)))
    return false;
  const std::optional<LocalTime> heard = endpoint_.last_heard(candidate);
  return heard && abs(now - *heard) <= candidate_silence_cycles * timetable_.timing.cycle;
}

// Both survivors look at the spares in the same order, so they come to want the same one.
std::optional<Configuration> Replica::move_to_spare(LocalTime now) const {
  for (const NodeId other : other_replicas_) {
    const Duration silence = detector_.silent_cycles(other.index) * timetable_.timing.cycle;
    if (silence < spare_after_ || membership().drain.index == other.index) continue;
    for (const NodeId monitor : monitors_) {
      Configuration wanted = persister_.setpoint_state().configuration;
      const HostId holder = std::exchange(wanted.assignment.hosts[other.index], monitor.unit);
      if (holder != monitor.unit && can_move(other.index, wanted.assignment.hosts, now))
        return wanted;
    }
  }
  return std::nullopt;
}

// ---- Deciding it, as the leader ----

std::optional<Configuration> Replica::agreed_change(const GroundState& base) const {
  const Configuration& current = base.setpoint_state.configuration;
  if (!wanted_ || !is_one_change(current, *wanted_) || !is_sound()) return std::nullopt;
  const bool last_is_complete = base.cycle >= current.since + limits::start_lead_cycles &&
                                current.assignment.since == assignment_.since;
  if (!last_is_complete || !agreement_.has_committed_members()) return std::nullopt;
  const std::optional<ReplicaIndex> moved = moved_replica(current, *wanted_);
  const bool all_ready = std::ranges::all_of(other_replicas_, [&](NodeId other) {
    return other.index == moved || detector_.wants(other.index, *wanted_, base.cycle);
  });
  return all_ready ? wanted_ : std::nullopt;
}

// ---- Moving a seat: steps 2 to 4 of the header ----

void Replica::announce_move() {
  const Configuration& configuration = persister_.setpoint_state().configuration;
  if (configuration.assignment.since <= assignment_.since) return;
  const bool on_two_disks =
      persister_.on_disk().configuration == configuration.since &&
      std::ranges::any_of(other_replicas_, [&](NodeId other) {
        return detector_.saved_by(other.index).configuration == configuration.since;
      });
  if (!on_two_disks) return;
  endpoint_.adopt(self_.unit, configuration.assignment);
  follow_assignment();
}

void Replica::follow_assignment() {
  const Assignment before = std::exchange(assignment_, endpoint_.assignment(self_.unit));
  persister_.keep(assignment_);
  if (assignment_ != before) {
    is_leaving_ = false;
    if (prepare_ && prepare_->cold_start) prepare_.reset();
    if (const auto& own = agreement_.open_prepare(); own && own->cold_start)
      agreement_.withdraw_prepare();
  }
  for (const NodeId other : other_replicas_) {
    if (before.hosts[other.index] != assignment_.hosts[other.index]) detector_.forget(other.index);
  }
  const bool holds =
      assignment_.since == Cycle{} ? initially_assigned_ : assignment_.hosts[self_.index] == host_;
  if (std::exchange(is_assigned_, holds) == holds) return;
  note(holds ? EventKind::assigned_here : EventKind::assigned_elsewhere);
  if (agreement_.is_member()) rejoin();
}

bool Replica::has_saved_assignment() const {
  return persister_.on_disk().assignment == assignment_.since;
}

// Until step 3 is done.
bool Replica::is_moving(const GroundState& state) const {
  const Cycle since = state.setpoint_state.configuration.assignment.since;
  if (since == Cycle{} || std::ranges::none_of(state.membership.members, is_vacant)) return false;
  const bool other_has_saved = std::ranges::any_of(other_replicas_, [&](NodeId other) {
    return !is_vacant(state.membership.members[other.index]) &&
           detector_.saved_by(other.index).assignment == since;
  });
  return persister_.on_disk().assignment != since || !other_has_saved;
}

bool Replica::may_fill(ReplicaIndex index, const GroundState& base) const {
  if (base.setpoint_state.configuration.assignment.since != assignment_.since) return false;
  return !is_vacant(base.membership.members[index]) || !is_moving(base);
}

// The hosts on a disk count for nothing if the site has since been planned anew.
Configuration Replica::founding_configuration() const {
  Configuration configuration = cold_start_.best_configuration();
  const Assignment& saved = configuration.assignment;
  if (saved.since <= assignment_.since || !is_plan_for(saved.hosts)) {
    configuration.assignment = assignment_;
  }
  configuration.since = std::max(configuration.since, configuration.assignment.since);
  configuration.law = law_of(configuration);
  configuration.format = cold_start_.format();
  return configuration;
}

// ---- Candidates and spares ----

// A candidate keeps no timetable. It only lets its unit and the gateways know that it is there.
Wake Replica::stand_by(LocalTime now) {
  if (clock_state_ != ClockState::cold) keep_time(now);
  const bool is_due = idle_wakes_ % call_period_cycles == 0;
  const bool is_new = idle_wakes_++ < call_period_cycles;  // its first frames only draw greetings
  if (is_due || is_new) outbox_.post(other_replicas_, Heartbeat{.laws = build_.laws});
  if (is_due) {
    outbox_.post(NodeId::turbine(self_.unit), TimeOnly{});
    outbox_.post(gateways_, TimeOnly{});
    if (is_spare(host_)) outbox_.post(NodeId::monitor(host_), TimeOnly{});
  }
  return {now + timetable_.timing.cycle};
}

// A replica on a spare always reports, so that its monitor knows to keep it running.
void Replica::report_vacancies() {
  if (monitors_.empty()) return;
  MissingReplicas missing{.drained = last_decided_.membership.drain.index};
  for (const NodeId other : other_replicas_) {
    missing.silent_cycles[other.index] = static_cast<std::uint32_t>(
        std::min<std::int64_t>(detector_.silent_cycles(other.index), UINT32_MAX));
  }
  if (is_spare(host_) || std::ranges::max(missing.silent_cycles) >= limits::missing_after_cycles) {
    outbox_.post(monitors_, missing);
  }
}

// ---- The plan ----

// Letters that are waiting may be for peers that are gone, so the shell sends them first.
void Replica::relink(const NodeConfig& node_config) {
  endpoint_.relink(node_config.peers);
  clock_.relink(node_config.peers);
  adopt_plan(node_config);
  follow_assignment();
}

void Replica::adopt_plan(const NodeConfig& node_config) {
  initially_assigned_ = node_config.initially_assigned;
  instances_ = node_config.instances;
  planned_.fill(no_host);
  planned_[self_.index] = instances_[0].host;
  spare_after_ = node_config.spare_after;
  other_replicas_ = distant_peers_ = monitors_ = gateways_ = {};
  for (const Peer& peer : node_config.peers) {
    if (peer.id.is_gateway()) gateways_.push_back(peer.id);
    if (peer.id.is_monitor()) monitors_.push_back(peer.id);
    if (!peer.id.is_replica()) continue;
    if (peer.id.unit != self_.unit) {
      distant_peers_.push_back(peer.id);
    } else if (planned_[peer.id.index] == no_host) {  // a seat's planned instance comes first
      planned_[peer.id.index] = peer.host;
      other_replicas_.push_back(peer.id);
    }
  }
}

bool Replica::is_plan_for(const UnitHosts& hosts) const {
  return endpoint_.has_links_for(self_.unit, hosts) &&
         std::ranges::count(instances_, hosts[self_.index], &Instance::host) > 0;
}

bool Replica::is_spare(HostId host) const {
  return std::ranges::count(monitors_, NodeId::monitor(host)) > 0;
}

}  // namespace tidal
