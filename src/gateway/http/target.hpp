// Takes apart the target of a request, such as /api/v1/turbines/7/history?last_s=60.
#pragma once

#include "gateway/http/call.hpp"

namespace tidal::gateway {

std::string_view path_of(std::string_view target);

// Throws InputError if it is wrongly encoded.
UrlParameters query_of(std::string_view target);

// The segments of `path` that stand for the {names} of `pattern`, if it fits. Throws likewise.
std::optional<UrlParameters> match(std::string_view pattern, std::string_view path);

}  // namespace tidal::gateway
