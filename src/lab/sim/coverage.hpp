// How often each rare thing happened. A campaign that passes says nothing of what it never reached.
#pragma once

#include <map>
#include <string>

#include "lab/sim/simulation.hpp"

namespace tidal::lab::sim {

struct Reached {
  std::uint64_t times = 0;
  std::uint64_t seeds = 0;

  friend bool operator==(const Reached&, const Reached&) = default;
};

using Coverage = std::map<std::string, Reached>;

// Of one seed. Has every branch, including those that its runs did not reach.
Coverage coverage_of(const std::vector<Run>& runs);

}  // namespace tidal::lab::sim
