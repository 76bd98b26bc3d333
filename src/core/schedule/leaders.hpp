// Which of its three hosts leads each unit. A leader does the most work, and its failure is the one
// that can cost a cycle, so every host should lead a third of its units, spread over the phases.
#pragma once

#include "core/schedule/placement.hpp"

namespace tidal {

// Moves each unit's leader to seat 0.
void choose_leaders(Placement& placement, std::size_t hosts, Random random);

}  // namespace tidal
