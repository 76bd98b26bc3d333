#include "gateway/monitoring/unit_anchors.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration renewal_period = 1min;

// Two anchors that date a stop further apart than this cannot both be of its count of cycles.
constexpr Duration tolerated_difference = 2s;

}  // namespace

// Cycles may have gone back, so that two earlier generations have both passed through the stop's.
HistoryPlace UnitAnchors::place_of_stop(TurbineId turbine, Cycle since,
                                        const HistoryBatch& batch) const {
  const ClockReadings& now = batch.clocks;
  const HistoryTime present = timeline_.present(now);
  const HistoryPlace undated{present, false, present};
  if (const auto heard = batch.units_heard.find(turbine); heard != batch.units_heard.end()) {
    if (const auto at = timeline_.of(since, heard->second, now)) return {*at, true, present};
  }
  const std::int64_t leap_cycles = shortest_leap / now.cycle_length;
  std::optional<HistoryPlace> place;
  for (const auto& [generation, cycle, at] :
       database_.query<std::uint64_t, std::uint64_t, std::int64_t>(
           "SELECT generation, cycle, at FROM unit_anchors WHERE turbine = ? ORDER BY at",
           turbine)) {
    const Cycle first{generation == 0 ? cycle : generation};
    if (first - since >= leap_cycles || since - Cycle{cycle} >= leap_cycles) continue;
    const HistoryTime dated = HistoryTime{at} + std::chrono::round<HistoryTime>(
                                                    now.cycle_length * (since - Cycle{cycle}));
    const bool is_disputed = place && abs(dated - place->at) > tolerated_difference;
    if (is_disputed || dated > present + tolerated_difference) return undated;
    place = {dated, true, HistoryTime{at}};
  }
  return place.value_or(undated);
}

void UnitAnchors::record(const HistoryBatch& batch) {
  const ClockReadings& now = batch.clocks;
  for (const auto& [turbine, count] : batch.units_heard) {
    const auto [written, is_first] = written_.try_emplace(turbine);
    auto& [generation, renew_at] = written->second;
    if (!is_first && generation == count.last_cold_start && now.local < renew_at) continue;
    database_.execute(
        "INSERT INTO unit_anchors VALUES (?1, ?2, ?3, ?4) "
        "ON CONFLICT (turbine, generation) DO UPDATE SET cycle = ?3, at = ?4",
        turbine, count.last_cold_start.value, count.cycle.value, timeline_.present(now).count());
    written->second = {count.last_cold_start, now.local + renewal_period};
  }
}

}  // namespace tidal::gateway
