// Why a call failed, in the one form that every route uses: a problem, as RFC 9457 defines it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace tidal::gateway {

enum class HttpStatus : unsigned {
  ok = 200,
  created = 201,
  accepted = 202,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  content_too_large = 413,
  misdirected_request = 421,
  unprocessable_content = 422,
  too_many_requests = 429,
  service_unavailable = 503,
  gateway_timeout = 504,
};

// The object, for an answer that has more to say, and its text.
nlohmann::ordered_json problem(HttpStatus status, std::string_view detail);
std::string problem_json(HttpStatus status, std::string_view detail);

// What a problem says, or the whole text if it is none.
std::string detail_of(std::string_view problem);

}  // namespace tidal::gateway
