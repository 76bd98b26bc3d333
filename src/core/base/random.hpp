// Seeded random numbers that are the same with every compiler and standard library, which the
// distributions of <random> are not. The planner and the simulator both depend on that.
#pragma once

#include <cstdint>

namespace tidal {

// SplitMix64 (Steele, Lea and Flood, 2014). It is not suitable for secrets.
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

  // An independent generator for one purpose, whose draws do not shift those of any other.
  [[nodiscard]] constexpr Random stream(std::uint64_t purpose) const {
    return Random{Random{state_ ^ Random{purpose}.next()}.next()};
  }

 private:
  std::uint64_t state_;
};

}  // namespace tidal
