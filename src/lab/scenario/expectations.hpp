// Holds a run to the limits that its scenario states.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace tidal::lab {

// A sentence for each figure of report.json that is over its limit, absent, or null as a
// simulation's CPU time is.
std::vector<std::string> missed_expectations(const Scenario& scenario,
                                             const nlohmann::json& report);

}  // namespace tidal::lab
