#include "gateway/http/messages.hpp"

#include <boost/algorithm/string/predicate.hpp>

namespace tidal::gateway {

std::string_view header_in(const Headers& headers, std::string_view name) {
  for (const auto& [candidate, value] : headers) {
    if (candidate.size() == name.size() && boost::iequals(candidate, name)) return value;
  }
  return {};
}

HttpResponse text_response(std::string_view content_type, std::string body, HttpStatus status) {
  return {status, content_type, std::make_shared<const std::string>(std::move(body))};
}

HttpResponse json_response(std::string body, HttpStatus status) {
  const bool is_problem = status >= HttpStatus::bad_request;
  return text_response(is_problem ? "application/problem+json" : "application/json",
                       std::move(body), status);
}

HttpResponse problem_response(HttpStatus status, std::string_view detail) {
  return json_response(problem_json(status, detail), status);
}

HttpResponse stream_response(Broadcast& broadcast) {
  HttpResponse response = text_response("text/event-stream", "");
  response.events = broadcast.subscribe();
  return response;
}

}  // namespace tidal::gateway
