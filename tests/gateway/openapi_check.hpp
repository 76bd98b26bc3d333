// Checks a response against spec/openapi.json. It knows as much of JSON Schema as that file uses,
// and is stricter in one way: a field that no schema names is a fault.
#pragma once

#include <string>
#include <vector>

namespace tidal::gateway {

// Each way in which the response is not as described, like "/entries/0/who is no string".
std::vector<std::string> schema_violations(const std::string& method, const std::string& target,
                                           unsigned status, const std::string& body);

}  // namespace tidal::gateway
