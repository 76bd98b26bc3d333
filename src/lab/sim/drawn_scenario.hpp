// The scenarios that a seed stands for in a campaign.
//
// Faults drawn evenly from one big bag hide each other: a unit that is always down is never caught
// half-way through a takeover. So a seed first draws which few kinds of fault it uses and how they
// are timed, and only then the faults ("swarm testing"). Every fault ends. Operators then restart
// what has stopped, and last of all they send one setpoint to every turbine.
#pragma once

#include "lab/scenario/scenario.hpp"

namespace tidal::lab::sim {

// The seed's own faults, and for a few seeds a second scenario with ambushes. Those cannot be
// judged amid every fault, so they get a run of their own and take nothing from the first. So do
// stalls that spend the budget for ride-throughs.
std::vector<Scenario> draw_scenarios(std::uint64_t seed);

// That last setpoint, which no other request of a drawn scenario asks for.
inline constexpr double closing_percent = 87.5;

}  // namespace tidal::lab::sim
