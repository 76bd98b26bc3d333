// Seeded randomness that gives the same draws with every compiler and standard library.
#pragma once

#include <cstdint>

namespace tidal {

// SplitMix64. Not for secrets.
class Random {
 public:
  constexpr explicit Random(std::uint64_t seed) : state_(seed) {}

  constexpr std::uint64_t next() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15U;
    bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
    bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
    return bits ^ (bits >> 31U);
  }

  constexpr std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  constexpr double fraction() { return static_cast<double>(next() >> 11U) * 0x1p-53; }
  constexpr double between(double low, double high) { return low + (high - low) * fraction(); }
  constexpr bool chance(double probability) { return fraction() < probability; }

  // An independent generator for one purpose, so that its draws do not shift anyone else's.
  [[nodiscard]] constexpr Random stream(std::uint64_t purpose) const {
    return Random{Random{state_ ^ Random{purpose}.next()}.next()};
  }

 private:
  std::uint64_t state_;
};

}  // namespace tidal
