#include "gateway/link/drainer.hpp"

#include <algorithm>
#include <utility>

namespace tidal::gateway {
namespace {

// Long enough for a replica that has only just come back to catch up and test its disk.
constexpr std::int64_t drain_timeout_cycles = 200;
constexpr std::int64_t undrain_timeout_cycles = 100;
// This leaves a drain the time to confirm that it is safe.
constexpr std::int64_t move_wait_cycles = 150;

using Orders = UnitOrders<DrainOrder>;

bool is_deciding(const TurbineView& view) { return view.reintegrated_replicas > 0; }

bool is_in_force(const Drain& drain) { return drain.replica || drain.host; }

// A spare and the host whose replica it runs have the same index.
bool is_drained(const DrainJob& job, NodeId replica, const Drain& drain) {
  if (replica.index == no_replica) return drain.host == job.host;
  return drain.subject() == replica.index && (!job.host || !drain.host || drain.host == job.host);
}

bool is_anothers(const DrainJob& job, NodeId replica, const Drain& drain) {
  return is_drained(job, replica, drain) && drain.owner != DrainOwner{} &&
         (drain.owner != job.caller.owner || drain.owner_rest.value != job.caller.owner_rest);
}

bool runs_elsewhere(std::optional<HostId> host, NodeId replica, const TurbineView& view) {
  const Assignment& assignment = view.configuration.assignment;
  return host && assignment.since != Cycle{} && assignment.hosts[replica.index] != *host;
}

bool has_left(std::optional<HostId> host, NodeId replica, const TurbineView& view) {
  return replica.index != no_replica && runs_elsewhere(host, replica, view) &&
         !view.drain.is_evacuated(replica.index);
}

// The unit then needs nothing of the drained host. If its return has been decided, it still does.
bool is_emptied(const DrainJob& job, NodeId replica, const TurbineView& view) {
  return view.drain.has_emptied_host() &&
         (replica.index == no_replica || runs_elsewhere(job.host, replica, view));
}

bool is_on_spare(NodeId replica, const TurbineView& view) {
  return view.drain.is_evacuated(replica.index) && view.drain.replica != replica.index;
}

// A disk may have broken since the drain that a job found, and only a decision tests the disks.
bool awaits_repeat(std::optional<Cycle> found, const TurbineView& view, const DrainCaller& caller) {
  return found == view.drain.since && caller.owner != DrainOwner{};
}

// What prevents switching off this replica's host, as far as its unit is concerned.
std::optional<DrainObstacle> find_obstacle(const DrainJob& job, NodeId replica,
                                           std::optional<Cycle> found, const TurbineView& view) {
  const Drain& drain = view.drain;
  const bool drained = is_in_force(drain);
  if (!is_deciding(view)) return DrainObstacle{replica.unit, ObstacleKind::no_answer};
  if (is_anothers(job, replica, drain)) {
    return DrainObstacle{replica.unit, ObstacleKind::other_owner, replica.index, drain.host};
  }
  if (drained && !is_drained(job, replica, drain)) {
    return DrainObstacle{replica.unit, ObstacleKind::other_drained,
                         drain.subject().value_or(no_replica), drain.host};
  }
  const bool is_unused = replica.index == no_replica;
  if (is_unused && std::ranges::count(view.configuration.assignment.hosts, job.host) > 0) {
    return DrainObstacle{replica.unit, ObstacleKind::superseded};
  }
  const bool is_empty = is_unused || is_emptied(job, replica, view);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index != replica.index && !view.healthy[index] && !is_empty) {
      return DrainObstacle{replica.unit, ObstacleKind::other_unhealthy, index};
    }
  }
  if (!drained || awaits_repeat(found, view, job.caller)) {
    const bool superseded = found != drain.since;
    return DrainObstacle{replica.unit,
                         superseded ? ObstacleKind::superseded : ObstacleKind::no_answer};
  }
  if (view.leader != replica.index || is_empty) return std::nullopt;
  return DrainObstacle{replica.unit, ObstacleKind::still_leading};
}

