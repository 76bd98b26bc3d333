#include "gateway/json/problem.hpp"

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

}  // namespace

Json problem(HttpStatus status, std::string_view detail) {
  return {
      {"type", "about:blank"}, {"title", title_of(status)}, {"status", status}, {"detail", detail}};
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

}  // namespace tidal::gateway
