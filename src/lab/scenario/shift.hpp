// The operators on duty: what they remember having been told, on which their conditional requests
// build, and the records that they make of each answer.
#pragma once

#include <vector>

#include "gateway/core/submission.hpp"
#include "lab/scenario/workload.hpp"

namespace tidal::lab {

class Shift {
 public:
  explicit Shift(TurbineId turbines) : told_(turbines) {}

  [[nodiscard]] gateway::Submission submission_for(const OperatorRequest& request) const;

  // One for each turbine of the result, in order.
  std::vector<Requested> conclude(const OperatorRequest& request, const gateway::Submission& sent,
                                  TrueTime sent_at, const gateway::Result& result);

 private:
  std::vector<Revision> told_;  // the newest of each turbine
};

}  // namespace tidal::lab
