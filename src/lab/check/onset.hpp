// When a fault begins to cost its node. That is mostly when it strikes. But a pause may wait for a
// command that never comes, and a turbine's clock may skip cycles.
#pragma once

#include <optional>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// None for a pause that never began.
std::optional<Cycle> first_lost(const UnitRun& run, const Noted<Fault>& fault);

}  // namespace tidal::lab
