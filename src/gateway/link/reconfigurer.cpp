#include "gateway/link/reconfigurer.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/unit/reconfiguration.hpp"
#include "core/unit/state_machine.hpp"

namespace tidal::gateway {
namespace {

using Orders = UnitOrders<Reconfiguration>;

constexpr std::int64_t timeout_cycles = 300;  // for each change

// A failure is told only once the last order has lapsed and the unit has reported, or the change
// could still follow. This waits for twice that long.
constexpr std::int64_t lapse_cycles =
    2 * limits::request_lifetime_cycles + 2 * limits::report_period_cycles;

// A move loads the disks and the network, so only about one host's worth of units change at
// once. The same number of failures ends the job.
constexpr std::size_t units_at_once = 32;

// The next configuration to ask for, or the same one if the goal is reached. Replicas that would
// have to swap hosts stay where they are.
Configuration next_towards(const Goal& goal, const TurbineView& view) {
  Configuration next = view.configuration;
  UnitHosts& hosts = next.assignment.hosts;
  // A unit moves no other replica while one is unhealthy or drained, so that one goes first.
  std::array<ReplicaIndex, replicas_per_unit> order{0, 1, 2};
  std::ranges::sort(order, {}, [&](ReplicaIndex index) {
    return std::tuple{view.healthy[index], view.drain.replica != index, index};
  });
  for (const ReplicaIndex index : order) {
    const std::optional<HostId> host = goal.hosts[index];
    if (!host || std::ranges::count(hosts, *host) > 0) continue;
    hosts[index] = *host;
    return next;
  }
  if (goal.format.value_or(next.format) != next.format) {
    next.format = goal.format.value_or(next.format);
  } else {
    next.law = goal.law.value_or(next.law);
  }
  return next;
}

// No gateway witnesses the law of a unit that is behind, or whose cold start none has checked.
bool awaits_witness(const Goal& goal, const Seal& seal) {
  const bool is_unchecked = seal.owed_to == GatewaySet::first(limits::gateways);
  return goal.law && !goal.is_retaken && seal.is_held && (is_unchecked || !seal.objected.empty());
}

bool is_reached(const Goal& goal, const TurbineView& view) {
  // A unit puts off a switch while a reading is bad.
  if (awaits_witness(goal, view.seal) || goal.law.value_or(view.law) != view.law) return false;
  const Configuration& now = view.configuration;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<HostId> host = goal.hosts[index];
    if (host && (now.assignment.hosts[index] != *host || !view.configured[index])) return false;
  }
  return next_towards(goal, view) == now && std::ranges::count(view.configured, true) >= 2;
}

// Over a slow path no report may ever be fresh. For a switch of law it will do that one was sent
// after the task began. This counts those that are from deciding replicas, and that `fit`.
int reports_for_switch(const ReconfigurationJob::UnitTask& task, const ArrayView& array, auto fit) {
  if (!task.goal.law || task.goal.format || task.goal.hosts != Goal{}.hosts) return 0;
  int count = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& it = array.replica(task.goal.turbine, index);
    count += it && it->sent >= task.began && it->report.reintegrated && is_deciding(it->report) &&
             fit(*it);
  }
  return count;
}

bool has_taken_law(const ReconfigurationJob::UnitTask& task, const TurbineView& view,
                   const ArrayView& array) {
  const auto has_saved = [&](const ReceivedReport& it) {
    return it.report.configuration_saved && it.report.configuration == view.configuration;
  };
  return task.goal.law == view.law && view.configuration.law == view.law &&
         !awaits_witness(task.goal, view.seal) && reports_for_switch(task, array, has_saved) >= 2;
}

bool is_heard(const ReconfigurationJob::UnitTask& task, const TurbineView& view,
              const ArrayView& array, LocalTime now) {
  const auto came_lately = [&](const ReceivedReport& it) {
    return now - it.arrived < array.cycle_length() * stale_cycles;
  };
  return view.reintegrated_replicas > 0 || reports_for_switch(task, array, came_lately) > 0;
}

