// An array's turbines are numbered from zero. A retired one keeps its number, so that no other's
// changes, and it keeps its entry in every list that is indexed by turbine.
#pragma once

#include <algorithm>
#include <vector>

#include "core/base/ids.hpp"

namespace tidal::gateway {

struct TurbineNumbers {
  TurbineId count = 0;             // with the retired ones
  std::vector<TurbineId> retired;  // sorted

  [[nodiscard]] bool is_retired(TurbineId turbine) const {
    return std::ranges::binary_search(retired, turbine);
  }

  // What an operator means by "all".
  [[nodiscard]] std::vector<TurbineId> in_service() const {
    std::vector<TurbineId> turbines;
    for (TurbineId turbine = 0; turbine < count; ++turbine) {
      if (!is_retired(turbine)) turbines.push_back(turbine);
    }
    return turbines;
  }
};

}  // namespace tidal::gateway
