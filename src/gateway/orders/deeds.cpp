#include "gateway/orders/deeds.hpp"

#include "core/unit/setpoint_state.hpp"
#include "gateway/json/requests.hpp"
#include "gateway/json/results.hpp"
#include "gateway/json/values.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

DeedOutcome outcome_of(const Result& result) {
  if (result.count(RequestOutcome::unknown) > 0) return DeedOutcome::unknown;
  if (result.succeeded()) return DeedOutcome::saved;
  return result.count(RequestOutcome::saved) > 0 ? DeedOutcome::partial : DeedOutcome::refused;
}

}  // namespace

Json shortened(const Json& list) {
  const bool alike = std::ranges::all_of(list, [&](const Json& each) { return each == list[0]; });
  return alike ? list[0] : list;
}

Deed deed_of(const std::string& action, const Submission& submission, const ArrayView& array,
             LocalTime now) {
  Json before;
  for (const TurbineId turbine : submission.turbines) {
    const TurbineView view = array.turbine(turbine, now);
    const bool is_known = view.condition != Condition::stale;
    before.push_back(is_known ? values_json(view.newest.setpoints, submission.change) : Json{});
  }
  return {.action = action,
          .turbines = submission.turbines,
          .before = shortened(before),
          .after = values_json(submission.change),
          .is_stop = is_stop(submission.change)};
}

Conclusion conclusion_of(const Result& result) {
  Conclusion conclusion{.outcome = outcome_of(result),
                        .detail = "request " + to_text(result.id) + ": " + describe(result)};
  std::vector<TurbineId> saved;
  Json before;
  for (const TurbineResult& one : result.turbines) {
    before.push_back(one.before ? values_json(*one.before, result.change) : Json{});
    if (one.outcome != RequestOutcome::saved) continue;
    saved.push_back(one.turbine);
    if (conclusion.cycle == Cycle{} || one.start < conclusion.cycle) conclusion.cycle = one.start;
  }
  if (!saved.empty() && saved.size() < result.turbines.size()) {
    conclusion.detail += "; saved at " + Json(saved).dump();
  }
  conclusion.before = shortened(before);
  // A list of nulls takes the place of the deed's guess, where a bare null would leave it standing.
  if (!saved.empty() && conclusion.before.is_null()) conclusion.before = before;
  return conclusion;
}

}  // namespace tidal::gateway
