#include "client/lock_order.hpp"

#include <nlohmann/json.hpp>

#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using OrderedJson = nlohmann::ordered_json;

// Either copy may have locked a turbine, so it is refused only if both were.
int rank_of(const OrderedJson& entry) {
  if (entry.at("outcome") == "refused") return 0;
  if (entry.at("outcome") != "saved") return entry.value("reason", "") == "unwitnessed" ? 2 : 1;
  return entry.value("confirmed", false) ? 4 : 3;
}

// `answer` with other entries, and with the status and the wording that those call for.
Reply with_results(Reply answer, const OrderedJson& results) {
  OrderedJson body = OrderedJson::parse(answer.body);
  body["results"] = results;
  const Result result = result_from(body.dump()).value_or(Result{});
  OrderedJson worded = OrderedJson::parse(to_json(result));
  for (const char* key : {"results", "holder", "record"}) {
    if (body.contains(key)) worded[key] = body[key];
  }
  answer.status = static_cast<unsigned>(status_of(result));
  answer.body = worded.dump();
  return answer;
}

Reply combined(const Reply& first, const Reply& second) {
  const auto earlier = OrderedJson::parse(first.body);
  OrderedJson results = OrderedJson::parse(second.body).at("results");
  for (std::size_t position = 0; OrderedJson & entry : results) {
    const OrderedJson& before = earlier.at("results").at(position++);
    if (rank_of(before) > rank_of(entry)) entry = before;
  }
  const bool is_on_record = earlier.value("/record/outcome"_json_pointer, "") == "saved";
  return with_results(is_on_record ? first : second, results);
}

// The other copy got no answer, and may have locked the turbines that refused this one.
Reply without_refusals(const Reply& answer) {
  OrderedJson results = OrderedJson::parse(answer.body).at("results");
  for (OrderedJson& entry : results) {
    if (entry.at("outcome") == "refused") entry["outcome"] = "unknown";
  }
  return with_results(answer, results);
}

Reply as_far_as_known(const Reply& answer) {
  return answer.may_have_been_read && result_from(answer.body) ? without_refusals(answer) : answer;
}

}  // namespace

// A gateway that hung drops the first copy, which could otherwise follow the repeat and its unlock.
// The repeat is the last, so it applies however late, and its outcome is unknown until then. But
// not if the first has locked a turbine, which could be unlocked before that.
Reply send_lock(const PostLock& post, std::optional<Cycle> last_cycle) {
  std::string path = "/api/v1/lock?unless_hung=1";
  if (last_cycle) path += "&last_cycle=" + std::to_string(last_cycle->value);
  Reply first = as_far_as_known(post(path, /*chooses_anew=*/false));
  const Result told = result_from(first.body).value_or(Result{});
  const bool lacks_a_unit = told.count(Reason::no_answer) + told.count(Reason::one_disk) > 0;
  const bool was_dropped = told.count(Reason::expired) > 0;
  const bool has_first = !told.turbines.empty();
  if ((has_first || !first.may_have_been_read) && !lacks_a_unit && !was_dropped) return first;
  if (told.count(RequestOutcome::saved) + told.count(Reason::unwitnessed) == 0)
    path = last_copy_path;
  // A gateway that got no answer now lists the unit as unheard, so a new choice falls on another.
  Reply second = as_far_as_known(post(path, /*chooses_anew=*/lacks_a_unit));
  if (result_from(second.body))
    return has_first ? combined(first, second) : without_refusals(second);
  if (!has_first || !second.may_have_been_read) return first;
  return told.count(Reason::expired) == told.turbines.size() ? second : without_refusals(first);
}

}  // namespace tidal::gateway
