// The kinds of draw that scenarios are made from. Never make two in one expression, unless braces
// order them: compilers differ in which they evaluate first.
#pragma once

#include <algorithm>
#include <bit>
#include <initializer_list>
#include <vector>

#include "core/base/random.hpp"
#include "core/base/time.hpp"

namespace tidal::lab::sim {

// Evenly from `low` to `high`.
inline Duration draw_between(Random& random, Duration low, Duration high) {
  return low + Duration{random.below(static_cast<std::uint64_t>((high - low).count()) + 1)};
}

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(Random{seed}.stream(0xd1ce)) {}

  bool chance(double probability) { return random_.chance(probability); }

  // In whole microseconds, which a scenario file holds exactly.
  Duration between(Duration low, Duration high) {
    return floor<std::chrono::microseconds>(draw_between(random_, low, high));
  }

  // Each doubling from `low` to `high` is about as likely as any other.
  Duration spread(Duration low, Duration high) {
    const auto doublings = std::bit_width(static_cast<std::uint64_t>((high - 1ns) / low));
    const Duration from = low * (std::int64_t{1} << random_.below(doublings));
    return between(from, std::min(2 * from, high));
  }

  template <typename T>
  T one_of(const std::vector<T>& choices) {
    return choices[random_.below(choices.size())];
  }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return one_of(std::vector<T>{choices});
  }

  // From one to `most` of them, perhaps with repeats.
  template <typename T>
  std::vector<T> some_of(const std::vector<T>& choices, std::uint64_t most) {
    std::vector<T> some(1 + random_.below(most));
    for (T& chosen : some) chosen = one_of(choices);
    return some;
  }

 private:
  Random random_;
};

}  // namespace tidal::lab::sim
