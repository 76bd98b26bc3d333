// From what a site engineer writes down to the schedule that every node follows.
#pragma once

#include <string_view>

#include "core/schedule/schedule.hpp"

namespace tidal {

// The same config gives the same schedule on every machine, so each host plans for itself.
// Each stage is planned from the one before it.
// Throws InputError unless the result passes the verifier.
Schedule plan(const ArrayConfig& config);

// Throws InputError unless an array may have `count` of these things.
void require_count(std::string_view things, std::size_t count, std::size_t least, std::size_t most);

}  // namespace tidal
