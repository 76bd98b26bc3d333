// Arithmetic for control laws and the plant model. Replicas must compute identical bits, so none of
// it calls libm, whose last bits differ from one build to the next.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidal {

constexpr double squared(double value) { return value * value; }

// False for a NaN.
constexpr bool is_between(double value, double low, double high) {
  return value >= low && value <= high;
}

// A rate limiter: moves from `from` towards `target` by at most `max_step`.
constexpr double approach(double from, double target, double max_step) {
  return std::clamp(target, from - max_step, from + max_step);
}

// The nearest integer, which must fit in 32 bits.
constexpr std::int32_t rounded(double value) {
  return static_cast<std::int32_t>(value < 0 ? value - 0.5 : value + 0.5);
}

}  // namespace tidal