bool is_lacked(const Configuration& next, const Configuration& current, TurbineId turbine,
               const ArrayView& array) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& received = array.replica(turbine, index);
    if (!received) continue;
    const Build& build = received->report.build;
    if (next.law != current.law ? std::ranges::count(build.laws, next.law) == 0
                                : !build.formats.speaks(next.format))
      return true;
  }
  return false;
}

// It names only a cause that the reports show.
GoalFailure failure_of(const ReconfigurationJob::UnitTask& task, const TurbineView& view,
                       const ArrayView& array) {
  using enum FailureKind;
  const Goal& goal = task.goal;
  if (task.has_ordered && (view.reintegrated_replicas == 0 || view.is_behind))
    return {goal.turbine, unseen};
  if (view.reintegrated_replicas == 0) return {goal.turbine, no_answer};
  if (awaits_witness(goal, view.seal)) return {goal.turbine, held};
  const UnitHosts& hosts = view.configuration.assignment.hosts;
  const Configuration next = next_towards(goal, view);
  const std::optional<ReplicaIndex> moving = moved_replica(view.configuration, next);
  if (next == view.configuration && (goal.law || goal.format)) return {goal.turbine, unconfirmed};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index == moving) continue;
    if (moving && index == view.drain.replica) return {goal.turbine, drained, hosts[index]};
    if (!view.healthy[index]) return {goal.turbine, unhealthy, hosts[index]};
  }
  if (!moving) {
    return {goal.turbine,
            is_lacked(next, view.configuration, goal.turbine, array) ? not_ready : lapsed};
  }
  const HostId target = next.assignment.hosts[*moving];
  if (view.drain.host == target) return {goal.turbine, drained, target};
  return task.was_hindered ? GoalFailure{goal.turbine, lapsed}
                           : GoalFailure{goal.turbine, unreachable, target};
}

// The unit may have taken the law and another engineer have replaced it, with no report between.
std::optional<FailureKind> unseen_switch(const ReconfigurationJob::UnitTask& task,
                                         const Configuration& current) {
  if (!task.law_ordered_against || task.goal.law == current.law) return std::nullopt;
  Configuration before = *task.law_ordered_against;
  if (std::exchange(before.since, current.since) == current.since) return std::nullopt;
  if (task.has_lost_sight) return FailureKind::interrupted;
  if (before == current) return FailureKind::superseded;
  return std::nullopt;
}

// Returns whether the task is finished.
bool poll_unit(ReconfigurationJob::UnitTask& task, ReconfigurationResult& result,
               const ArrayView& array, LocalTime now, Orders& orders) {
  const TurbineId turbine = task.goal.turbine;
  const TurbineView view = array.turbine(turbine, now);
  const Configuration& current = view.configuration;
  if (is_reached(task.goal, view) || has_taken_law(task, view, array)) {
    result.reached.push_back(turbine);
    return true;
  }
  // Asking again would let two engineers' jobs switch the law back and forth forever.
  const bool has_law = task.goal.law == current.law;
  const bool was_replaced = std::exchange(task.had_law, has_law) && !has_law;
  if (was_replaced || (!has_law && current.since > task.goal.seen_at.value_or(current.since))) {
    result.failures.push_back({turbine, FailureKind::superseded});
    return true;
  }
  if (task.law_ordered_against && view.reintegrated_replicas == 0) task.has_lost_sight = true;
  if (const std::optional<FailureKind> kind = unseen_switch(task, current)) {
    result.failures.push_back({turbine, *kind});
    return true;
  }
  if (std::exchange(task.seen, current.since) < current.since) task.progress = now;
  const Duration waited = now - task.progress - task.goal.start_up;
  if (waited >= array.cycle_length() * timeout_cycles) {
    result.failures.push_back(failure_of(task, view, array));
    return true;
  }
  if (waited >= array.cycle_length() * (timeout_cycles - lapse_cycles)) return false;
  task.was_hindered = waited >= array.cycle_length() * lapse_cycles &&
                      failure_of(task, view, array).kind != FailureKind::unreachable;
  const Configuration next = next_towards(task.goal, view);
  if (!is_heard(task, view, array, now) || next == current) return false;
  if (awaits_witness(task.goal, view.seal)) return false;
  const std::optional<ReplicaIndex> moving = moved_replica(current, next);
  if (moving && view.drain.host == next.assignment.hosts[*moving]) return false;
  Reconfiguration order{next};
  if (task.goal.is_retaken) {
    if (!view.seal.is_held) return false;
    order.only_in_round = {view.seal.round};
  }
  if (next.law != current.law) task.law_ordered_against = current;
  task.has_ordered = true;
  orders.emplace_back(turbine, order);
  return false;
}

}  // namespace

