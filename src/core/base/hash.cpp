#include "core/base/hash.hpp"

#include <xxhash.h>

namespace tidal {

Hash hash_bytes(Bytes bytes) { return Hash{XXH3_64bits(bytes.data(), bytes.size())}; }

}  // namespace tidal
