#include "core/group/memory_checksum.hpp"

namespace tidal {

std::uint64_t xxh3_with_avx2(const void* bytes, std::size_t size);  // see xxh3_with_avx2.cpp

Hash memory_checksum(const Regions& regions) {
  auto* hash = XXH3_64bits;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) hash = xxh3_with_avx2;
#endif
  std::uint64_t sum = 0;
  for (const Region region : regions) sum += hash(region.data(), region.size());
  return Hash{sum};
}

}  // namespace tidal
