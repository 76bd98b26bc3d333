// A fast hash (XXH3) that detects accidents: replicas that diverge, torn files and flipped bits.
// It does not resist forgery. core/wire/keys.hpp has the message authentication code that does.
#pragma once

#include <xxhash.h>

#include "core/base/codec.hpp"
#include "core/base/ids.hpp"

namespace tidal {

inline Hash hash_bytes(Bytes bytes) { return Hash{XXH3_64bits(bytes.data(), bytes.size())}; }

// Hashes the value's encoding, so padding and the compiler's layout do not affect the result.
template <typename T>
[[gnu::flatten]] Hash hash_of(const T& value, Format format = newest_format) {
  return hash_bytes(Encoded<T>{value, format}.bytes());
}

// The parts of a node's memory that its checksum covers, as raw bytes.
using Region = std::span<std::byte>;
using Regions = Bounded<Region, 24>;

// Adds the bytes from the start of `first` to the end of `last`. Both must lie in the same object
// or array.
template <typename First, typename Last>
void add_region(Regions& regions, First& first, Last& last) {
  regions.push_back({std::as_writable_bytes(std::span{&first, 1}).data(),
                     std::as_writable_bytes(std::span{&last, 1}).data() + sizeof(Last)});
}

void add_region(Regions& regions, auto& part) { add_region(regions, part, part); }

}  // namespace tidal
