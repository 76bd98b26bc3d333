// Brings units to the hosts, law or format that an engineer wants, one change at a time.
//
// Each unit decides for itself (core/unit/reconfiguration.hpp). A gateway only asks, and
// reads the outcome from the reports. A goal gives the end state and not the steps, so an
// interrupted job is finished by giving it again, to any gateway.
#pragma once

#include <vector>

#include "gateway/link/call_deadline.hpp"
#include "gateway/link/job_list.hpp"

namespace tidal::gateway {

// What is left out stays as it is.
struct Goal {
  TurbineId turbine = 0;
  std::array<std::optional<HostId>, replicas_per_unit> hosts;  // by replica index
  std::optional<Hash> law;
  std::optional<Format> format;
  Duration start_up{};           // that the replicas may need to get ready
  bool is_retaken = false;       // by a confirmation, after old disks
  std::optional<Cycle> seen_at;  // a configuration that was decided after this keeps its law
};

std::vector<Goal> goals_for_law(std::span<const TurbineId> turbines, Hash law,
                                Duration start_up = {});

// Raising the format is the last step of an upgrade. Each unit decides for itself whether it can
// take a newer format. But a raise that reached only some units would rule out a rollback and gain
// nothing, so a gateway first looks for a replica that is not reporting or does not speak the
// format.
std::optional<NodeId> find_obstacle(Format format, const ArrayView& array, LocalTime now);

std::vector<Goal> goals_for(Format format, const ArrayView& array);

// Goals that move replicas to their planned hosts. Given a host, only for the replicas that it runs
// or should run. Given none, not for those that a drain has evacuated.
std::vector<Goal> goals_of_plan(std::optional<HostId> host, const ArrayView& array,
                                const Schedule& schedule, LocalTime now);

// The part of such goals that the stage in progress asks for. Other replicas stay on their spares.
std::vector<Goal> within_stage(std::vector<Goal> goals, const Schedule& schedule);

// `host` is that of the GoalFailure.
enum class FailureKind : std::uint8_t {
  no_answer,    // the unit is not deciding
  unhealthy,    // the replica on `host` is needed, and is not reintegrated or has a failing disk
  drained,      // `host` is drained, and the move would rely on it
  unreachable,  // the replicas receive nothing from a candidate on `host`
  not_ready,    // a replica lacks the law or the format
  superseded,   // the unit had the law, and another engineer's order has replaced it
  lapsed,       // the unit took no order in time, though nothing shows why any more
  held,         // no gateway has vouched for the unit's disks, or one objects

  // With these the goal may have been reached.
  interrupted,  // its sender has left, or this gateway has hung or lost sight of the unit
  unseen,       // an order was sent, and no current report shows what became of it
  unconfirmed,  // the unit has decided on it, and was not seen to save and run it
  unwitnessed,  // the unit has the law, but no gateway has that on its disk
  last = unwitnessed,
};

// Why a unit did not reach its goal. An order that is still in flight may yet take it there.
struct GoalFailure {
  TurbineId turbine = 0;
  FailureKind kind = FailureKind::no_answer;
  std::optional<HostId> host;

  [[nodiscard]] bool is_unknown() const { return kind >= FailureKind::interrupted; }
};

struct ReconfigurationResult {
  Ticket ticket;
  std::vector<TurbineId> reached;  // and saved on two disks
  std::vector<GoalFailure> failures;
  std::vector<TurbineId> untried;  // left alone, because too many had failed
};

struct ReconfigurationJob {
  static constexpr std::int64_t poll_period_cycles = 5;

  struct UnitTask {
    Goal goal;
    LocalTime began;
    Cycle seen;          // the unit's Configuration::since at the last poll
    LocalTime progress;  // when that last changed
    bool has_ordered = false;
    bool was_hindered = false;  // by the unit's own replicas, late in the time for orders
    bool had_law = false;
    std::optional<Configuration> law_ordered_against;
    bool has_lost_sight = false;  // of the unit, since that order
  };

  std::vector<Goal> waiting;  // the last is next
  std::vector<UnitTask> tasks;
  JobPace pace;
  CallDeadline deadline;  // a job that has begun outlasts its time, but not its sender
  ReconfigurationResult result;

  bool poll(const ArrayView& array, LocalTime now, UnitOrders<Reconfiguration>& orders);
};

class Reconfigurer : public JobList<ReconfigurationJob, Reconfiguration> {
 public:
  Ticket begin(const std::vector<Goal>& goals, LocalTime now, const CallDeadline& deadline = {}) {
    return add({.waiting = {goals.rbegin(), goals.rend()}, .deadline = deadline}, now);
  }
};

}  // namespace tidal::gateway
