// What became of a submission, as JSON. Anything short of success is a problem (problem.hpp), so a
// script that looks only at the HTTP status is not misled.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "gateway/core/submission.hpp"
#include "gateway/json/problem.hpp"

namespace tidal::gateway {

// `gateway_timeout` if any outcome is unknown, or else `conflict` unless it succeeded. If all the
// turbines were busy, those become `service_unavailable` and `too_many_requests`.
HttpStatus status_of(const Result& result);

std::string to_json(const Result& result);
std::optional<Result> result_from(std::string_view json);

// Like "398 saved; 2 refused: no safe stop is latched".
std::string describe(const Result& result);

}  // namespace tidal::gateway
