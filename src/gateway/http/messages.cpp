#include "gateway/http/messages.hpp"

#include <boost/algorithm/string/predicate.hpp>

namespace tidal::gateway {

std::string_view header_in(const Headers& headers, std::string_view name) {
  for (const auto& [candidate, value] : headers) {
    if (candidate.size() == name.size() && boost::iequals(candidate, name)) return value;
  }
  return {};
}

HttpResponse json_response(std::string body, HttpStatus status) {
  return {status,
          status < HttpStatus::bad_request ? "application/json" : "application/problem+json",
          std::make_shared<const std::string>(std::move(body))};
}

HttpResponse problem_response(HttpStatus status, std::string_view detail) {
  return json_response(problem_json(status, detail), status);
}

HttpResponse stream_response(Broadcast& broadcast, EventFrame first) {
  return {.content_type = "text/event-stream",
          .body = first ? std::move(first) : std::make_shared<const std::string>(),
          .events = broadcast.subscribe()};
}

}  // namespace tidal::gateway
