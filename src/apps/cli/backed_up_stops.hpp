// A latched stop lies on its turbine's own disk, so another site does not have it, and no order can
// give it one. The turbines that a backup shows as latched are switched off there instead.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "client/client.hpp"
#include "client/restored_alarms.hpp"

namespace tidal {

// For the backup's first line, under the key "latched".
std::set<TurbineId> latched_turbines(gateway::Client& client);

// Earlier releases listed no stops in a backup. Their alarms show those of the last 90 days.
class BackedUpStops {
 public:
  void add(const nlohmann::json& line);

  // Once every line is added. Changes the orders to run in the first, and says which.
  void switch_off_in(nlohmann::json& first_line) const;

 private:
  gateway::LoggedAlarms alarms_;
};

}  // namespace tidal
