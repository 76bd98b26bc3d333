// The last step of an upgrade. Each unit decides for itself whether it can take a newer format. But
// a raise that reached only some would end the chance of a rollback and gain nothing, so a gateway
// first looks at the whole array.
#pragma once

#include "gateway/core/reconfigurer.hpp"

namespace tidal::gateway {

// The first replica that is not heard, or does not speak the format.
std::optional<NodeId> obstacle_to(Format format, const ArrayView& array, LocalTime now);

std::vector<Goal> goals_for(Format format, const ArrayView& array);

}  // namespace tidal::gateway
