#include "gateway/orders/unrecorded_answer.hpp"

#include <nlohmann/json.hpp>

#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* lacks_entry =
    "it was applied, but no gateway is sure to keep its audit entry; check their disks";

void make_unknown(Json& entry) {
  for (const char* key :
       {"revision", "generation", "start_cycle", "late", "previous", "may_repeat", "confirmed"}) {
    entry.erase(key);
  }
  const std::string detail = entry.value("detail", "");
  entry["outcome"] = name_of(RequestOutcome::unknown);
  entry["reason"] = name_of(Reason::unwitnessed);
  entry["detail"] = detail.empty() ? lacks_entry : detail + "; " + lacks_entry;
}

}  // namespace

HttpResponse as_far_as_recorded(HttpResponse answer) {
  if (!answer.is_on_record || answer.is_on_record()) return answer;
  Json body = Json::parse(*answer.body);
  const auto fail = [&](const std::string& why) {
    answer.status = HttpStatus::gateway_timeout;
    body.update(problem(answer.status, why));
  };
  if (const std::optional<Result> result = result_from(*answer.body)) {
    if (result->count(RequestOutcome::saved) == 0) return answer;
    for (Json& entry : body["results"]) {
      if (entry["outcome"] == name_of(RequestOutcome::saved)) make_unknown(entry);
    }
    fail(describe(result_from(body.dump()).value_or(Result{})));
  } else if (answer.status >= HttpStatus::bad_request) {
    return answer;
  } else if (!body.contains("outcome")) {
    fail(lacks_entry);
  } else if (body["outcome"] == "saved") {
    body["outcome"] = "unknown";
  }
  std::erase_if(answer.headers, [](const auto& it) { return it.first == "Idempotent-Replayed"; });
  const HttpResponse rewritten = json_response(body.dump(), answer.status);
  answer.content_type = rewritten.content_type;
  answer.body = rewritten.body;
  return answer;
}

}  // namespace tidal::gateway
