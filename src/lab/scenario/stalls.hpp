// When a noisy machine pauses, and for how long. Lengths are log-normal with σ = 1, and any that
// would pass the maximum are cut down to it. The times in between are exponential, with the mean
// that makes the pauses, as cut down, the share of the time that was asked for.
#pragma once

#include <optional>

#include "lab/scenario/scenario.hpp"

namespace tidal::lab {

class StallSeries {
 public:
  struct Pause {
    TrueTime at;
    Duration length{};
  };

  StallSeries(const verb::Stall& stall, Random random, TrueTime from, TrueTime until);

  // Nothing once the series is over. No pause outlasts it.
  std::optional<Pause> next();

 private:
  verb::Stall stall_;
  Random random_;
  TrueTime running_from_;
  TrueTime until_;
};

// Those that stall together: all on each host, the plant, and each gateway.
std::vector<Instances> by_machine(const Instances& instances);

}  // namespace tidal::lab
