#include "gateway/monitoring/timeline.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidal::gateway {
namespace {

// Even if the wall clock has gone back, a restart shows as a gap.
constexpr HistoryTime assumed_downtime = 2s;

// A cycle that is this recent is dated from the present, and not from an anchor.
constexpr Duration recent = 2s;

// Array time drifts from the gateway's, so a new anchor is recorded every few minutes.
constexpr std::int64_t tolerated_drift_cycles = 2;

HistoryTime downtime_for(HistoryTime measured) {
  return measured >= 0s ? measured : assumed_downtime;
}

// By way of a time that no row has, or a row could replace one that has yet to move.
void move_rows(Database& database, const char* table, std::int64_t after, std::int64_t by,
               std::string_view which = "true") {
  constexpr std::int64_t aside = std::int64_t{1} << 60;
  const std::string update =
      fmt::format("UPDATE OR REPLACE {} SET at = at + ? WHERE at > ? AND {}", table, which);
  database.execute(update, aside, after);
  database.execute(update, by - aside, aside / 2);
}

auto newest_anchor(Database& database) {
  return database.query<std::uint64_t, std::int64_t>(
      "SELECT cycle, at FROM anchors ORDER BY rowid DESC LIMIT 1");
}

}  // namespace

bool is_apart(Cycle cycle, const ClockReadings& now) {
  return cycle != Cycle{} && std::abs(cycle - now.cycle) > recent / now.cycle_length;
}

Timeline::Timeline(Database& database, const ClockReadings& now) : database_(database) {
  HistoryTime time = now.utc.time_since_epoch();
  for (const auto& [last, utc_ms] :
       database.query<std::int64_t, std::int64_t>("SELECT at, utc FROM last_seen")) {
    const UtcTime last_utc{HistoryTime{utc_ms}};
    const HistoryTime downtime = downtime_for(now.utc - last_utc);
    restart_ = {HistoryTime{last}, last_utc, now.local, downtime, downtime};
    time = HistoryTime{last} + downtime;
  }
  ahead_of_local_ = time - present(now);
  if (!restart_) return;
  for (const auto& [cycle, at] : newest_anchor(database)) {
    restart_->first_missed = Cycle{cycle};
    restart_->last_seen_cycle =
        Cycle{cycle} + (restart_->last_seen - HistoryTime{at}) / now.cycle_length;
  }
}

// A downtime below zero means that the clock was just as wrong before the restart.
void Timeline::revise_downtime(const ClockReadings& now) {
  if (!restart_) return;
  const HistoryTime measured = now.utc - restart_->last_seen_utc -
                               std::chrono::floor<HistoryTime>(now.local - restart_->started);
  const HistoryTime downtime =
      measured < -assumed_downtime ? restart_->first_downtime : downtime_for(measured);
  const auto shift =
      std::chrono::duration_cast<std::chrono::seconds>(downtime - restart_->downtime);
  if (shift == 0s) return;
  database_.transaction([&] {
    const auto last_second = std::chrono::floor<std::chrono::seconds>(restart_->last_seen);
    for (const char* table : {"trends", "signal_trends"})
      move_rows(database_, table, last_second.count(), shift.count());
    // Of what happened while the gateway was down, that stays which was dated by the cycles from
    // before. What was counted back moves, though it may have been dated before `last_seen`.
    const auto move = [&](const char* table, Cycle last_to_stay) {
      move_rows(
          database_, table, INT64_MIN, HistoryTime{shift}.count(),
          fmt::format("(at > {1} AND {0} NOT BETWEEN {2} AND {3} OR {0} > {4} AND {0} <= {5})",
                      "cycle", restart_->last_seen.count(), restart_->first_missed.value,
                      last_to_stay.value,
                      std::max(restart_->last_missed, restart_->last_seen_cycle).value,
                      restart_->first_heard_cycle.value));
    };
    move("events", restart_->last_missed);
    // A stop moves with the anchor that dated it.
    for (const char* table : {"stops", "recordings"}) {
      database_.execute(fmt::format("UPDATE {} SET at = at + ?1, counted_from = counted_from + ?1 "
                                    "WHERE counted_from > ?2",
                                    table),
                        HistoryTime{shift}.count(), restart_->last_seen.count());
    }
    move_rows(database_, "unit_anchors", restart_->last_seen.count(), HistoryTime{shift}.count());
    move("anchors", Cycle{});
    move_rows(database_, "last_seen", restart_->last_seen.count(), HistoryTime{shift}.count());
  });
  restart_->downtime += shift;
  ahead_of_local_ += shift;
}

void Timeline::record(const ClockReadings& now, Cycle last_cold_start) {
  database_.execute("INSERT OR REPLACE INTO last_seen (rowid, at, utc) VALUES (1, ?, ?)",
                    present(now).count(), milliseconds_of(now.utc));
  if (now.cycle == Cycle{}) return;
  last_cold_start_ = last_cold_start;
  const std::optional<Anchor> last_heard =
      std::exchange(last_heard_, Anchor{now.cycle, present(now)});
  for (const auto& [cycle, at] : newest_anchor(database_)) {
    const Cycle expected = Cycle{cycle} + (present(now) - HistoryTime{at}) / now.cycle_length;
    const std::int64_t drift_cycles = std::abs(now.cycle - expected);
    if (restart_ && !std::exchange(restart_->has_seen_cycles, true)) {
      // Cycles that ran on meanwhile confirm the downtime.
      if (drift_cycles <= 2 * assumed_downtime / now.cycle_length) {
        restart_.reset();
      } else {
        note_missed_cycles(now);
      }
    } else if (last_heard && drift_cycles >= recent / now.cycle_length) {
      anchor_leap(*last_heard, now);
    }
    if (drift_cycles <= tolerated_drift_cycles) return;
  }
  if (restart_) restart_->has_seen_cycles = true;
  add({now.cycle, present(now)});
}

