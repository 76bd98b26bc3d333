#include "gateway/monitoring/own_counts.hpp"

#include <algorithm>

namespace tidal::gateway {

void OwnCounts::observe(UnitCount unit, const ClockReadings& now) {
  if (unit.cycle == Cycle{} || (present_ && unit.cycle == present_->last)) return;
  const std::int64_t step = present_ ? unit.cycle - present_->at(now) : 0;
  const bool has_jumped = std::abs(step) > 2s / now.cycle_length;
  if (has_jumped) earlier_ = step > 0 ? present_ : std::nullopt;
  if (has_jumped || !present_) present_ = {.first = unit.cycle};
  present_ = {std::max(present_->first, unit.last_cold_start), unit.cycle, now.local,
              is_apart(unit.cycle, now)};
}

std::optional<UnitCount> OwnCounts::of(Cycle cycle, bool is_apart_now,
                                       const ClockReadings& now) const {
  const std::int64_t leap = shortest_leap / now.cycle_length;
  for (const std::optional<HeardCount>& count : {present_, earlier_}) {
    if (!count || count->first - cycle >= leap || cycle - count->last >= leap) continue;
    if (!count->was_apart && !is_apart_now) return std::nullopt;
    return UnitCount{count->at(now), count->first};
  }
  return std::nullopt;
}

}  // namespace tidal::gateway
