#include "gateway/http/messages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "core/base/errors.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

std::string_view title_of(HttpStatus status) {
  switch (status) {
    case HttpStatus::ok: return "OK";
    case HttpStatus::created: return "Created";
    case HttpStatus::accepted: return "Accepted";
    case HttpStatus::bad_request: return "Bad Request";
    case HttpStatus::unauthorized: return "Unauthorized";
    case HttpStatus::forbidden: return "Forbidden";
    case HttpStatus::not_found: return "Not Found";
    case HttpStatus::method_not_allowed: return "Method Not Allowed";
    case HttpStatus::conflict: return "Conflict";
    case HttpStatus::content_too_large: return "Content Too Large";
    case HttpStatus::misdirected_request: return "Misdirected Request";
    case HttpStatus::unprocessable_content: return "Unprocessable Content";
    case HttpStatus::too_many_requests: return "Too Many Requests";
    case HttpStatus::service_unavailable: return "Service Unavailable";
    case HttpStatus::gateway_timeout: return "Gateway Timeout";
  }
  broken_invariant("a status has no title");
}

bool has_left(const std::weak_ptr<Subscription>& reader) { return reader.expired(); }

}  // namespace

Json problem(HttpStatus status, std::string_view detail) {
  return {{"type", "about:blank"},
          {"title", title_of(status)},
          {"status", status},
          {"detail", detail},
          {"from", "gateway"}};
}

std::string problem_json(HttpStatus status, std::string_view detail) {
  // The detail may quote a client, whose text need not be UTF-8.
  return problem(status, detail).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string detail_of(std::string_view problem) try {
  return Json::parse(problem).at("detail").get<std::string>();
} catch (const Json::exception&) {
  return std::string{problem};
}

std::size_t length_of(const TextPieces& pieces) {
  std::size_t length = 0;
  for (const auto& piece : pieces) length += piece->size();
  return length;
}

std::string joined(const TextPieces& pieces) {
  std::string text;
  text.reserve(length_of(pieces));
  for (const auto& piece : pieces) text += *piece;
  return text;
}

EventFrame event_frame(std::string_view event, std::string_view data) {
  return std::make_shared<const std::string>(fmt::format("event: {}\ndata: {}\n\n", event, data));
}

std::shared_ptr<Subscription> Broadcast::subscribe() {
  std::erase_if(subscriptions_, has_left);
  auto subscription = std::make_shared<Subscription>();
  subscriptions_.push_back(subscription);
  return subscription;
}

void Broadcast::publish(const EventFrame& frame) {
  for (const auto& reader : subscriptions_) {
    if (const auto subscription = reader.lock()) {
      subscription->unsent = frame;
      subscription->wake();
    }
  }
}

std::size_t Broadcast::readers() const {
  return subscriptions_.size() - std::ranges::count_if(subscriptions_, has_left);
}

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

HttpResponse json_response_of(const TextPieces& pieces) {
  HttpResponse response = json_response({});
  response.body = pieces.front();
  response.rest_of_body.assign(pieces.begin() + 1, pieces.end());
  return response;
}

HttpResponse problem_response(HttpStatus status, std::string_view detail) {
  return json_response(problem_json(status, detail), status);
}

HttpResponse stream_response(Broadcast& broadcast) {
  HttpResponse response = text_response("text/event-stream", "");
  response.events = broadcast.subscribe();
  response.headers.emplace_back("X-Accel-Buffering", "no");  // or nginx would hold frames back
  return response;
}

}  // namespace tidal::gateway
