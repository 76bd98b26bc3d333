#include "client/first_order.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tidal {
namespace {

using Json = nlohmann::json;

// A held unit's setpoints may be from old disks.
bool has_current_orders(const Json& row) {
  return row.contains("run") && !row.value("awaits_locks", false) && !row.contains("hold");
}

// One that is ordered to run does not, while its stop is latched. None if that is not known.
std::optional<bool> does_turbine_run(const Json& row) {
  if (row.contains("stop")) return false;
  if (!has_current_orders(row)) return std::nullopt;
  if (row.at("run") == false) return false;
  return row.at("condition") == "commanded" ? std::optional{true} : std::nullopt;
}

// It runs if any older turbine does, or there is none. None while that is known of no turbine.
std::optional<bool> does_farm_run(const Json& rows, TurbineId first_added) {
  bool is_one_stopped = false;
  bool is_one_unknown = false;
  for (TurbineId id = 0; id < first_added; ++id) {
    const Json& row = rows.at(id);
    if (row.at("state") == "retired") continue;
    const std::optional<bool> runs = does_turbine_run(row);
    if (runs == true) return true;
    (runs.has_value() ? is_one_stopped : is_one_unknown) = true;
  }
  if (is_one_unknown && !is_one_stopped) return std::nullopt;
  return !is_one_stopped;
}

}  // namespace

// A new unit is held until every gateway has vouched for it. So by then each has it in its plan,
// and the export limit has room for it.
std::optional<gateway::Submission> first_order(const Json& rows, TurbineId first_added,
                                               const std::vector<TurbineId>& added) {
  const std::optional<bool> run = does_farm_run(rows, first_added);
  if (!run) return std::nullopt;
  gateway::Submission order{.change = {.run = run}};
  for (const TurbineId id : added) {
    if (!*run || has_current_orders(rows.at(id))) order.turbines.push_back(id);
  }
  if (order.turbines.empty()) return std::nullopt;
  if (*run) order.seen.assign(order.turbines.size(), Revision{});
  return order;
}

bool has_had_first_order(const gateway::TurbineResult& result) {
  return result.outcome == RequestOutcome::saved || result.reason == gateway::Reason::conflict ||
         (result.reason == gateway::Reason::locked && !result.has_no_holder);
}

std::string why_no_first_order(const Json& row) {
  const char* why = "has no order yet, as it or all the older turbines do not answer";
  if (row.value("awaits_export_limit", false)) {
    why =
        "waits for its share of the export limit; see `tidal export-limit`, and if that is "
        "unknown, set it again";
  } else if (row.value("awaits_locks", false)) {
    why = "is held until every gateway has vouched for it; see `tidal status`";
  }
  return fmt::format("turbine {} {}", row.at("turbine").get<int>(), why);
}

}  // namespace tidal
