// Frames and records in few words: c is a cycle, e an epoch, v a revision, # a hash's last digits.
#pragma once

#include <string>

#include "record/records.hpp"

namespace tidal::lab::sim {

// Like r7.2@5 for seat 2 of unit 7 on host 5, t7 for its turbine, g0 for a gateway, and m9 for the
// monitor of host 9. A host that is not known is left out.
std::string describe(Instance instance);

std::string describe(const Stamp& stamp);
std::string describe(const Message& message);
std::string describe(const Record& record);

}  // namespace tidal::lab::sim
