#include "gateway/monitoring/timeline.hpp"

namespace tidal::gateway {
namespace {

// Even if the wall clock has gone back, a restart shows as a gap.
constexpr HistoryTime least_downtime = 2s;

// Array time drifts from the gateway's, so a new anchor is recorded every few minutes.
constexpr std::int64_t tolerated_drift_cycles = 2;

}  // namespace

Timeline::Timeline(Database& database, const ClockReadings& now) : database_(database) {
  HistoryTime time = now.utc.time_since_epoch();
  for (const auto& [last, utc_ms] :
       database.query<std::int64_t, std::int64_t>("SELECT at, utc FROM last_seen")) {
    time = HistoryTime{last} + std::max(now.utc - UtcTime{HistoryTime{utc_ms}}, least_downtime);
  }
  ahead_of_local_ = time - present(now);
}

void Timeline::record(const ClockReadings& now) {
  database_.execute("INSERT OR REPLACE INTO last_seen (rowid, at, utc) VALUES (1, ?, ?)",
                    present(now).count(), milliseconds_of(now.utc));
  if (now.cycle == Cycle{}) return;
  const auto newest = database_.query<std::uint64_t, std::int64_t>(
      "SELECT cycle, at FROM anchors ORDER BY rowid DESC LIMIT 1");
  for (const auto& [cycle, at] : newest) {
    const Cycle expected = Cycle{cycle} + (present(now) - HistoryTime{at}) / now.cycle_length;
    if (std::abs(now.cycle - expected) <= tolerated_drift_cycles) return;
  }
  database_.execute("INSERT INTO anchors VALUES (?, ?)", now.cycle.value, present(now).count());
}

HistoryTime Timeline::present(const ClockReadings& now) const {
  return std::chrono::floor<HistoryTime>(now.local.time_since_epoch()) + ahead_of_local_;
}

HistoryTime Timeline::of(Cycle cycle, const ClockReadings& now) const {
  const auto before = database_.query<std::uint64_t, std::int64_t>(
      "SELECT cycle, at FROM anchors WHERE cycle <= ? ORDER BY rowid DESC LIMIT 1", cycle.value);
  if (before.empty() || cycle + 2s / now.cycle_length > now.cycle) {
    return of(now.utc_of(cycle), now);
  }
  const auto [anchor, at] = before.front();
  return HistoryTime{at} +
         std::chrono::round<HistoryTime>(now.cycle_length * (cycle - Cycle{anchor}));
}

}  // namespace tidal::gateway
