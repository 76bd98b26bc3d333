// Reads what `tidal recordings --export` or `tidal trace` has printed, for a replay.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "core/schedule/signal_catalog.hpp"

namespace tidal::lab {

struct RecordedReadings {
  struct TimedValue {
    double time_s = 0;  // from the file's first row
    double value = 0;
  };

  double length_s = 0;
  // By standard input. A value that is empty or not good is left out. Only the flow is sure to have
  // any.
  std::array<std::vector<TimedValue>, standard_input::count> inputs;

  // On a straight line between its neighbours, or else the nearest. Zero if there is none.
  [[nodiscard]] double at(std::size_t input, double time_s) const;
};

// Throws InputError, which names `source` and the line.
RecordedReadings parse_readings(std::string_view csv, const std::string& source);

}  // namespace tidal::lab
