// Some branches lie behind four or five particular faults in a particular order, which random
// draws did not line up once in 108,000 seeds. An ambush fixes that order, and leaves the victims
// and the timing to the dice.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "lab/sim/dice.hpp"

namespace tidal::lab::sim {

// The scenario with ambushes that end within `span`, its array and other faults suited to them.
Scenario ambushed(Scenario scenario, Dice& dice, Duration span);

}  // namespace tidal::lab::sim