void Timeline::add(Anchor anchor) {
  database_.execute("INSERT INTO anchors VALUES (?, ?)", anchor.cycle.value, anchor.at.count());
}

// Units cold-start after a blackout, so any leap was before the last cold start. That is anchored,
// and so is the last cycle heard, as those before it must not be counted back. Returns the anchor
// that follows the leap.
Timeline::Anchor Timeline::anchor_leap(Anchor last_heard, const ClockReadings& now) {
  add(last_heard);
  Anchor next{now.cycle, present(now)};
  if (last_cold_start_ - last_heard.cycle >= shortest_leap / now.cycle_length &&
      last_cold_start_ < now.cycle) {
    next = {last_cold_start_, next.at - std::chrono::round<HistoryTime>(
                                            now.cycle_length * (now.cycle - last_cold_start_))};
    add(next);
  }
  return next;
}

void Timeline::note_missed_cycles(const ClockReadings& now) {
  const Anchor from{restart_->last_seen_cycle, restart_->last_seen};
  const Anchor next = anchor_leap(from, now);
  restart_->first_missed = from.cycle;
  restart_->last_missed =
      std::min(now.cycle - std::min(recent / now.cycle_length, now.cycle - Cycle{}),
               last_counted_on(from, next, now.cycle_length));
  restart_->first_heard_cycle = now.cycle;
}

HistoryTime Timeline::present(const ClockReadings& now) const {
  return std::chrono::floor<HistoryTime>(now.local.time_since_epoch()) + ahead_of_local_;
}

// Cycles may have leapt between two anchors. One that is less than a leap before the second is from
// after any leap. So is one that the first would date after the second, unless counting it back
// would date it before this gateway last ran, which shows that its downtime was misjudged.
Cycle Timeline::last_counted_on(Anchor from, Anchor next, Duration cycle_length) const {
  const std::int64_t between = next.cycle - from.cycle;
  std::int64_t near = between < shortest_leap / cycle_length ? 0 : shortest_leap / cycle_length;
  std::int64_t late = near == 0 ? 0 : between - (next.at - from.at) / cycle_length;
  if (restart_ && from.cycle == restart_->first_missed) {
    const std::int64_t since_last_run = (next.at - restart_->last_seen) / cycle_length;
    const std::int64_t unseen = next.cycle - restart_->last_seen_cycle;
    near = std::max(std::min(near, since_last_run), std::min(unseen, shortest_leap / cycle_length));
    late = std::min(late, since_last_run);
  }
  return next.cycle - std::max<std::int64_t>(std::min(std::max(near, late), between), 0);
}

std::optional<HistoryTime> Timeline::of(Cycle cycle, const ClockReadings& now) const {
  const auto before = database_.query<std::int64_t, std::uint64_t, std::int64_t>(
      "SELECT rowid, cycle, at FROM anchors WHERE cycle <= ? ORDER BY rowid DESC LIMIT 1",
      cycle.value);
  const auto has_no_leap = [&](Cycle from, Cycle to) {
    return to - from < shortest_leap / now.cycle_length;
  };
  const bool follows_last_leap =
      last_cold_start_ != Cycle{} && has_no_leap(cycle, last_cold_start_);
  if (before.empty() || cycle + recent / now.cycle_length > now.cycle) {
    if (!follows_last_leap && !has_no_leap(cycle, now.cycle)) return std::nullopt;
    return of(now.utc_of(cycle), now);
  }
  const auto [row, first_cycle, first_at] = before.front();
  const Anchor from{Cycle{first_cycle}, HistoryTime{first_at}};
  Anchor next{now.cycle, present(now)};
  for (const auto& [next_cycle, at] : database_.query<std::uint64_t, std::int64_t>(
           "SELECT cycle, at FROM anchors WHERE rowid > ? ORDER BY rowid LIMIT 1", row)) {
    next = {Cycle{next_cycle}, HistoryTime{at}};
  }
  const Duration by_cycles = now.cycle_length * (next.cycle - from.cycle);
  const bool ran_on =
      abs(by_cycles - (next.at - from.at)) <= 2 * assumed_downtime + by_cycles / 1'000;
  if (!ran_on && !follows_last_leap && !has_no_leap(from.cycle, cycle) &&
      !has_no_leap(cycle, next.cycle)) {
    return std::nullopt;
  }
  const Anchor& anchor = cycle > last_counted_on(from, next, now.cycle_length) ? next : from;
  return anchor.at + std::chrono::round<HistoryTime>(now.cycle_length * (cycle - anchor.cycle));
}

std::optional<HistoryTime> Timeline::of(Cycle cycle, UnitCount unit,
                                        const ClockReadings& now) const {
  const Cycle counted_from = unit.last_cold_start == Cycle{} ? unit.cycle : unit.last_cold_start;
  if (counted_from - cycle >= shortest_leap / now.cycle_length ||
      cycle - unit.cycle > recent / now.cycle_length) {
    return std::nullopt;
  }
  return present(now) + std::chrono::round<HistoryTime>(now.cycle_length * (cycle - unit.cycle));
}

}  // namespace tidal::gateway
