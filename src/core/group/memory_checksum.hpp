// The checksum of what a node remembers between wakes. It reads 11 kB of each replica twice in each
// cycle, which is the largest single cost of a controller (journal/cpu-of-a-group.md).
#pragma once

#include "core/base/hash.hpp"

namespace tidal {

// It is the same on every processor, and uses AVX2 on those that have it.
Hash memory_checksum(const Regions& regions);

}  // namespace tidal