// Also counts the moves, for the job's result.
bool waits_for_moves(DrainJob& job, const ArrayView& array, LocalTime now) {
  DrainResult& result = job.result;
  result.evacuated = result.moving = result.unsound = 0;
  for (const DrainJob::ReplicaTask& task : job.tasks) {
    if (task.replica.index == no_replica) continue;
    const TurbineView view = array.turbine(task.replica.unit, now);
    const bool is_away = is_on_spare(task.replica, view);
    if (is_away && job.draining && !view.healthy[task.replica.index]) ++result.unsound;
    if (is_away) ++result.evacuated;
    if (job.caller.awaits_moves && is_away != job.draining) ++result.moving;
  }
  return result.moving + result.unsound > 0 &&
         now - job.since < array.cycle_length() * move_wait_cycles;
}

// The replica's own host may be dead, so only the other two need to have reported.
bool have_others_reported(NodeId replica, const ArrayView& array, LocalTime since) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& received = array.replica(replica.unit, index);
    if (index != replica.index && (!received || received->arrived <= since)) return false;
  }
  return true;
}

// The other kinds may clear up with the next report, decision or handover.
bool is_final(const DrainObstacle& obstacle) {
  return obstacle.kind <= ObstacleKind::other_drained || obstacle.kind == ObstacleKind::superseded;
}

// Turns the job into an undrain, to roll back whatever it has ordered. Like the two below, returns
// whether the job is finished.
bool refuse(DrainJob& job, std::vector<DrainObstacle> obstacles, LocalTime now) {
  // Units that were only waiting for the outcome are not to blame.
  const auto blamed = std::ranges::min(obstacles, {}, &DrainObstacle::kind).kind;
  std::erase_if(obstacles, [&](const DrainObstacle& each) { return each.kind != blamed; });
  job.result = {job.result.ticket, DrainOutcome::refused, std::move(obstacles)};
  job.draining = false;
  job.since = now;
  return std::ranges::none_of(job.tasks,
                              [](const auto& each) { return each.ordered_against.has_value(); });
}

DrainOrder order_to_drain(const DrainJob& job, ReplicaIndex index, Cycle seen) {
  const DrainCaller& caller = job.caller;
  DrainOrder order{index, seen, caller.owner, job.host, caller.in_place, {caller.owner_rest}};
  if (index == no_replica) order.replica.reset();
  return order;
}

bool poll_drain(DrainJob& job, const ArrayView& array, LocalTime now, Orders& orders) {
  std::vector<DrainObstacle> obstacles;
  bool looks_possible = true;
  for (auto& [replica, ordered_against, found, made, has_lost_sight] : job.tasks) {
    const TurbineView view = array.turbine(replica.unit, now);
    if (!found && is_deciding(view)) found = view.drain.since;
    const auto obstacle = is_deciding(view) && has_left(job.host, replica, view)
                              ? DrainObstacle{replica.unit, ObstacleKind::superseded}
                              : find_obstacle(job, replica, found, view);
    if (!obstacle) continue;
    obstacles.push_back(*obstacle);
    looks_possible =
        looks_possible && is_deciding(view) && obstacle->kind != ObstacleKind::other_unhealthy;
  }
  if (obstacles.empty()) {
    if (waits_for_moves(job, array, now)) return false;
    job.clear_since = job.clear_since.value_or(now);
    return std::ranges::all_of(job.tasks, [&](const auto& each) {
      return is_emptied(job, each.replica, array.turbine(each.replica.unit, now)) ||
             have_others_reported(each.replica, array, *job.clear_since);
    });
  }
  job.clear_since.reset();

  const bool overdue = now - job.since >= array.cycle_length() * drain_timeout_cycles;
  if (overdue || std::ranges::any_of(obstacles, is_final)) {
    // While a drain looks impossible, the units that decide are not asked, and so cannot answer.
    std::erase_if(obstacles, [&](const DrainObstacle& each) {
      return !looks_possible && each.kind == ObstacleKind::no_answer &&
             is_deciding(array.turbine(each.turbine, now));
    });
    return refuse(job, std::move(obstacles), now);
  }

  for (auto& [replica, ordered_against, found, made, has_lost_sight] : job.tasks) {
    const TurbineView view = array.turbine(replica.unit, now);
    const bool is_decided = is_in_force(view.drain) && !awaits_repeat(found, view, job.caller);
    if (!looks_possible || is_decided) continue;
    if (!is_in_force(view.drain))
      ordered_against = view.drain.since;  // a repeat is not rolled back
    orders.emplace_back(replica.unit, order_to_drain(job, replica.index, view.drain.since));
  }
  return false;
}

