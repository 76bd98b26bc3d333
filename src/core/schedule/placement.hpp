// Placement: which three hosts run each group, and which of them leads. The units of a group are
// placed together, so the searches treat it as one unit that weighs as much as its size.
//
// A unit's replicas must be in different fault domains: on different hosts and, if the site has
// zones, in different zones. One host can then fail harmlessly, but two stop every unit that they
// share. So besides an even load, the aim is that no two hosts share many units.
#pragma once

#include <vector>

#include "core/base/random.hpp"
#include "core/schedule/schedule.hpp"

namespace tidal {

// Units start their cycles at this many different offsets; see Timetable.
inline constexpr std::size_t phases = 10;
constexpr std::size_t phase_of(std::size_t unit) { return unit % phases; }

using Placement = std::vector<UnitHosts>;  // by group, in their order

// Each host's fault domain, as a number. Without zones, every host is a zone of its own.
std::vector<HostId> number_zones(const std::vector<HostConfig>& hosts);

// The first placement of that many groups, as if they were of one size. Throws InputError if there
// are fewer than three fault domains.
Placement place_groups(std::size_t groups, const std::vector<HostConfig>& hosts, Random random);

// Rotates each unit's hosts so that its leader is replica 0. A leader does the most work, and only
// its failure can cost a cycle. So each host leads a third of its units, spread over the phases.
void choose_leaders(Placement& placement, std::size_t hosts, Random random);

// The placement after the config's last stage, given the one `before` it. A retired group keeps its
// entry. Throws InputError if some replica has nowhere to go.
//
// Every move is a risk to a running turbine. So a replica moves only if its host is retired, or for
// one of these aims, in this order: an even load, a third of each host's replicas leading, and the
// stage's `worst_pair`. Among placements that are otherwise equal, hosts share few units.
//
// A unit's replicas move one at a time, in any order. So that they are in different fault domains
// at every step, none moves to a zone that another is leaving. With only three hosts or zones that
// leaves little freedom, and leaders may stay uneven.
//
// A retired unit counts in its group's size until the whole group is retired. Loads are even once
// they differ by no more than the largest group.
Placement rebalance(const Placement& before, const std::vector<Group>& groups,
                    const ArrayConfig& config, Random random);

// Evens out a first placement of groups that differ in size. Nothing runs yet, so moves are free.
Placement balance_by_size(const Placement& first, const std::vector<Group>& groups,
                          const ArrayConfig& config, Random random);

}  // namespace tidal
