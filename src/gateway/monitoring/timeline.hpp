// The time axis of history. It cannot be UTC, which steps, nor the cycle, which jumps after a
// blackout. It runs with the gateway's steady clock, and the wall clock is used only to tell how
// long the gateway was down.
//
// Answers are converted to UTC by counting back from the present. So correcting the wall clock
// corrects all of history with it, and never leaves an overlap or a hole. A clock that is wrong
// only since the restart has misjudged the downtime too, so that is worked out again when it steps.
#pragma once

#include <optional>

#include "gateway/link/array_view.hpp"
#include "gateway/store/database.hpp"

namespace tidal::gateway {

// A time on this timeline.
using HistoryTime = std::chrono::milliseconds;

// After a blackout, cycles begin again at a ceiling that was from 30 to 60 minutes ahead.
inline constexpr Duration shortest_leap = 25min;

// How one unit counts. It may have leapt without the others, or they without it.
struct UnitCount {
  Cycle cycle;            // now
  Cycle last_cold_start;  // its generation; zero unless it is deciding
};

// Whether a unit's present cycle is too far from the array's for that to date its events.
bool is_apart(Cycle cycle, const ClockReadings& now);

class Timeline {
 public:
  // Continues from what the database holds.
  Timeline(Database& database, const ClockReadings& now);

  // If the wall clock now gives another downtime, moves all that was recorded since the restart.
  void revise_downtime(const ClockReadings& now);

  // Records how the three clocks relate. Cycles have not leapt since `last_cold_start`. The cycle
  // must be zero unless the array is being heard.
  void record(const ClockReadings& now, Cycle last_cold_start);

  [[nodiscard]] HistoryTime present(const ClockReadings& now) const;
  [[nodiscard]] HistoryTime of(UtcTime utc, const ClockReadings& now) const {
    return present(now) + (utc - now.utc);
  }
  // None if cycles may have leapt both between this one and the last that the gateway heard before
  // it, and between it and the next.
  [[nodiscard]] std::optional<HistoryTime> of(Cycle cycle, const ClockReadings& now) const;
  // By a unit's own count, and not the array's. None if it may have leapt since that cycle.
  [[nodiscard]] std::optional<HistoryTime> of(Cycle cycle, UnitCount unit,
                                              const ClockReadings& now) const;
  [[nodiscard]] std::int64_t utc_ms(HistoryTime time, const ClockReadings& now) const {
    return milliseconds_of(now.utc + (time - present(now)));
  }

 private:
  struct Restart {
    HistoryTime last_seen;  // before it
    UtcTime last_seen_utc;
    LocalTime started;
    HistoryTime first_downtime;  // by the wall clock as it was then
    HistoryTime downtime;
    bool has_seen_cycles = false;
    Cycle first_missed;  // these two bound the cycles that the last anchor before it dates
    Cycle last_missed;
    Cycle last_seen_cycle;    // by that anchor
    Cycle first_heard_cycle;  // after it
  };

  struct Anchor {
    Cycle cycle;
    HistoryTime at;
  };

  void add(Anchor anchor);
  Anchor anchor_leap(Anchor last_heard, const ClockReadings& now);
  void note_missed_cycles(const ClockReadings& now);
  [[nodiscard]] Cycle last_counted_on(Anchor from, Anchor next, Duration cycle_length) const;

  Database& database_;
  HistoryTime ahead_of_local_{};
  std::optional<Anchor> last_heard_;
  Cycle last_cold_start_;
  std::optional<Restart> restart_;  // while the downtime rests on the wall clock alone
};

}  // namespace tidal::gateway
