// A second opinion on a schedule. It shares no logic with the planner: it looks only at the result
// and asks whether the promises could hold on it.
#pragma once

#include "core/schedule/schedule.hpp"

namespace tidal {

// Throws InputError, naming the first thing that is wrong.
void verify(const Schedule& schedule);
void verify(const Timing& timing);

// The tightest bound that clocks can keep, with this network delay and drift.
Duration least_clock_bound(const Timing& timing);

}  // namespace tidal
