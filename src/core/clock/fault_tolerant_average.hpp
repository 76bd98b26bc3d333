// The convergence function of the clock synchronization: the fault-tolerant average of Kopetz and
// Ochsenreiter ("Clock Synchronization in Distributed Real-Time Systems", 1987). Discard the
// highest and the lowest clock, and average the rest. With four clocks this equals the
// fault-tolerant midpoint of Welch and Lynch (1988).
//
// Masking f Byzantine clocks takes 3f + 1, so the four clocks of a unit mask one. Whatever that one
// reports, even something different to each reader, the result lies between two correct clocks.
#pragma once

#include <algorithm>
#include <numeric>

#include "core/base/bounded.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"

namespace tidal {

// How far other clocks are ahead of the local one.
using Offsets = Bounded<Duration, limits::distant_peers>;

// Returns the correction for the local clock, which takes part with an offset of zero. With two
// other clocks the result is the median. With fewer, a faulty clock cannot be told from a correct
// one, so there is no correction.
constexpr Duration fault_tolerant_average(Offsets others) {
  if (others.size() < 2) return 0ns;
  constexpr Duration limit = max_duration / Offsets::capacity;  // so that the sum cannot overflow
  for (Duration& offset : others) offset = std::clamp(offset, -limit, limit);
  const auto [lowest, highest] = std::minmax_element(others.begin(), others.end());
  const Duration sum = std::accumulate(others.begin(), others.end(), 0ns);
  const Duration kept = sum - std::min(*lowest, 0ns) - std::max(*highest, 0ns);
  return kept / static_cast<int>(others.size() - 1);
}

struct Medians {
  Duration lower;
  Duration upper;
};

// The two are equal for an odd number of offsets. There must be at least one.
constexpr Medians medians(Offsets offsets) {
  std::partial_sort(offsets.begin(), offsets.end(), offsets.end());
  return {offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]};
}

}  // namespace tidal
