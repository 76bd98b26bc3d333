#include "gateway/json/results.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <functional>
#include <map>
#include <nlohmann/json.hpp>

#include "gateway/json/names.hpp"
#include "gateway/json/requests.hpp"
#include "gateway/json/values.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

Json entry_of(const TurbineResult& one, const Result& result) {
  Json entry{{"turbine", one.turbine}, {"outcome", name_of(one.outcome)}};
  if (one.outcome == RequestOutcome::saved) {
    entry["revision"] = one.revision.value;
    entry["start_cycle"] = one.start.value;
  } else {
    entry["reason"] = name_of(one.reason);
  }
  if (result.is_late(one)) entry["late"] = true;
  if (one.before) entry["previous"] = values_json(*one.before, result.change);
  if (one.current) {
    entry["current"] = values_json(one.current->setpoints, result.change);
    entry["current"]["revision"] = one.current->version.revision.value;
  }
  if (one.released_stop != Cycle{}) entry["stop"] = one.released_stop.value;
  // A client that knows nothing of this must not pair the new expiry with the old id.
  if (one.reissued_as != RequestId{}) entry["reissued"] = {{"id", to_text(one.reissued_as)}};
  Json& request = entry.contains("reissued") ? entry["reissued"] : entry;
  if (one.expiry != Cycle{}) request["expires_cycle"] = one.expiry.value;
  return entry;
}

TurbineResult from_entry(const Json& entry) {
  constexpr std::uint64_t none = 0;
  TurbineResult one{.turbine = entry.at("turbine").get<TurbineId>(),
                    .outcome = named(entry.value("outcome", ""), RequestOutcome::unknown),
                    .reason = named(entry.value("reason", ""), Reason::none),
                    .revision = {entry.value("revision", none)},
                    .start = {entry.value("start_cycle", none)},
                    .released_stop = {entry.value("stop", none)},
                    .expiry = {entry.value("expires_cycle", none)}};
  if (const auto reissued = entry.find("reissued"); reissued != entry.end()) {
    one.reissued_as = request_id_from(reissued->at("id").get<std::string>()).value_or(RequestId{});
    one.expiry = {reissued->value("expires_cycle", none)};
  }
  if (entry.contains("previous")) one.before = values_from(entry["previous"]);
  if (const auto current = entry.find("current"); current != entry.end()) {
    one.current = {{.revision = {current->at("revision")}}, values_from(*current)};
  }
  return one;
}

}  // namespace

HttpStatus status_of(const Result& result) {
  if (result.succeeded()) return HttpStatus::ok;
  const bool all_busy = result.count(Reason::busy) == result.turbines.size();
  if (result.count(RequestOutcome::unknown) > 0) {
    return all_busy ? HttpStatus::service_unavailable : HttpStatus::gateway_timeout;
  }
  return all_busy ? HttpStatus::too_many_requests : HttpStatus::conflict;
}

std::string to_json(const Result& result) {
  Json body = result.succeeded() ? Json::object() : problem(status_of(result), describe(result));
  body["id"] = to_text(result.id);
  if (result.start != Cycle{}) body["start_cycle"] = result.start.value;
  Json& entries = body["results"] = Json::array();
  for (const TurbineResult& one : result.turbines) entries.push_back(entry_of(one, result));
  return body.dump();
}

std::optional<Result> result_from(std::string_view json) try {
  const Json body = Json::parse(json);
  Result result{.id = request_id_from(body.at("id").get<std::string>()).value_or(RequestId{}),
                .start = {body.value("start_cycle", std::uint64_t{0})}};
  for (const Json& entry : body.at("results")) result.turbines.push_back(from_entry(entry));
  return result;
} catch (const Json::exception&) {
  return std::nullopt;
}

std::string describe(const Result& result) {
  std::map<std::pair<RequestOutcome, Reason>, std::size_t> counts;
  for (const TurbineResult& one : result.turbines) {
    if (!one.is_passed_over()) ++counts[{one.outcome, one.reason}];
  }
  std::vector<std::string> parts;
  for (const auto& [kind, count] : counts) {
    const auto [outcome, reason] = kind;
    parts.push_back(fmt::format("{} {}{}{}", count, name_of(outcome),
                                reason == Reason::none ? "" : ": ", explain(reason)));
  }
  const auto running = std::ranges::count_if(result.turbines, &TurbineResult::is_passed_over);
  if (running > 0) parts.push_back(fmt::format("{} needed no restart", running));
  const auto late =
      std::ranges::count_if(result.turbines, std::bind_front(&Result::is_late, &result));
  if (late > 0) {
    parts.push_back(fmt::format("{} started later than cycle {}", late, result.start.value));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace tidal::gateway
