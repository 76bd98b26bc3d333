// What an engineer asks of `tidal grow` or `tidal retire`. It says where to end and not what to do,
// so a request that has been met already asks for nothing.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/schedule/stage.hpp"

namespace tidal {

struct StageRequest {
  std::optional<TurbineId> turbines;  // in all, with the retired ones
  // Each is "ADDRESS" or "ADDRESS:ZONE". On loopback, one number may say how many there are to be.
  std::vector<std::string> hosts;
  std::vector<std::string> spares;
  std::vector<std::string> plants;  // addresses only
  std::vector<TurbineId> retired_turbines;
  std::vector<HostId> retired_hosts;
  int worst_pair = 0;
};

// What is still to be done, if anything. New machines use the same ports as the first of their
// kind. Throws InputError.
std::optional<Stage> stage_for(const StageRequest& request, const ArrayConfig& config);

}  // namespace tidal
