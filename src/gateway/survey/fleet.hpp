// What a survey tells those who drain hosts and upgrade them.
#pragma once

#include "gateway/json/hosts.hpp"
#include "gateway/survey/survey.hpp"

namespace tidal::gateway {

// As the running program, gateway number `gateway`, sees it.
Fleet fleet_of(const Survey& survey, const Schedule& schedule, std::uint16_t gateway);

}  // namespace tidal::gateway
