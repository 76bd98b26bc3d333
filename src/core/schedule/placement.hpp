// Which three hosts run each unit.
//
// One host may fail harmlessly, but two stop every unit that they share. So beyond keeping a unit's
// replicas apart and the load even, the aim is that no two hosts share many units.
#pragma once

#include <array>
#include <vector>

#include "core/base/random.hpp"
#include "core/schedule/schedule.hpp"

namespace tidal {

// Units take turns within the cycle, so that a host's replicas do not all wake at once.
inline constexpr std::size_t phases = 10;
constexpr std::size_t phase_of(std::size_t unit) { return unit % phases; }

using Placement = std::vector<UnitHosts>;

// Each host's zone, as a number. Where zones are not used, every host is a zone of its own.
std::vector<HostId> number_zones(const std::vector<HostConfig>& hosts);

// Throws InputError if there are fewer than three hosts, or zones.
Placement place_units(const ArrayConfig& config, Random random);

}  // namespace tidal
