// The time by which history is filed. It cannot be UTC, which steps, nor the cycle, which leaps
// after a blackout. It runs with the gateway's steady clock, and the wall clock is asked only how
// long the gateway was down.
//
// Answers are put into UTC by counting back from the present. So correcting the wall clock corrects
// all of history with it, and never leaves a fold or a hole.
#pragma once

#include "gateway/core/calendar.hpp"
#include "gateway/storage/database.hpp"

namespace tidal::gateway {

// A time on this timeline.
using Filed = std::chrono::milliseconds;

class Timeline {
 public:
  // Goes on from what the database holds.
  Timeline(Database& database, const Calendar& now);

  // Notes where the three clocks stand.
  void record(const Calendar& now);

  [[nodiscard]] Filed present(const Calendar& now) const;
  [[nodiscard]] Filed of(UtcTime utc, const Calendar& now) const {
    return present(now) + (utc - now.utc);
  }
  [[nodiscard]] Filed of(Cycle cycle, const Calendar& now) const;
  [[nodiscard]] std::int64_t utc_ms(Filed filed, const Calendar& now) const {
    return milliseconds_of(now.utc + (filed - present(now)));
  }

 private:
  Database& database_;
  Filed ahead_of_local_{};
};

}  // namespace tidal::gateway
