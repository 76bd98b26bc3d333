#include "lab/scenario/shift.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

// The earliest cycle in which docs/api.md lets a turbine start. It is worked out from that page,
// and not by the gateway's code, since the checker holds the gateway to it.
Cycle promised_start(Cycle named, Cycle own_expiry, const std::vector<Cycle>& sorted_expiries) {
  constexpr std::int64_t longest_wait_cycles = 10;
  if (sorted_expiries.empty()) return named;
  const std::int64_t behind = sorted_expiries[sorted_expiries.size() / 2] - own_expiry;
  if (behind <= longest_wait_cycles) return named;
  return named - Cycle{} > behind ? named - behind : Cycle{};
}

}  // namespace

gateway::Submission Shift::submission_for(const OperatorRequest& request) const {
  gateway::Submission submission{request.turbines, request.change};
  if (!request.conditional) return submission;
  for (const TurbineId turbine : request.turbines) submission.seen.push_back(told_[turbine]);
  return submission;
}

std::vector<Requested> Shift::conclude(const OperatorRequest& request,
                                       const gateway::Submission& sent, TrueTime sent_at,
                                       const gateway::Result& result) {
  std::vector<Cycle> expiries;
  for (const gateway::TurbineResult& each : result.turbines) {
    if (each.expiry != Cycle{}) expiries.push_back(each.expiry);
  }
  std::ranges::sort(expiries);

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
                     .named_start = promised_start(result.start, each.expiry, expiries),
                     .before = each.before,
                     .conflict = each.current.has_value()};
    if (!sent.seen.empty()) record.seen = sent.seen[records.size()];
    if (each.released_stop != Cycle{}) record.change.release_stop = each.released_stop;
    records.push_back(record);
    Revision& told = told_[each.turbine];
    told = std::max(told, each.current ? each.current->version.revision : each.revision);
  }
  return records;
}

}  // namespace tidal::lab
