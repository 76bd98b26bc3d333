#include "gateway/orders/restraint.hpp"

#include "core/unit/interlock.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::gateway {

bool only_curtails(const Change& change, const Setpoints& present) {
  return change == Change{change.power_limit_w, change.speed_limit_urad_s} &&
         change.power_limit_w <= present.power_limit_w &&
         change.speed_limit_urad_s <= present.speed_limit_urad_s;
}

bool only_restrains(const Submission& order, const ArrayView& array, LocalTime now) {
  return std::ranges::all_of(order.turbines, [&](TurbineId turbine) {
    Change besides_stop = order.change_for(turbine);
    if (is_stop(besides_stop)) besides_stop.run.reset();
    return only_curtails(besides_stop, array.turbine(turbine, now).newest.setpoints);
  });
}

Submission restraining_part(Submission order, const ArrayView& array, LocalTime now) {
  std::vector<TurbineId> curtailed = order.turbines;
  std::erase_if(curtailed, [&](TurbineId turbine) {
    return !only_curtails(order.change_for(turbine), array.turbine(turbine, now).newest.setpoints);
  });
  return part_for(std::move(order), std::move(curtailed));
}

Submission part_for(Submission order, std::vector<TurbineId> turbines) {
  std::ranges::sort(turbines);
  if (is_stop(order.change)) {
    order.change = {.run = false};
    return order;
  }
  order.is_for_all = false;
  for (std::size_t position = order.turbines.size(); position-- > 0;) {
    if (std::ranges::binary_search(turbines, order.turbines[position])) continue;
    const auto drop_from = [position](auto& list) {
      if (position < list.size()) list.erase(list.begin() + static_cast<std::ptrdiff_t>(position));
    };
    drop_from(order.turbines);
    drop_from(order.seen);
    drop_from(order.seen_in);
    drop_from(order.known_stops);
    if (order.label) drop_from(order.label->expiries);
  }
  return order;
}

HttpResponse answer_to_whole(const Submission& whole, bool has_key, HttpResponse to_part) {
  const std::optional<Result> part = result_from(*to_part.body);
  if (!part) return to_part;
  // Another gateway may have carried out an earlier attempt in full.
  const bool is_sure = !has_key && is_first_attempt(whole);
  Result result = unsent(whole, is_sure ? RequestOutcome::refused : RequestOutcome::unknown,
                         Reason::not_allowed);
  result.id = part->id;
  result.start = part->start;
  if (is_stop(whole.change)) result.change = {.run = false};  // no other previous value is known
  for (TurbineResult one : part->turbines) {
    if (is_stop(whole.change) && one.is_saved_in_full()) one.reason = Reason::not_allowed;
    const auto place = std::ranges::find(result.turbines, one.turbine, &TurbineResult::turbine);
    (place == result.turbines.end() ? result.turbines.emplace_back() : *place) = std::move(one);
  }
  for (TurbineResult& one : result.turbines) {
    if (one.reason != Reason::not_allowed) continue;
    one.detail =
        "this gateway left its limits as they were, as it may have missed a revocation and the "
        "order raises one; try another gateway";
    if (has_key) {
      one.detail =
          "the gateway that took this order left its limits as they were, as it may have missed a "
          "revocation and the order raises one; send the rest under a new Idempotency-Key";
    }
  }
  const HttpResponse rewritten = json_response(to_json(result), status_of(result));
  to_part.status = rewritten.status;
  to_part.body = rewritten.body;
  return to_part;
}

}  // namespace tidal::gateway
