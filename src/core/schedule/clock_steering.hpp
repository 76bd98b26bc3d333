// How hard a clock is steered (core/clock/array_clock.cpp). The least clock bound that the planner
// accepts follows from these.
#pragma once

namespace tidal {

// Offset correction: the share of the fault-tolerant average by which a clock slews in each cycle.
// Drift that the rate correction cannot absorb leaves a standing offset, inversely proportional to
// this gain, and that offset uses up part of the bound.
inline constexpr double offset_gain = 0.22;

// Rate correction never changes a clock's rate by more than this.
inline constexpr double rate_limit_ppm = 500;

}  // namespace tidal