void note_decisions(DrainJob& job, const ArrayView& array, LocalTime now) {
  for (DrainJob::ReplicaTask& task : job.tasks) {
    if (!task.found || task.made) continue;
    const TurbineView view = array.turbine(task.replica.unit, now);
    task.has_lost_sight |= !is_deciding(view);
    if (!task.has_lost_sight && view.drain.since != task.found) task.made = view.drain.since;
  }
}

// A rollback ends only a drain that its job found or made.
bool may_end(const DrainJob& job, const DrainJob::ReplicaTask& task, const Drain& drain) {
  return job.result.outcome != DrainOutcome::refused || task.found == drain.since ||
         task.made == drain.since;
}

// A move ends a job's drain, or voids its order, and so leaves nothing to roll back.
bool must_leave_alone(const DrainJob& job, NodeId replica, const TurbineView& view) {
  const bool has_moved =
      job.result.outcome == DrainOutcome::refused && has_left(job.host, replica, view);
  return has_moved || (!job.caller.forces && is_anothers(job, replica, view.drain));
}

// A date in the future is from before the cycles went back.
bool was_decided_within(std::int64_t cycles, const TurbineView& view) {
  const std::int64_t age_cycles = view.cycle - view.drain.since;
  return age_cycles >= 0 && age_cycles < cycles;
}

// `kept` are the units whose drains were not this job's to end.
bool finish_undrain(DrainJob& job, std::vector<DrainObstacle> waiting,
                    std::vector<DrainObstacle> kept, bool overdue) {
  if (waiting.empty() && !kept.empty() && job.result.outcome != DrainOutcome::refused) {
    job.result = {job.result.ticket, DrainOutcome::refused, std::move(kept)};
  }
  if (waiting.empty()) return true;
  if (!overdue) return false;
  job.result = {job.result.ticket, DrainOutcome::unknown, std::move(waiting)};
  return true;
}

bool poll_undrain(DrainJob& job, const ArrayView& array, LocalTime now, Orders& orders) {
  std::vector<DrainObstacle> waiting;
  std::vector<DrainObstacle> kept;
  const bool is_rollback = job.result.outcome == DrainOutcome::refused;
  const std::int64_t job_cycles = (now - job.since) / array.cycle_length();
  // After a hang of the gateway, an order could end a drain that was made since.
  const bool overdue = (is_rollback && job.pace.has_hung) || job_cycles >= undrain_timeout_cycles;
  for (DrainJob::ReplicaTask& task : job.tasks) {
    auto& [replica, ordered_against, found, made, has_lost_sight] = task;
    const TurbineView view = array.turbine(replica.unit, now);
    if (must_leave_alone(job, replica, view)) {
      kept.push_back({replica.unit, ObstacleKind::other_owner, replica.index});
      if (!is_deciding(view)) waiting.push_back({replica.unit, ObstacleKind::no_answer});
      continue;
    }
    const bool is_still_drained = is_drained(job, replica, view.drain);
    if (!is_rollback && !overdue && is_still_drained && was_decided_within(job_cycles, view)) {
      kept.push_back({replica.unit, ObstacleKind::superseded});
      continue;
    }
    // A drain may be waiting at any gateway, and only a decision tells it that it is superseded.
    if (!is_rollback && !found && is_deciding(view)) {
      found = view.drain.since;
      if (!is_in_force(view.drain)) ordered_against = found;
    }
    // An order that is still in flight is voided by any other that is decided first.
    const bool in_force = is_still_drained || ordered_against == view.drain.since;
    if (in_force && may_end(job, task, view.drain) && !overdue) {
      orders.push_back({replica.unit, {std::nullopt, view.drain.since}});
    }
    if (in_force || !is_deciding(view)) waiting.push_back({replica.unit, ObstacleKind::no_answer});
  }
  return finish_undrain(job, std::move(waiting), std::move(kept), overdue);
}

