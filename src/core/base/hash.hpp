// A fast hash that detects accidents. It does not resist a forger; core/wire/keys.hpp does that.
#pragma once

#include "core/base/codec.hpp"
#include "core/base/ids.hpp"

namespace tidal {

Hash hash_bytes(Bytes bytes);

template <typename T>
[[gnu::flatten]] Hash hash_of(const T& value, Format format = newest_format) {
  return hash_bytes(Encoded<T>{value, format}.bytes());
}

// Pieces of a node's memory, as raw bytes, for a checksum over them.
using Region = std::span<std::byte>;
using Regions = Bounded<Region, 24>;

// From the start of `first` to the end of `last`, which must lie in one object or array.
template <typename First, typename Last>
void add_region(Regions& regions, First& first, Last& last) {
  regions.push_back({std::as_writable_bytes(std::span{&first, 1}).data(),
                     std::as_writable_bytes(std::span{&last, 1}).data() + sizeof(Last)});
}

void add_region(Regions& regions, auto& part) { add_region(regions, part, part); }

}  // namespace tidal
