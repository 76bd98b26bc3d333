// One stop with an idempotency key may reach its unit as several requests: it is issued again if it
// expires, and made anew if its key cannot be checked. Their ids differ only in the highest bits,
// so that the replicas can remember any of them as that key's stop.
#pragma once

#include <limits>

#include "core/wire/ground_state.hpp"

namespace tidal {

// Enough that a new key matches one of the remembered stops once in 10^13 times.
inline constexpr std::uint64_t key_bits_of_id = (std::uint64_t{1} << 48U) - 1;

constexpr RequestId key_part_of(RequestId id) {
  return RequestId{static_cast<std::uint64_t>(id) & key_bits_of_id};
}

// An id for the same key as `keyed`, which takes its remaining bits from `fresh`.
constexpr RequestId id_with_key_of(RequestId keyed, RequestId fresh) {
  return RequestId{static_cast<std::uint64_t>(key_part_of(keyed)) |
                   (static_cast<std::uint64_t>(fresh) & ~key_bits_of_id)};
}

// For a stop that is made although its key could not be checked. Every unit lets it pass, and none
// counts it as an isolated use, which no claim would explain.
inline constexpr KeyCheck waived_check{.shared_until = {std::numeric_limits<std::int64_t>::max()}};

}  // namespace tidal
