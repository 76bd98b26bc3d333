// Scenarios in which seats move to other hosts: to a spare and back, or as the array is planned
// anew. Each is made from a seed's own scenario, and ends its faults within `span`.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "lab/sim/dice.hpp"

namespace tidal::lab::sim {

// Amid the other faults, hosts are away for longer than a spare waits, and engineers hand seats
// back whether or not those hosts have returned.
Scenario with_spares(Scenario scenario, Dice& dice, Duration span);

// A host dies at the start and never returns, so only its spare can make the units whole. The other
// faults come after that, and must not have been more than one at a time.
Scenario with_a_host_lost(Scenario scenario, Dice& dice, Duration span);

// The array grows, or a turbine or a host is retired, or one after the other.
Scenario with_stages(Scenario scenario, Dice& dice, Duration span);

// The site loses its power, and one disk, in the middle of a move that a slow disk draws out.
Scenario with_a_move_cut_short(Scenario scenario, Dice& dice);

}  // namespace tidal::lab::sim
