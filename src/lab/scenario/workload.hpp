// What the operators ask for. The load is open: a request is due whether or not earlier ones have
// been answered, so a slow system cannot hide by slowing its clients.
#pragma once

#include <map>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace tidal::lab {

struct OperatorRequest {
  TrueTime due;
  std::uint16_t sender = 0;         // which operator; zero if the scenario has none
  std::vector<TurbineId> turbines;  // several only if it is a curtailment
  Change change;
  bool curtailment = false;
  bool conditional = false;  // on the newest revisions that the operators have been told of
  bool keyed = false;        // by an idempotency key, and repeated; only in the simulator
  // These too are only for the simulator.
  bool plain = false;            // with neither id nor key, and so never repeated
  bool may_be_held = false;      // it goes first to its sender's gateway even if that is paused
  std::int64_t lead_cycles = 0;  // if not zero, it names a start cycle so far ahead
};

// A curtailment of these turbines to a share of their rated power.
OperatorRequest curtailment(TrueTime due, std::vector<TurbineId> turbines, double percent,
                            const Ratings& ratings);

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
  OperatorRequest take_racer();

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
  std::multimap<TrueTime, OperatorRequest> racers_;  // by when they are due
  TrueTime last_race_;                               // when the newest that is planned begins
};

}  // namespace tidal::lab
