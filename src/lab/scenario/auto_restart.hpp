// Decides when operators restart a stopped turbine without the scenario telling them to.
#pragma once

#include <map>

#include "lab/scenario/scenario.hpp"

namespace tidal::lab {

class AutoRestart {
 public:
  explicit AutoRestart(const Operators& operators) : operators_(operators) {}

  // Show it each turbine's latch whenever they look. While the same stop stays latched it says yes
  // again from time to time, since a unit without a majority cannot take the request. A stop
  // that may yet be ridden through is left alone, and not counted.
  bool is_due(TurbineId turbine, const Latch& latch, TrueTime now);

 private:
  struct Stops {
    Cycle latest;
    std::uint32_t count = 0;
    TrueTime next_try;
  };

  Operators operators_;
  std::map<TurbineId, Stops> stops_;
};

}  // namespace tidal::lab