std::vector<Goal> goals_for_law(std::span<const TurbineId> turbines, Hash law, Duration start_up) {
  std::vector<Goal> goals;
  for (const TurbineId turbine : turbines)
    goals.push_back({.turbine = turbine, .law = law, .start_up = start_up});
  return goals;
}

std::optional<NodeId> find_obstacle(Format format, const ArrayView& array, LocalTime now) {
  for (const TurbineId turbine : array.numbers().in_service()) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<ReceivedReport>& received = array.replica(turbine, index);
      if (!received || !array.is_fresh(received, now) ||
          !received->report.build.formats.speaks(format)) {
        return NodeId::replica(turbine, index);
      }
    }
  }
  return std::nullopt;
}

std::vector<Goal> goals_for(Format format, const ArrayView& array) {
  std::vector<Goal> goals;
  for (const TurbineId turbine : array.numbers().in_service()) {
    goals.push_back({.turbine = turbine, .format = format});
  }
  return goals;
}

// A replica with a previous host gets a goal even once it has moved, since that host's keys are
// withdrawn when the goal is reached.
std::vector<Goal> goals_of_plan(std::optional<HostId> host, const ArrayView& array,
                                const Schedule& schedule, LocalTime now) {
  std::vector<Goal> goals;
  for (const TurbineId turbine : array.numbers().in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    const UnitHosts replica_hosts = replica_hosts_of(turbine, view, schedule);
    const bool is_known = view.reintegrated_replicas > 0 && view.configuration != Configuration{};
    Goal goal{turbine};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ReplicaPlan& plan = schedule.units[turbine].replicas[index];
      const bool is_evacuated = view.drain.has_emptied_host() && view.drain.host == plan.host &&
                                view.drain.is_evacuated(index);
      const bool is_meant =
          host ? host == plan.host || host == replica_hosts[index] : !is_evacuated || plan.previous;
      const bool is_settled = is_known && replica_hosts[index] == plan.host && !plan.previous;
      if (is_meant && !is_settled) goal.hosts[index] = plan.host;
    }
    if (goal.hosts != Goal{}.hosts) goals.push_back(goal);
  }
  return goals;
}

std::vector<Goal> within_stage(std::vector<Goal> goals, const Schedule& schedule) {
  for (Goal& goal : goals) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (!schedule.units[goal.turbine].replicas[index].previous) goal.hosts[index].reset();
    }
  }
  std::erase_if(goals, [](const Goal& goal) { return goal.hosts == Goal{}.hosts; });
  return goals;
}

bool ReconfigurationJob::poll(const ArrayView& array, LocalTime now, Orders& orders) {
  if (pace.has_hung || deadline.is_abandoned()) {
    for (const UnitTask& task : tasks) {
      result.failures.push_back({task.goal.turbine, FailureKind::interrupted});
    }
    for (const Goal& goal : waiting) {
      result.failures.push_back({goal.turbine, FailureKind::interrupted});
    }
    return true;
  }
  const auto is_finished = [&](UnitTask& task) {
    return poll_unit(task, result, array, now, orders);
  };
  std::erase_if(tasks, is_finished);
  for (; !waiting.empty() && tasks.size() < units_at_once; waiting.pop_back()) {
    UnitTask task{.goal = waiting.back(), .began = now, .progress = now};
    if (result.failures.size() >= units_at_once) {
      result.untried.push_back(task.goal.turbine);
    } else if (!is_finished(task)) {
      tasks.push_back(task);
    }
  }
  return tasks.empty() && waiting.empty();
}

}  // namespace tidal::gateway
