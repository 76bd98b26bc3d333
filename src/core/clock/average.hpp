// The fault-tolerant average of Kopetz and Ochsenreiter: drop the highest and the lowest, average
// the rest. Whatever one clock of four says, and to whomever, the result lies among the good ones.
#pragma once

#include <algorithm>
#include <numeric>

#include "core/base/bounded.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"

namespace tidal {

// How far other clocks are ahead of this one.
using Offsets = Bounded<Duration, limits::distant_peers>;

// The node's own clock takes part, at offset zero. With two others that makes a median; with fewer
// there is no telling who is wrong, and no correction.
constexpr Duration fault_tolerant_average(Offsets others) {
  if (others.size() < 2) return 0ns;
  constexpr Duration far = horizon / Offsets::capacity;  // so that the sum cannot overflow
  for (Duration& offset : others) offset = std::clamp(offset, -far, far);
  const auto [lowest, highest] = std::minmax_element(others.begin(), others.end());
  const Duration sum = std::accumulate(others.begin(), others.end(), 0ns);
  const Duration kept = sum - std::min(*lowest, 0ns) - std::max(*highest, 0ns);
  return kept / static_cast<int>(others.size() - 1);
}

struct Middle {
  Duration lower;
  Duration upper;
};

// Of an odd number, both are the median. There must be at least one.
constexpr Middle middle_two(Offsets offsets) {
  std::partial_sort(offsets.begin(), offsets.end(), offsets.end());
  return {offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]};
}

}  // namespace tidal
