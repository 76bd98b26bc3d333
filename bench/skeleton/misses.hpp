// How many cycles of one turbine went without a timely command, and how many in a row.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/ids.hpp"

namespace tidal::bench {

// Counts the cycles from `first` up to, but not including, `end`.
class Misses {
 public:
  Misses(Cycle first, Cycle end) : next_(first), end_(end) {}

  // In rising order. Any cycle that is passed over was missed.
  void served(Cycle cycle) {
    if (cycle < next_ || cycle >= end_) return;
    missed_ += cycle - next_;
    worst_gap_ = std::max(worst_gap_, cycle - next_);
    next_ = cycle + 1;
  }

  [[nodiscard]] std::int64_t missed() const { return missed_ + (end_ - next_); }
  [[nodiscard]] std::int64_t worst_gap() const { return std::max(worst_gap_, end_ - next_); }

 private:
  Cycle next_;
  Cycle end_;
  std::int64_t missed_ = 0;
  std::int64_t worst_gap_ = 0;
};

}  // namespace tidal::bench
