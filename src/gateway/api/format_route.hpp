// The route by which an engineer ends an upgrade, and with it the chance of a rollback.
#pragma once

#include "gateway/api/reconfiguration_calls.hpp"
#include "gateway/core/gateway.hpp"

namespace tidal::gateway {

void add_format_route(ReconfigurationCalls& calls, const Gateway& gateway, const Loop& loop);

}  // namespace tidal::gateway
