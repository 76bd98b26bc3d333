// Keeps a turbine that loses its disk from opening a cycle twice, even if its replicas restart too.
//
// Each replica saves a cycle of *resumption*, at which time goes on if no running clock has kept
// it. The cycles before that are *reserved*. A turbine opens only cycles near a time that a running
// replica has told it. And to a turbine that is not sampling, a replica calls its clock cold until
// its disk has reserved those cycles. While samples come, it renews the reservation long before
// that runs out, so a running turbine never waits for a disk.
//
// A replica with an empty disk reserves cycles only with its first state: until then it has no
// history whose cycles could be confused with later ones.
#pragma once

#include "core/base/time.hpp"

namespace tidal {

inline constexpr Duration reserved_span = 1h;
// A turbine opens no cycle that begins more than this after the latest time of any replica.
inline constexpr Duration longest_alone = 10min;
static_assert(2 * longest_alone < reserved_span / 2);

}  // namespace tidal
