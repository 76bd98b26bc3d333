// A stop is often first heard of after a blackout, when its unit has leapt. The array's cycle
// cannot date it if that unit was apart before the blackout, or is apart now. So this keeps how
// one unit counted when it was last heard, and before its last leap.
#pragma once

#include <optional>

#include "gateway/monitoring/timeline.hpp"

namespace tidal::gateway {

class OwnCounts {
 public:
  // For a unit that is being heard. `last_cold_start` is zero unless it is deciding.
  void observe(UnitCount unit, const ClockReadings& now);

  // The count that has this cycle, as if it had gone on until now. None if the array's will do.
  [[nodiscard]] std::optional<UnitCount> of(Cycle cycle, bool is_apart_now,
                                            const ClockReadings& now) const;

 private:
  struct HeardCount {
    Cycle first;  // there was no leap after this
    Cycle last;
    LocalTime heard;
    bool was_apart = false;

    [[nodiscard]] Cycle at(const ClockReadings& now) const {
      return last + (now.local - heard) / now.cycle_length;
    }
  };

  std::optional<HeardCount> present_, earlier_;
};

}  // namespace tidal::gateway
