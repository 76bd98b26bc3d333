// Tells laws apart by what they compute, so that replicas of different laws never share a unit.
#pragma once

#include "base/ids.hpp"
#include "control/law.hpp"

namespace tidal {

// Raise this with any change to what a law computes. The trial below notices most changes by
// itself, but no trial reaches every branch.
inline constexpr std::uint16_t law_version = 1;

// Of the version, the parameters, and all that the law does and remembers in a fixed trial of a few
// thousand steps.
Hash fingerprint_of(const ControlLaw& law);

}  // namespace tidal
