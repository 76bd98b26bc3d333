#include "apps/cli/backed_up_stops.hpp"

#include <fmt/format.h>

#include "apps/cli/backup_calls.hpp"
#include "gateway/monitoring/status.hpp"

namespace tidal {

std::set<TurbineId> latched_turbines(gateway::Client& client) {
  const nlohmann::json status = send_with_retries(client, "GET", gateway::status_path);
  std::set<TurbineId> latched;
  for (const nlohmann::json& row : status.at("turbines")) {
    if (row.contains("stop")) latched.insert(row.at("turbine").get<TurbineId>());
  }
  return latched;
}

void BackedUpStops::add(const nlohmann::json& line) {
  if (line.value("ledger", "") == "accounts") alarms_.add(line.at("stretch"));
}

void BackedUpStops::switch_off_in(nlohmann::json& first_line) const {
  auto latched = first_line.value("latched", std::set<TurbineId>{});
  gateway::AlarmTable table;
  for (const gateway::AlarmEvent& event : alarms_.events) table.add(event);
  table.refresh();
  for (const auto& [point, occurrence] : table.active()) {
    if (point.kind == gateway::AlarmKind::safe_stop) latched.insert(point.subject);
  }
  nlohmann::json& turbines = first_line.at("turbines");
  std::erase_if(latched, [&](TurbineId turbine) {
    return turbine >= turbines.size() || !turbines[turbine].contains("setpoints");
  });
  for (const TurbineId turbine : latched) turbines[turbine]["setpoints"]["run"] = false;
  if (!latched.empty()) {
    fmt::print(stderr,
               "These turbines had a latched stop, and are switched off: {}. Order each to run "
               "once it is safe.\n",
               fmt::join(latched, ", "));
  }
  if (first_line.contains("latched")) return;
  fmt::print(stderr,
             "This backup shows only the latched stops that had an active alarm. Stop any other "
             "turbine that had one.\n");
}

}  // namespace tidal
