#include "client/lock_order.hpp"

#include <nlohmann/json.hpp>

#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

// A refusal of the repeat does not undo what the first attempt did at that turbine.
Reply combined(const Reply& first, Reply second) {
  const auto earlier = nlohmann::ordered_json::parse(first.body).at("results");
  auto body = nlohmann::ordered_json::parse(second.body);
  for (std::size_t position = 0; auto& entry : body.at("results")) {
    const auto& before = earlier.at(position++);
    if (entry.at("outcome") == "refused" && before.at("outcome") != "refused") entry = before;
  }
  second.body = body.dump();
  return second;
}

}  // namespace

// A gateway that hung drops the first copy, which could otherwise follow the repeat and its unlock.
// The repeat is the last, so it applies however late, and its outcome is unknown until then.
Reply send_lock(const PostLock& post) {
  Reply first = post("/api/v1/lock?unless_hung=1", /*chooses_anew=*/false);
  const Result told = result_from(first.body).value_or(Result{});
  const bool lacks_a_unit = told.count(Reason::no_answer) > 0;
  const bool was_dropped = told.count(Reason::expired) > 0;
  if (!first.may_have_been_read && !lacks_a_unit && !was_dropped) return first;
  // A gateway that got no answer now lists the unit as unheard, so a new choice falls on another.
  Reply second = post("/api/v1/lock", /*chooses_anew=*/lacks_a_unit);
  const std::optional<Result> result = result_from(second.body);
  if (!result) return was_dropped && second.may_have_been_read ? second : first;
  if (result->count(RequestOutcome::refused) == 0) return second;
  return was_dropped ? combined(first, std::move(second)) : first;
}

}  // namespace tidal::gateway
