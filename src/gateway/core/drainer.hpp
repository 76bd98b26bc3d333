// Drains a host in all of its units, or in none.
//
// Each unit decides for itself whether it can spare a replica (core/unit/membership.hpp), so no
// race between gateways can drain two of its three. A gateway only asks, and reads the decisions
// off the reports. If any unit will not have it, the others are asked to take their replica back.
//
// A drained replica still leads if no other can, and a dead one passes for whole until its last
// report is stale. So a drain is granted only once newer reports have confirmed that it may be.
#pragma once

#include <vector>

#include "gateway/core/array_view.hpp"

namespace tidal::gateway {

enum class DrainOutcome : std::uint8_t {
  done,
  refused,  // and all is as it was
  unknown,  // some units did not answer, so the host may be drained in part
  last = unknown,
};

struct Obstacle {
  // The earlier in this list, the more it is to blame.
  enum class Kind : std::uint8_t {
    other_drained,    // the replica in `index` is drained
    other_not_whole,  // the replica in `index` is not whole, or its disk is failing
    overtaken,        // another engineer's order came first
    still_leading,    // nobody has taken over from it
    no_answer,
    last = no_answer,
  };

  TurbineId turbine = 0;
  Kind kind = Kind::no_answer;
  ReplicaIndex index = 0;
};

using DrainTicket = Ordinal<struct DrainTicketTag>;

struct DrainResult {
  DrainTicket ticket;
  DrainOutcome outcome = DrainOutcome::done;
  std::vector<Obstacle> obstacles;
};

struct DrainLetter {
  TurbineId turbine = 0;  // for all three of its replicas
  DrainOrder order;
};

class Drainer {
 public:
  // Drains one host's replicas, or else undrains them, within some three hundred cycles.
  DrainTicket begin(const std::vector<NodeId>& replicas, bool draining, LocalTime now);

  // What to send now.
  std::vector<DrainLetter> advance(const ArrayView& array, LocalTime now);
  [[nodiscard]] std::optional<LocalTime> next_due() const { return due_; }

  std::vector<DrainResult> take_finished();

 private:
  struct Errand {
    NodeId replica;
    std::optional<Cycle> ordered_against;  // the Drain::since that this job's order named
  };

  struct Job {
    std::vector<Errand> errands;
    bool draining = false;  // or else undraining, as asked or after a refusal
    LocalTime since;
    std::optional<LocalTime> clear_since;  // no look from then on has found an obstacle
    DrainResult result;
  };

  // These say whether the job is finished.
  bool pursue_drain(Job& job, const ArrayView& array, LocalTime now);
  static bool refuse(Job& job, std::vector<Obstacle> obstacles, LocalTime now);
  bool pursue_undrain(Job& job, const ArrayView& array, LocalTime now);

  DrainTicket last_ticket_;
  std::optional<LocalTime> due_;  // while there are jobs
  std::vector<Job> jobs_;
  std::vector<DrainLetter> letters_;
  std::vector<DrainResult> finished_;
};

}  // namespace tidal::gateway
