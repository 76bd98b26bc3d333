// A schedule as `tidal plan` prints it, for people or as JSON.
#pragma once

#include <string>

#include "core/schedule/schedule.hpp"

namespace tidal {

std::string describe(const Schedule& schedule);          // a summary, the slots and the hosts
std::string describe_in_json(const Schedule& schedule);  // the same, and every unit in full

// What the stage in progress changes.
std::string describe_stage(const Schedule& schedule);

}  // namespace tidal
