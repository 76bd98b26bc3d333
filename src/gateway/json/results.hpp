// What became of a submission, and why a call failed, as JSON. Anything short of success is a
// problem in the sense of RFC 9457, so a script that looks only at the HTTP status is not misled.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "gateway/core/submission.hpp"

namespace tidal::gateway {

enum class HttpStatus : unsigned {
  ok = 200,
  created = 201,
  accepted = 202,
  not_modified = 304,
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

// `gateway_timeout` if any outcome is unknown, or else `conflict` unless it succeeded.
HttpStatus status_of(const Result& result);

std::string to_json(const Result& result);
std::optional<Result> result_from(std::string_view json);

std::string problem_json(HttpStatus status, std::string_view detail);

// What a problem says, or the whole text if it is none.
std::string detail_of(std::string_view problem);

// Like "398 saved; 2 refused: no safe stop is latched".
std::string describe(const Result& result);

}  // namespace tidal::gateway
