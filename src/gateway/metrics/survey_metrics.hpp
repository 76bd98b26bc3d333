// The metrics that come from keeping watch: those of turbines, hosts and alarms. What is not
// current is left out, so that a graph has a gap and not a flat line.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "gateway/metrics/exposition.hpp"
#include "gateway/survey/survey.hpp"

namespace tidal::gateway {

void add_survey(Exposition& out, const Survey& survey);

// `counts` are those of SharedAlarms.
void add_alarms(Exposition& out, const nlohmann::json& counts);

}  // namespace tidal::gateway
