// Tells laws apart by what they compute, so that replicas of different laws never share a unit.
#pragma once

#include "base/ids.hpp"
#include "control/law.hpp"

namespace tidal {

// Raise this with any change to what a law computes. The trial below notices most changes by
// itself, but no trial reaches every branch.
inline constexpr std::uint16_t law_version = 1;

// A hash of the version, the parameters, and all that the law commands and remembers in a fixed
// trial of two thousand steps.
Hash fingerprint_of(const ControlLaw& law);

}  // namespace tidal
