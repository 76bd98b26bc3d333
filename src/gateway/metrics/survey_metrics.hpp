// The metrics that come from keeping watch: those of hosts, and of alarms.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "gateway/metrics/exposition.hpp"
#include "gateway/watch/survey.hpp"

namespace tidal::gateway {

// A host of which nothing is known is left out.
void add_hosts(Exposition& out, std::span<const HostSurvey> hosts);

// `counts` are those of SharedAlarms. While they are not known, they are left out.
void add_alarms(Exposition& out, const nlohmann::json& counts);

}  // namespace tidal::gateway
