// Numbers that nobody can guess or repeat, from the kernel. core/base/random.hpp has the seeded
// kind.
#pragma once

#include "core/base/ids.hpp"

namespace tidal::os {

// Never zero, which ids keep for "none".
std::uint64_t random_bits();

// A name for one life of one node.
inline Incarnation draw_incarnation() { return Incarnation{random_bits()}; }

}  // namespace tidal::os
