#include "gateway/monitoring/timeline.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidal::gateway {
namespace {

// Even if the wall clock has gone back, a restart shows as a gap.
constexpr HistoryTime least_downtime = 2s;

// A cycle that is this recent is dated from the present, and not from an anchor.
constexpr Duration recent = 2s;

// Array time drifts from the gateway's, so a new anchor is recorded every few minutes.
constexpr std::int64_t tolerated_drift_cycles = 2;

// After a blackout, cycles begin again at a ceiling that was from 30 to 60 minutes ahead.
constexpr Duration least_leap = 25min;

// By way of a time that no row has, or a row could replace one that has yet to move.
void move_rows(Database& database, const char* table, std::int64_t after, std::int64_t by,
               std::string_view which = "true") {
  constexpr std::int64_t aside = std::int64_t{1} << 60;
  const std::string update =
      fmt::format("UPDATE OR REPLACE {} SET at = at + ? WHERE at > ? AND {}", table, which);
  database.execute(update, aside, after);
  database.execute(update, by - aside, aside / 2);
}

}  // namespace

Timeline::Timeline(Database& database, const ClockReadings& now) : database_(database) {
  HistoryTime time = now.utc.time_since_epoch();
  for (const auto& [last, utc_ms] :
       database.query<std::int64_t, std::int64_t>("SELECT at, utc FROM last_seen")) {
    const UtcTime last_utc{HistoryTime{utc_ms}};
    const HistoryTime downtime = std::max(now.utc - last_utc, least_downtime);
    restart_ = {HistoryTime{last}, last_utc, now.local, downtime, downtime};
    time = HistoryTime{last} + downtime;
  }
  ahead_of_local_ = time - present(now);
}

// A downtime below zero means that the clock was just as wrong before the restart.
void Timeline::revise_downtime(const ClockReadings& now) {
  if (!restart_) return;
  const HistoryTime measured = now.utc - restart_->last_seen_utc -
                               std::chrono::floor<HistoryTime>(now.local - restart_->started);
  const HistoryTime downtime =
      measured < -least_downtime ? restart_->first_downtime : std::max(measured, least_downtime);
  const auto shift =
      std::chrono::duration_cast<std::chrono::seconds>(downtime - restart_->downtime);
  if (shift == 0s) return;
  database_.transaction([&] {
    const auto last_second = std::chrono::floor<std::chrono::seconds>(restart_->last_seen);
    move_rows(database_, "trends", last_second.count(), shift.count());
    const auto move = [&](const char* table, std::string_view which) {
      move_rows(database_, table, restart_->last_seen.count(), HistoryTime{shift}.count(), which);
    };
    // What happened while the gateway was down was dated by the cycles from before, and stays.
    const std::string was_up = fmt::format("NOT BETWEEN {} AND {}", restart_->first_missed.value,
                                           restart_->last_missed.value);
    move("events", "cycle " + was_up);
    move("stops", "since " + was_up);
    for (const char* table : {"anchors", "last_seen"}) move(table, "true");
  });
  restart_->downtime += shift;
  ahead_of_local_ += shift;
}

void Timeline::record(const ClockReadings& now) {
  database_.execute("INSERT OR REPLACE INTO last_seen (rowid, at, utc) VALUES (1, ?, ?)",
                    present(now).count(), milliseconds_of(now.utc));
  if (now.cycle == Cycle{}) return;
  const auto newest = database_.query<std::uint64_t, std::int64_t>(
      "SELECT cycle, at FROM anchors ORDER BY rowid DESC LIMIT 1");
  for (const auto& [cycle, at] : newest) {
    const Cycle expected = Cycle{cycle} + (present(now) - HistoryTime{at}) / now.cycle_length;
    const std::int64_t drift_cycles = std::abs(now.cycle - expected);
    if (restart_ && !std::exchange(restart_->has_seen_cycles, true)) {
      restart_->first_missed = Cycle{cycle};
      restart_->last_missed = now.cycle - std::min(recent / now.cycle_length, now.cycle - Cycle{});
      restart_->last_missed = std::min(
          restart_->last_missed, last_counted_on({Cycle{cycle}, HistoryTime{at}},
                                                 {now.cycle, present(now)}, now.cycle_length));
      // Cycles that ran on meanwhile confirm the downtime.
      if (drift_cycles <= 2 * least_downtime / now.cycle_length) restart_.reset();
    }
    if (drift_cycles <= tolerated_drift_cycles) return;
  }
  if (restart_) restart_->has_seen_cycles = true;
  database_.execute("INSERT INTO anchors VALUES (?, ?)", now.cycle.value, present(now).count());
}

HistoryTime Timeline::present(const ClockReadings& now) const {
  return std::chrono::floor<HistoryTime>(now.local.time_since_epoch()) + ahead_of_local_;
}

// Cycles may have leapt between two anchors. One that is less than a leap before the second, or
// that the first would date after the second, is from after any leap. But none is counted back to
// before this gateway last ran, which would show that its downtime was misjudged.
Cycle Timeline::last_counted_on(Anchor from, Anchor next, Duration cycle_length) const {
  const std::int64_t between = next.cycle - from.cycle;
  if (between < least_leap / cycle_length) return next.cycle;
  std::int64_t counted_back =
      std::max(least_leap / cycle_length, between - (next.at - from.at) / cycle_length);
  if (restart_ && next.at > restart_->last_seen) {
    counted_back = std::min(counted_back, (next.at - restart_->last_seen) / cycle_length);
  }
  return next.cycle - std::min(counted_back, between);
}

HistoryTime Timeline::of(Cycle cycle, const ClockReadings& now) const {
  const auto before = database_.query<std::int64_t, std::uint64_t, std::int64_t>(
      "SELECT rowid, cycle, at FROM anchors WHERE cycle <= ? ORDER BY rowid DESC LIMIT 1",
      cycle.value);
  if (before.empty() || cycle + recent / now.cycle_length > now.cycle) {
    return of(now.utc_of(cycle), now);
  }
  const auto [row, first_cycle, first_at] = before.front();
  const Anchor from{Cycle{first_cycle}, HistoryTime{first_at}};
  Anchor next{now.cycle, present(now)};
  for (const auto& [next_cycle, at] : database_.query<std::uint64_t, std::int64_t>(
           "SELECT cycle, at FROM anchors WHERE rowid > ? ORDER BY rowid LIMIT 1", row)) {
    next = {Cycle{next_cycle}, HistoryTime{at}};
  }
  const Anchor& anchor = cycle > last_counted_on(from, next, now.cycle_length) ? next : from;
  return anchor.at + std::chrono::round<HistoryTime>(now.cycle_length * (cycle - anchor.cycle));
}

}  // namespace tidal::gateway