bool carry_on(DrainJob& job, const ArrayView& array, LocalTime now, Orders& orders) {
  note_decisions(job, array, now);
  if (job.draining) return poll_drain(job, array, now, orders);
  job.has_undrained = job.has_undrained || poll_undrain(job, array, now, orders);
  return job.has_undrained &&
         (job.result.outcome != DrainOutcome::done || !waits_for_moves(job, array, now));
}

bool may_use(TurbineId turbine, HostId host, const Schedule& schedule) {
  const auto is_planned = [&](const ReplicaPlan& replica) { return replica.host == host; };
  return schedule.is_spare(host) ||
         std::ranges::any_of(schedule.units[turbine].replicas, is_planned);
}

}  // namespace

bool DrainJob::poll(const ArrayView& array, LocalTime now, Orders& orders) {
  if (result.outcome == DrainOutcome::refused || !caller.deadline.is_abandoned())
    return carry_on(*this, array, now, orders);
  Orders unsent;
  const bool is_finished = carry_on(*this, array, now, unsent);
  if (unsent.empty()) return is_finished;
  result = {result.ticket, DrainOutcome::unknown};
  for (const auto& each : unsent) result.obstacles.push_back({each.first, ObstacleKind::no_answer});
  return true;
}

Ticket Drainer::begin(const std::vector<NodeId>& replicas, bool draining, LocalTime now,
                      DrainCaller caller, std::optional<HostId> host) {
  DrainJob job{.host = host, .caller = std::move(caller), .draining = draining, .since = now};
  for (const NodeId replica : replicas) job.tasks.push_back({replica});
  return add(std::move(job), now);
}

std::optional<TurbineId> unit_possibly_on(HostId host, const ArrayView& array,
                                          const Schedule& schedule, LocalTime now) {
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    // A replica that is cut off may name the hosts from before a move.
    const bool is_listed = std::ranges::count(replica_hosts_of(turbine, view, schedule), host) > 0;
    const bool is_heard = is_listed ? view.condition != Condition::stale : is_deciding(view);
    if (is_heard && view.configuration != Configuration{}) continue;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const auto instances = schedule.instances_of({turbine, index});
      if (instances.size() > 1 && std::ranges::count(instances, host, &Instance::host) > 0)
        return turbine;
    }
  }
  return std::nullopt;
}

std::vector<NodeId> replicas_of_host(HostId host, const ArrayView& array, const Schedule& schedule,
                                     LocalTime now) {
  std::vector<NodeId> replicas;
  // The next stage may give such a host a replica of any unit.
  const bool is_idle = host < schedule.config.hosts.size() &&
                       schedule.config.hosts[host].role == HostRole::active &&
                       schedule.replicas_on(host).empty();
  for (const TurbineId turbine : array.numbers().in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    const UnitHosts replica_hosts = replica_hosts_of(turbine, view, schedule);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const bool is_evacuated = view.drain.is_evacuated(index) &&
                                (schedule.planned({turbine, index}).host == host ||
                                 (view.drain.subject() == index && view.drain.host == host));
      if (replica_hosts[index] == host || is_evacuated) replicas.push_back({turbine, index});
    }
    const bool has_one = !replicas.empty() && replicas.back().unit == turbine;
    if (!has_one && view.configuration.format != 0 &&
        (is_idle || view.drain.host == host || may_use(turbine, host, schedule)))
      replicas.push_back({turbine, no_replica});
  }
  return replicas;
}

}  // namespace tidal::gateway
