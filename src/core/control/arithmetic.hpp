// The little arithmetic that laws and physics share. None of it calls libm, whose last bits differ
// from one build to the next.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidal {

constexpr double squared(double value) { return value * value; }

// False for a NaN.
constexpr bool is_between(double value, double low, double high) {
  return value >= low && value <= high;
}

// As near to `target` as one gets from `from` in a step of at most `reach`.
constexpr double approach(double from, double target, double reach) {
  return std::clamp(target, from - reach, from + reach);
}

// The nearest integer, which must fit.
constexpr std::int32_t rounded(double value) {
  return static_cast<std::int32_t>(value < 0 ? value - 0.5 : value + 0.5);
}

}  // namespace tidal
