// What a leader's fault costs depends on where in the cycle it falls. This tries every place.
#pragma once

#include <string>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace tidal::lab::sim {

// One leader's fault, in a run of its own.
struct Strike {
  Duration phase{};  // into the cycle
  std::uint64_t missed = 0;
  bool kept_promises = false;  // and stopped nothing
};

// The leader suffers `fault` for 50 ms, at each 50 us of the cycle.
std::vector<Strike> sweep_leader_fault(const Verb& fault, std::uint64_t seed, int horizon_cycles);

// Missed cycles per leader fault, and a line for each stretch of the cycle with the same cost.
std::string summarize(const std::vector<Strike>& strikes);

}  // namespace tidal::lab::sim
