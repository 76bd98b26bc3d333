// Which three hosts run each unit after a stage, given where they ran before it.
//
// Every replica that moves is a risk to a running turbine, so one moves only if its host is retired
// or for one of these aims, in this order: an even load, a third of each host's replicas leading,
// and the stage's `worst_pair`. Among placements that are otherwise equal, hosts share few units.
//
// A unit's seats move one at a time, in any order. So no seat moves to a zone that another seat of
// its unit is leaving, and the replicas fail apart at every step. In an array of three hosts or
// zones that leaves little freedom, and leaders may stay uneven.
#pragma once

#include "core/schedule/placement.hpp"

namespace tidal {

// `before` has the units of the stage before the config's last. A retired unit keeps its entry.
// Throws InputError if some replica has nowhere to go.
Placement rebalance(const Placement& before, const ArrayConfig& config, Random random);

}  // namespace tidal
