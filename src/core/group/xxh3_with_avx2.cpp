// The system's xxHash is built for the oldest x86-64. This file builds it again with AVX2, and
// includes nothing else, so that no other inline function gets instructions that a processor lacks.
#ifdef __x86_64__

#include <immintrin.h>

#include <cstddef>
#include <cstdint>

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC target("avx2")
#endif

#define XXH_INLINE_ALL
#define XXH_VECTOR XXH_AVX2
#include <xxhash.h>

namespace tidal {

std::uint64_t xxh3_with_avx2(const void* bytes, std::size_t size) {
  return XXH3_64bits(bytes, size);
}

}  // namespace tidal

#ifdef __clang__
#pragma clang attribute pop
#endif

#endif
