// The gateway's answers about alarms, history, stops and the cluster, as text for a terminal.
#pragma once

#include <string>
#include <string_view>

namespace tidal::gateway {

std::string alarms_page(std::string_view json);
std::string alarm_page(std::string_view json);
std::string history_page(std::string_view json);
std::string stops_page(std::string_view json);
std::string cluster_page(std::string_view json);

}  // namespace tidal::gateway
