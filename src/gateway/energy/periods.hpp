// The periods by which energy is reported: ten minutes for 31 days, and the UTC day for good.
#pragma once

#include <map>

#include "gateway/energy/accounting.hpp"

namespace tidal::gateway {

using PeriodLength = std::chrono::seconds;
inline constexpr PeriodLength ten_minutes = 10min;
inline constexpr PeriodLength one_day = 24h;

inline UtcTime start_of_period(UtcTime time, PeriodLength length) {
  return time - time.time_since_epoch() % length;
}

// From here on the log has ten-minute periods, and before it only days.
inline UtcTime first_detailed_day(UtcTime now) {
  return start_of_period(now, one_day) - 31 * one_day;
}

struct EnergyRow {
  UtcTime start;
  TurbineId turbine = 0;
  EnergyTotals totals;
};

// Shares `totals` evenly over the time from `from` to `to`, with nothing left over. Returns the
// parts of the periods that start in [first, end).
inline std::map<UtcTime, EnergyTotals> spread(const EnergyTotals& totals, UtcTime from, UtcTime to,
                                              PeriodLength length, UtcTime first = UtcTime::min(),
                                              UtcTime end = UtcTime::max()) {
  std::map<UtcTime, EnergyTotals> by_period;
  if (to <= from) {
    const UtcTime start = start_of_period(to, length);
    if (first <= start && start < end) by_period[start] = totals;
    return by_period;
  }
  const auto so_far = [&](UtcTime time) {
    return totals.scaled((std::clamp(time, from, to) - from) / (1.0 * (to - from)));
  };
  for (UtcTime start = std::max(start_of_period(from, length), first); start < std::min(to, end);
       start += length) {
    by_period[start] = so_far(start + length) - so_far(start);
  }
  return by_period;
}

}  // namespace tidal::gateway
