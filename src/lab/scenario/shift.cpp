#include "lab/scenario/shift.hpp"

#include <algorithm>

namespace tidal::lab {

gateway::Submission Shift::submission_for(const OperatorRequest& request) const {
  gateway::Submission submission{request.turbines, request.change};
  if (!request.conditional) return submission;
  for (const TurbineId turbine : request.turbines) submission.seen.push_back(told_[turbine]);
  return submission;
}

std::vector<Requested> Shift::conclude(const OperatorRequest& request,
                                       const gateway::Submission& sent, TrueTime sent_at,
                                       const gateway::Result& result) {
  std::vector<Requested> records;
  for (const gateway::TurbineResult& each : result.turbines) {
    Requested record{.request = result.id,
                     .change = request.change,
                     .curtailment = request.curtailment,
                     .outcome = each.outcome,
                     .revision = each.revision,
                     .start = each.start,
                     .due = request.due,
                     .sent = sent_at,
                     .named_start = result.start <= each.expiry ? result.start : Cycle{},
                     .before = each.before,
                     .conflict = each.current.has_value()};
    if (each.reissued_as != RequestId{}) record.request = each.reissued_as;
    if (!sent.seen.empty()) record.seen = sent.seen[records.size()];
    if (each.released_stop != Cycle{}) record.change.release_stop = each.released_stop;
    records.push_back(record);
    Revision& told = told_[each.turbine];
    told = std::max(told, each.current ? each.current->version.revision : each.revision);
  }
  return records;
}

}  // namespace tidal::lab
