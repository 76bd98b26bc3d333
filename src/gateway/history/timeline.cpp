#include "gateway/history/timeline.hpp"

namespace tidal::gateway {
namespace {

// Even if the wall clock has gone back, a restart shows as a gap.
constexpr Filed least_downtime = 2s;

// Array time drifts from the gateway's, so it is pinned down anew every few minutes.
constexpr std::int64_t tolerated_drift_cycles = 2;

}  // namespace

Timeline::Timeline(Database& database, const Calendar& now) : database_(database) {
  Filed filed = now.utc.time_since_epoch();
  for (const auto& [last, utc_ms] :
       database.query<std::int64_t, std::int64_t>("SELECT at, utc FROM last_seen")) {
    filed = Filed{last} + std::max(now.utc - UtcTime{Filed{utc_ms}}, least_downtime);
  }
  ahead_of_local_ = filed - present(now);
}

void Timeline::record(const Calendar& now) {
  database_.execute("INSERT OR REPLACE INTO last_seen (rowid, at, utc) VALUES (1, ?, ?)",
                    present(now).count(), milliseconds_of(now.utc));
  if (now.cycle == Cycle{}) return;
  const auto newest = database_.query<std::uint64_t, std::int64_t>(
      "SELECT cycle, at FROM anchors ORDER BY rowid DESC LIMIT 1");
  for (const auto& [cycle, at] : newest) {
    const Cycle expected = Cycle{cycle} + (present(now) - Filed{at}) / now.cycle_length;
    if (std::abs(now.cycle - expected) <= tolerated_drift_cycles) return;
  }
  database_.execute("INSERT INTO anchors VALUES (?, ?)", now.cycle.value, present(now).count());
}

Filed Timeline::present(const Calendar& now) const {
  return std::chrono::floor<Filed>(now.local.time_since_epoch()) + ahead_of_local_;
}

Filed Timeline::of(Cycle cycle, const Calendar& now) const {
  const auto before = database_.query<std::uint64_t, std::int64_t>(
      "SELECT cycle, at FROM anchors WHERE cycle <= ? ORDER BY rowid DESC LIMIT 1", cycle.value);
  if (before.empty() || cycle + 2s / now.cycle_length > now.cycle) {
    return of(now.utc_of(cycle), now);
  }
  const auto [anchor, at] = before.front();
  return Filed{at} + std::chrono::round<Filed>(now.cycle_length * (cycle - Cycle{anchor}));
}

}  // namespace tidal::gateway
