// Tells laws apart by what they compute, so that all replicas of a unit run the same one.
#pragma once

#include "core/base/ids.hpp"
#include "core/control/installed_law.hpp"

namespace tidal {

// Raise this with any change to what a law computes. The trial below notices most changes by
// itself, but no trial reaches every branch.
inline constexpr std::uint16_t law_version = 2;

// A hash of the version, the name, the parameters, and all that the law commands and remembers in a
// fixed trial of two thousand steps. Every program of a build runs that trial as it starts, so a
// law that fails in it must not take the program down. It is then known by the rest alone.
Hash fingerprint_of(const ControlLaw& law, Guard guard = unguarded);

}  // namespace tidal
