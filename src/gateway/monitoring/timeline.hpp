// The time axis of history. It cannot be UTC, which steps, nor the cycle, which jumps after a
// blackout. It runs with the gateway's steady clock, and the wall clock is used only to tell how
// long the gateway was down.
//
// Answers are converted to UTC by counting back from the present. So correcting the wall clock
// corrects all of history with it, and never leaves an overlap or a hole.
#pragma once

#include "gateway/link/array_view.hpp"
#include "gateway/store/database.hpp"

namespace tidal::gateway {

// A time on this timeline.
using HistoryTime = std::chrono::milliseconds;

class Timeline {
 public:
  // Continues from what the database holds.
  Timeline(Database& database, const ClockReadings& now);

  // Records how the three clocks relate.
  void record(const ClockReadings& now);

  [[nodiscard]] HistoryTime present(const ClockReadings& now) const;
  [[nodiscard]] HistoryTime of(UtcTime utc, const ClockReadings& now) const {
    return present(now) + (utc - now.utc);
  }
  [[nodiscard]] HistoryTime of(Cycle cycle, const ClockReadings& now) const;
  [[nodiscard]] std::int64_t utc_ms(HistoryTime time, const ClockReadings& now) const {
    return milliseconds_of(now.utc + (time - present(now)));
  }

 private:
  Database& database_;
  HistoryTime ahead_of_local_{};
};

}  // namespace tidal::gateway
