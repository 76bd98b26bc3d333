// The gateway's answers as text for a terminal, in the units that people use.
#pragma once

#include <string>
#include <string_view>

#include "gateway/core/submission.hpp"

namespace tidal::gateway {

std::string array_page(std::string_view array_json);
std::string turbine_page(std::string_view turbine_json);
std::string parameters_page(std::string_view law_json);
std::string result_page(const Result& result);

}  // namespace tidal::gateway
