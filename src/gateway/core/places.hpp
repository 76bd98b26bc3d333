// Where replicas are, and where the plan wants them. The two differ while a spare stands in for a
// dead host, and while the array grows. Only a unit's own decision says where its replicas are.
#pragma once

#include <vector>

#include "core/schedule/schedule.hpp"
#include "gateway/core/reconfigurer.hpp"

namespace tidal::gateway {

// By seat. The plan stands in until the unit has been heard deciding.
UnitHosts holders_of(TurbineId turbine, const TurbineView& view, const Schedule& schedule);

// A unit in which the host may hold a seat for all that this gateway knows, since it does not hear
// it.
std::optional<TurbineId> unit_in_doubt(HostId host, const ArrayView& array,
                                       const Schedule& schedule, LocalTime now);

std::vector<NodeId> replicas_held_by(HostId host, const ArrayView& array, const Schedule& schedule,
                                     LocalTime now);

// For each unit with a seat that may be off its planned host. Given a host, only for the seats that
// it holds or should hold.
std::vector<Goal> goals_of_plan(std::optional<HostId> host, const ArrayView& array,
                                const Schedule& schedule, LocalTime now);

}  // namespace tidal::gateway
