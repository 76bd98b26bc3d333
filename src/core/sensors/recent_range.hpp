// The least and the most that a value has been of late, in constant time and space.
#pragma once

#include <algorithm>
#include <array>

#include "core/base/time.hpp"

namespace tidal {

class RecentRange {
 public:
  // It remembers at least `span`, and about a third more. Until then the range includes zero.
  void add(double value, Duration elapsed, Duration span) {
    if (3 * newest_covers_ >= span) {
      std::shift_right(parts_.begin(), parts_.end(), 1);
      parts_[0] = {value, value};
      newest_covers_ = 0ns;
    }
    parts_[0] = {std::min(parts_[0].least, value), std::max(parts_[0].most, value)};
    newest_covers_ += elapsed;
  }

  [[nodiscard]] double least() const {
    return std::ranges::min(parts_, {}, &Extremes::least).least;
  }
  [[nodiscard]] double most() const { return std::ranges::max(parts_, {}, &Extremes::most).most; }

 private:
  struct Extremes {
    double least = 0;
    double most = 0;
  };

  std::array<Extremes, 4> parts_{};
  Duration newest_covers_{};
};

}  // namespace tidal
