// Drains a host in all of its units, or in none.
//
// Each unit decides for itself whether it can spare a replica, so no race between gateways can
// drain two of its three. A gateway only asks, and reads the decisions from the reports. If any
// unit refuses, the drain is rolled back in the others. No job ends a drain that may be later than
// itself, since that one's host may be switched off. A caller who has left may order the opposite
// elsewhere, so that job then sends nothing but a rollback that it has begun.
//
// A unit keeps one drained host, and moves no replica to it. That may be a host that it could use
// but does not: an idle spare, or a host from which a spare has taken over.
//
// A unit keeps the owner of its drain. Nobody else is told that the host may be stopped, and nobody
// else ends the drain without force.
//
// A drained replica still leads if no other can, and a dead one looks healthy until its last report
// is stale. So a drain succeeds only once newer reports have confirmed that it is safe.
//
// The units themselves move a drained host's replicas to a spare, and back afterwards. A job only
// waits a while for that, and says how far it has come.
#pragma once

#include <vector>

#include "gateway/link/call_deadline.hpp"
#include "gateway/link/job_list.hpp"

namespace tidal::gateway {

// In place of a replica's index, for a unit that has none on the host.
inline constexpr ReplicaIndex no_replica = replicas_per_unit;

enum class DrainOutcome : std::uint8_t {
  done,
  refused,  // and nothing has changed
  unknown,  // some units did not answer, so the host may be partly drained
  last = unknown,
};

// In order of blame: a refusal lists only the obstacles of the earliest kind found.
enum class ObstacleKind : std::uint8_t {
  other_owner,      // somebody else has drained this very replica
  other_drained,    // the obstacle's replica is drained
  other_unhealthy,  // the obstacle's replica is not reintegrated, or its disk is failing
  superseded,       // another engineer's order came first, or the replica has moved
  still_leading,    // no other replica has taken over the lead
  no_answer,
  last = no_answer,
};

struct DrainObstacle {
  TurbineId turbine = 0;
  ObstacleKind kind = ObstacleKind::no_answer;
  ReplicaIndex index = 0;
  std::optional<HostId> host;  // if that need not be the one that runs the replica
};

struct DrainResult {
  Ticket ticket;
  DrainOutcome outcome = DrainOutcome::done;
  std::vector<DrainObstacle> obstacles;
  int evacuated = 0;  // how many of the host's replicas run on a spare
  int moving = 0;     // how many have yet to move, of those that the job has waited for
  int unsound = 0;    // how many of the evacuated are not reintegrated there, or cannot save
};

// Who gives the order.
struct DrainCaller {
  DrainOwner owner{};
  bool forces = false;           // an undrain then ends anybody's drain
  bool in_place = false;         // a drain then uses no spare
  bool awaits_moves = false;     // there is a host for the replicas to move to
  std::uint32_t owner_rest = 0;  // as in a Drain
  CallDeadline deadline;         // only its sender counts, as a job has its own timeouts
};

struct DrainJob {
  static constexpr std::int64_t poll_period_cycles = 3;

  struct ReplicaTask {
    NodeId replica;
    std::optional<Cycle> ordered_against;  // the Drain::since that this job's order named
    std::optional<Cycle> found;            // the first that it saw; any later order supersedes it
    std::optional<Cycle> made;  // the next that it saw, unless it had lost sight of the unit
    bool has_lost_sight = false;
  };

  std::vector<ReplicaTask> tasks;
  std::optional<HostId> host;  // where its replicas were when it began
  DrainCaller caller;
  bool draining = false;       // or else undraining, as asked or after a refusal
  bool has_undrained = false;  // so it only waits for the replicas to return
  LocalTime since;
  std::optional<LocalTime> clear_since;  // no poll from then on has found an obstacle
  JobPace pace;
  DrainResult result;

  bool poll(const ArrayView& array, LocalTime now, UnitOrders<DrainOrder>& orders);
};

class Drainer : public JobList<DrainJob, DrainOrder> {
 public:
  // Drains one host's replicas, or else undrains them, within about three hundred cycles. A drain
  // is refused if one of them leaves `host` meanwhile, unless it is evacuated.
  Ticket begin(const std::vector<NodeId>& replicas, bool draining, LocalTime now,
               DrainCaller caller = {}, std::optional<HostId> host = {});
};

// A unit whose hosts are not known for sure, and which might have a replica on this host.
std::optional<TurbineId> unit_possibly_on(HostId host, const ArrayView& array,
                                          const Schedule& schedule, LocalTime now);

// Those that it runs, and those that were evacuated from it. And `no_replica` of each other unit
// that must keep its drain.
std::vector<NodeId> replicas_of_host(HostId host, const ArrayView& array, const Schedule& schedule,
                                     LocalTime now);

}  // namespace tidal::gateway
