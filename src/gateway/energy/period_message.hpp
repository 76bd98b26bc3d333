// One period of the energy log as JSON, for another gateway or a backup.
#pragma once

#include "gateway/energy/energy_log.hpp"

namespace tidal::gateway {

// "null" for none.
std::string to_message(const std::optional<EnergyPeriod>& period);

// Throws nlohmann::json::exception.
std::optional<EnergyPeriod> period_in(const std::string& message);

}  // namespace tidal::gateway
