// The operators' side of a scenario, shared by the simulator and the drill: what they request, what
// they record of the answers, and when they restart a turbine.
//
// The load is open-loop: a request is due whether or not earlier ones have been answered, so a slow
// system cannot hide by slowing its clients.
#pragma once

#include <map>
#include <vector>

#include "gateway/link/submission.hpp"
#include "lab/scenario/scenario.hpp"

namespace tidal::lab {

struct OperatorRequest {
  TrueTime due;
  std::uint16_t sender = 0;         // which operator; zero if the scenario has none
  std::vector<TurbineId> turbines;  // several only if it is a curtailment
  Change change;
  bool curtailment = false;
  bool conditional = false;  // on the newest revisions that the operators have seen
  bool keyed = false;        // has an idempotency key, and is repeated; simulator only
  // These are also for the simulator only.
  bool plain = false;            // with neither id nor key, and so never repeated
  bool may_be_held = false;      // is first sent to its sender's gateway even if that is paused
  std::int64_t lead_cycles = 0;  // if not zero, it names a start cycle so far ahead
  std::string holder;            // whose lock it puts on or takes off, if any
};

// A curtailment of these turbines to a share of their rated power.
OperatorRequest curtailment(TrueTime due, std::vector<TurbineId> turbines, double percent,
                            const Ratings& ratings);

// A request to put this holder's lock on a turbine, or to take it off.
OperatorRequest lock_order(TrueTime due, TurbineId turbine, const std::string& holder, bool locked);

// Poisson arrivals, skewed over the turbines by Zipf's law, and periodic array-wide dispatch.
class Workload {
 public:
  Workload(const Scenario& scenario, TrueTime start);

  [[nodiscard]] TrueTime next_due() const;  // TrueTime::max() if there is no load
  OperatorRequest take();

 private:
  OperatorRequest take_setpoint();
  OperatorRequest take_dispatch();
  void vary(OperatorRequest& request);
  void plan_race(TrueTime after);
  OperatorRequest take_race_request();

  Operators operators_;
  Ratings ratings_;
  Random random_;
  Random variety_;
  Random races_;
  std::vector<TurbineId> turbines_;
  std::vector<TurbineId> by_rank_;
  std::vector<double> weight_up_to_rank_;
  TrueTime next_setpoint_ = TrueTime::max();
  TrueTime setpoints_end_ = TrueTime::max();
  TrueTime next_dispatch_ = TrueTime::max();
  std::multimap<TrueTime, OperatorRequest> race_requests_;  // by when they are due
  TrueTime last_race_;  // the start of the last race that is planned
};

// Remembers the newest revision that the operators have seen of each turbine, on which their
// conditional requests are based, and turns each answer into records.
class RequestTracker {
 public:
  explicit RequestTracker(TurbineId turbines) : known_(turbines) {}

  [[nodiscard]] gateway::Submission submission_for(const OperatorRequest& request) const;

  // Returns a record for each turbine of the result, in order.
  std::vector<Requested> conclude(const OperatorRequest& request, const gateway::Submission& sent,
                                  TrueTime sent_at, const gateway::Result& result);

 private:
  struct KnownRevision {
    Revision revision;
    GenerationId generation{};  // as of the last conflict
  };

  std::vector<KnownRevision> known_;  // by turbine
};

// Decides when operators restart a stopped turbine without an event that tells them to.
class RestartPolicy {
 public:
  explicit RestartPolicy(const Operators& operators) : operators_(operators) {}

  // Call with each turbine's latch whenever the operators poll. Returns true periodically while the
  // same stop stays latched, because a unit without a majority cannot accept the restart. A stop
  // that may still be ridden through is ignored and not counted.
  bool is_due(TurbineId turbine, const Latch& latch, TrueTime now);

 private:
  struct Stops {
    Cycle latest;
    std::uint32_t count = 0;
    TrueTime next_try;
  };

  Operators operators_;
  std::map<TurbineId, Stops> stops_;
};

}  // namespace tidal::lab
