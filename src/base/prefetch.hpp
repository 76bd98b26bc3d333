// A node sleeps for most of a cycle, and wakes to find that its neighbours have pushed it out of
// the caches. Left alone it would wait for one line of memory after another. Asked for together,
// they arrive together. This is only ever a hint: see journal/asking-ahead.md for what it is worth.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace tidal {

inline constexpr std::size_t cache_line_bytes = 64;

// Inlined by force, since GCC otherwise finds that it has no effect, and drops the call.
[[gnu::always_inline]] inline void prefetch_bytes(std::span<const std::byte> bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += cache_line_bytes) {
    __builtin_prefetch(&bytes[at]);
  }
}

// The beginning of each. The rest of a large object is mostly room that is seldom used.
[[gnu::always_inline]] inline void prefetch_heads(const auto&... objects) {
  constexpr std::size_t head_bytes = 6 * cache_line_bytes;
  (prefetch_bytes(
       std::as_bytes(std::span{&objects, 1}).first(std::min(sizeof objects, head_bytes))),
   ...);
}

}  // namespace tidal
