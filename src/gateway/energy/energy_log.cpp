#include "gateway/energy/energy_log.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "os/store.hpp"

namespace tidal::gateway {
namespace {

// SQLite stores a small integer in few bytes and a zero in none, so a row takes about 50.
constexpr std::array<std::string_view, 2> migrations{R"(
  CREATE TABLE totals (length_s INT, start_ms INT, turbine INT,
                       energy_j INT, gap_energy_j INT, metered_ms INT,
                       full_ms INT, partial_ms INT, standby_ms INT, environment_ms INT,
                       shutdown_ms INT, maintenance_ms INT, outage_ms INT,
                       export_j INT, derate_j INT, stop_j INT, lock_j INT, fault_j INT,
                       PRIMARY KEY (length_s, start_ms, turbine)) WITHOUT ROWID;
  CREATE TABLE meters (turbine INTEGER PRIMARY KEY, utc_ms INT, cycle INT, energy_j INT);
  CREATE TABLE merged (gateway INT, length_s INT, until_ms INT, PRIMARY KEY (gateway, length_s));
  CREATE TABLE spans (start_ms INT, turbine INT, from_ms INT, from_cycle INT, from_j INT,
                      to_ms INT, to_cycle INT, to_j INT, energy_j INT, is_metered INT,
                      PRIMARY KEY (start_ms, turbine, from_ms, from_cycle)) WITHOUT ROWID;
  CREATE TABLE gaps (start_ms INT, turbine INT, from_ms INT, from_cycle INT, from_j INT,
                     to_ms INT, to_cycle INT, to_j INT, energy_j INT, is_metered INT);
  CREATE INDEX gaps_by_turbine ON gaps (turbine, to_ms);
  CREATE TABLE first_readings (turbine INTEGER PRIMARY KEY, utc_ms INT, cycle INT, energy_j INT);
  CREATE TABLE retirements (turbine INTEGER PRIMARY KEY, utc_ms INT))",
                                                     R"(
  ALTER TABLE totals ADD COLUMN unknown_loss_ms INT NOT NULL DEFAULT 0;
  CREATE TABLE stretches (start_ms INT, turbine INT, from_ms INT, from_cycle INT, to_cycle INT,
                          totals BLOB,
                          PRIMARY KEY (start_ms, turbine, from_ms, from_cycle)) WITHOUT ROWID;
  CREATE TABLE peers (gateway INTEGER PRIMARY KEY, run INT, lost_until_ms INT))"};

// As EnergyTotals::Columns.
constexpr auto column_names = std::to_array<std::string_view>(
    {"energy_j", "gap_energy_j", "metered_ms", "full_ms", "partial_ms", "standby_ms",
     "environment_ms", "shutdown_ms", "maintenance_ms", "outage_ms", "export_j", "derate_j",
     "stop_j", "lock_j", "fault_j", "unknown_loss_ms"});
static_assert(column_names.size() == EnergyTotals::Columns{}.size());

// Ten-minute periods are kept for so many days that have any, whatever the wall clock says.
constexpr int least_detailed_days = 33;

// Another gateway's readings may be this far ahead of those that this one has recorded.
constexpr std::chrono::seconds longest_unwritten = 10s;

// A row that has missed less of its period counts as whole.
constexpr std::int64_t least_missed_ms = 1'000;

// Two readings that are further apart are taken for a wrong clock, and nothing is made of them.
constexpr PeriodLength longest_gap = 366 * one_day;

std::string add_statement() {
  std::vector<std::string> sums;
  sums.reserve(column_names.size());
  for (const std::string_view name : column_names) {
    sums.push_back(fmt::format("{0} = {0} + excluded.{0}", name));
  }
  return fmt::format(
      "INSERT INTO totals (length_s, start_ms, turbine, {}) VALUES (?, ?, ?, {}) "
      "ON CONFLICT DO UPDATE SET {}",
      fmt::join(column_names, ", "), fmt::join(std::vector(column_names.size(), '?'), ", "),
      fmt::join(sums, ", "));
}

constexpr std::string_view rows_of_all_turbines =
    "SELECT start_ms, turbine, {} FROM totals WHERE length_s = ? AND start_ms >= ? AND start_ms < "
    "?";

// It hops from period to period, and so passes over no other turbine's rows.
constexpr std::string_view rows_of_one_turbine = R"(
  WITH RECURSIVE periods (start) AS (
    SELECT min(start_ms) FROM totals WHERE length_s = ?1 AND start_ms >= ?2
    UNION ALL
    SELECT (SELECT min(start_ms) FROM totals WHERE length_s = ?1 AND start_ms > start)
    FROM periods WHERE start < ?3)
  SELECT start_ms, turbine, {} FROM periods CROSS JOIN totals
  WHERE start < ?3 AND length_s = ?1 AND start_ms = start AND turbine = ?4)";

template <std::size_t... column>
void select_rows(Database& database, std::index_sequence<column...>,
                 const EnergyLog::VisitRow& visit, std::string_view sql, const auto&... values) {
  const auto take = [&](const auto& row) {
    visit({UtcTime{1ms * std::get<0>(row)}, std::get<1>(row),
           EnergyTotals::of({std::get<column + 2>(row)...})});
  };
  database.for_each_row<std::int64_t, TurbineId,
                        std::tuple_element_t<column, EnergyTotals::Columns>...>(
      take, fmt::format(fmt::runtime(sql), fmt::join(column_names, ", ")), values...);
}

// Shares `totals` evenly over the time from `from` to `to`, with nothing left over. Adds the parts
// of the periods that start in [first, end).
void spread(const EnergyTotals& totals, UtcTime from, UtcTime to, PeriodLength length,
            std::map<UtcTime, EnergyTotals>& by_period, UtcTime first = UtcTime::min(),
            UtcTime end = UtcTime::max()) {
  if (to <= from) {
    const UtcTime start = start_of_period(to, length);
    if (first <= start && start < end) by_period[start] += totals;
    return;
  }
  const auto so_far = [&](UtcTime time) {
    return totals.scaled((std::clamp(time, from, to) - from) / (1.0 * (to - from)));
  };
  for (UtcTime start = std::max(start_of_period(from, length), first); start < std::min(to, end);
       start += length) {
    by_period[start] += so_far(start + length) - so_far(start);
  }
}

// The ten minutes in which a span ends.
UtcTime period_of(const EnergyReading& end) { return start_of_period(end.at - 1ms, ten_minutes); }

bool is_well_before(UtcTime one, UtcTime other) {
  return (other - one) / 1ms > tolerated_skew / 1ms;
}

// Its place is then certain, even where the cycles have gone back.
bool follows_on(const EnergyReading& reading, const EnergySpan& span) {
  return span.from.cycle == reading.cycle && span.from.at == reading.at && reading.at < span.to.at;
}

bool is_believed(const EnergySpan& gap) { return gap.to.at - gap.from.at < longest_gap; }

// A gap by the wall clock alone.
bool is_clock_step(const EnergySpan& span, const AccountingRules& rules) {
  return span.is_gap && span.from.cycle < span.to.cycle &&
         span.to.cycle - span.from.cycle <= rules.longest_observed / rules.cycle_length &&
         abs(span.to.at - span.from.at) / 1ms > rules.longest_observed / 1ms;
}

enum class SpanTable : std::uint8_t { spans, gaps, last = gaps };

std::vector<EnergySpan> select_spans(Database& database, SpanTable table, std::string_view where,
                                     const auto&... values) {
  using std::int64_t, std::uint64_t;
  std::vector<EnergySpan> spans;
  for (const auto& [start_ms, turbine, from_ms, from_cycle, from_j, to_ms, to_cycle, to_j, energy_j,
                    is_metered] : database.query<int64_t, TurbineId, int64_t, uint64_t, uint64_t,
                                                 int64_t, uint64_t, uint64_t, int64_t, bool>(
           fmt::format("SELECT * FROM {} WHERE {}", name_among(table, "spans", "gaps"), where),
           values...)) {
    spans.push_back({turbine,
                     {UtcTime{1ms * from_ms}, Cycle{from_cycle}, from_j},
                     {UtcTime{1ms * to_ms}, Cycle{to_cycle}, to_j},
                     energy_j,
                     table == SpanTable::gaps,
                     is_metered});
  }
  return spans;
}

// Format 10 had no gaps. On a new disk it copied finished periods, but lacked the beginning of the
// running one. Its periods have become spans without cycles.
std::optional<EnergySpan> gap_in_converted_period(Database& database, const EnergySpan& theirs,
                                                  const AccountingRules& rules) {
  if (theirs.is_gap || theirs.to.cycle != Cycle{}) return std::nullopt;
  std::optional<EnergyReading> first;
  for (const SpanTable table : {SpanTable::gaps, SpanTable::spans}) {
    for (const EnergySpan& own :
         select_spans(database, table, "start_ms = ? AND turbine = ? AND to_cycle = 0",
                      milliseconds_of(period_of(theirs.to)), theirs.turbine)) {
      if (!first || own.from.at < first->at) first = own.from;
    }
  }
  if (!first || first->at - theirs.from.at <= 1s || first->meter_j <= theirs.from.meter_j)
    return std::nullopt;
  return gap_between(theirs.turbine, theirs.from, *first, rules);
}

// A row that is longer than its period was booked while a wall clock went back. It is better than
// none, and than one that is further from that length. A day of which we saw nothing may still have
// its share of a gap.
bool is_better(const EnergyTotals& theirs, const EnergyTotals& mine, PeriodLength length) {
  const std::int64_t excess_ms = theirs.observed_ms() - length / 1ms;
  if (mine.observed_ms() > 0 && excess_ms > 0 && excess_ms >= length / 1ms - mine.observed_ms())
    return false;
  if (length != one_day) return theirs.observed_ms() > mine.observed_ms();
  return theirs.observed_ms() > mine.observed_ms() + tolerated_skew / 1ms ||
         (mine.observed_ms() == 0 && theirs.metered_ms >= mine.metered_ms);
}

// A running period has lasted longer by a clock that is ahead, and our own readings will fill it.
EnergyTotals at_most(const EnergyTotals& totals, UtcTime::duration so_far) {
  const std::int64_t most_ms = std::max<std::int64_t>(so_far / 1ms, 0);
  if (totals.observed_ms() <= most_ms) return totals;
  return totals.scaled(static_cast<double>(most_ms) / static_cast<double>(totals.observed_ms()));
}

// Each of two gateways may have observed what the other missed. Where no stretches say when, the
// period had at least as much of each kind of time and loss as either saw. Clocks that differ also
// make rows differ, so no more is added than the better row has missed.
EnergyTotals united(EnergyTotals better, const EnergyTotals& other, UtcTime::duration so_far) {
  const std::int64_t missed_ms = so_far / 1ms - better.observed_ms();
  if (missed_ms < least_missed_ms) return better;
  EnergyTotals::Columns beyond = (other - better).columns();
  for (std::int64_t& each : beyond) each = std::max<std::int64_t>(each, 0);
  EnergyTotals more = EnergyTotals::of(beyond);
  more.energy_j = more.metered_ms = 0;
  // A loss that brings no time with it is one that both saw, and charged to different causes.
  using enum TimeCategory;
  constexpr std::array<TimeCategory, loss_causes> category_of_cause{
      partial_performance, partial_performance, requested_shutdown, scheduled_maintenance,
      forced_outage};
  for (std::size_t cause = 0; cause < loss_causes; ++cause) {
    const auto category = static_cast<std::size_t>(category_of_cause.at(cause));
    if (more.time_ms.at(category) < least_missed_ms) more.lost_j.at(cause) = 0;
  }
  return better += at_most(more, 1ms * missed_ms);
}

// A gateway that starts does not know what has stopped a turbine, and so charges its way back to
// power to nothing, or to a limit. So a row gets as much loss in all as the other has. But loss
// that the row has as energy is only in another period there, by a clock that differs, unless
// the other row ends that much earlier.
EnergyTotals with_losses_of(const EnergyTotals& other, EnergyTotals row, const Ratings& ratings) {
  const std::int64_t lag_ms = std::max<std::int64_t>(row.metered_ms - other.metered_ms, 0);
  EnergyTotals beyond{.lost_j = (other - row).lost_j};
  const std::int64_t elsewhere_j = row.energy_j - other.energy_j - lag_ms * ratings.power_w / 1'000;
  const std::int64_t lacking_j = beyond.lost_in_all_j() - std::max<std::int64_t>(elsewhere_j, 0);
  if (lacking_j <= 0) return row;
  for (std::int64_t& each : beyond.lost_j) each = std::max<std::int64_t>(each, 0);
  return row += beyond.scaled(static_cast<double>(lacking_j) /
                              static_cast<double>(beyond.lost_in_all_j()));
}

// What another gateway's row adds to ours, given what it observed in our gaps. The energy of ten
// minutes comes with their spans.
EnergyTotals to_add(const EnergyTotals& mine, const EnergyTotals& theirs,
                    const EnergyTotals& in_gaps, PeriodLength length, UtcTime::duration so_far,
                    const Ratings& ratings) {
  if (length == one_day || theirs.observed_ms() > length / 1ms) {
    EnergyTotals more = is_better(theirs, mine, length) ? theirs - mine : EnergyTotals{};
    if (length != one_day) more.energy_j = more.gap_energy_j = more.metered_ms = 0;
    return more;
  }
  so_far = std::min<UtcTime::duration>(so_far, length);
  EnergyTotals filled = mine;
  filled += at_most(in_gaps, so_far - 1ms * mine.observed_ms());
  // If it saw all that we did, its row replaces ours.
  const EnergyTotals& ours =
      filled.observed_ms() - theirs.observed_ms() < least_missed_ms ? mine : filled;
  EnergyTotals more = is_better(theirs, ours, length)
                          ? with_losses_of(filled, united(theirs, ours, so_far), ratings) - mine
                          : with_losses_of(theirs, united(ours, theirs, so_far), ratings) - mine;
  more.energy_j = more.gap_energy_j = more.metered_ms = 0;
  return more;
}

}  // namespace

Database& EnergyLog::open() {
  if (database_ && !database_->needs_reopening()) return *database_;
  database_.reset();
  if (log_.load()) ++reopenings_;
  Database database = Database::open_or_replace(file_, migrations);
  last_.clear();
  synced_turbines_ = 0;
  for (const auto& [turbine, utc_ms, cycle, meter_j] :
       database.query<TurbineId, std::int64_t, std::uint64_t, std::uint64_t>(
           "SELECT * FROM meters")) {
    last_[turbine] = {{UtcTime{1ms * utc_ms}, Cycle{cycle}, meter_j}};
  }
  log_ = database.log();
  return database_.emplace(std::move(database));
}

void EnergyLog::sync() const {
  if (file_.empty()) return;
  const std::shared_ptr<WriteAheadLog> log = log_;
  if (!log) throw DiskError(file_.string() + " is not open", false);
  log->sync();
}

void EnergyLog::change(const std::function<void(LastReadings&)>& work) try {
  Database& database = open();
  LastReadings last = last_;
  database.transaction([&] { work(last); });
  last_ = std::move(last);
} catch (const DiskError& error) {
  if (error.is_damage()) database_.reset();  // the next opening renames it
  throw;
}

void EnergyLog::record(const ReadingsByTurbine& readings, UtcTime now) {
  const UtcTime today = start_of_period(now, one_day);
  change([&](LastReadings& last) {
    for (const auto& [turbine, added] : readings) record(turbine, added, last);
    if (today != pruned_on_) prune(now);
  });
  pruned_on_ = today;
  sync_first_readings();
}

// This includes those that were found in the file, which a crash may have left unsynced.
void EnergyLog::sync_first_readings() {
  if (file_.empty() || last_.size() == synced_turbines_) return;
  open().sync();
  const std::filesystem::path folder = absolute(file_).parent_path();
  if (!os::sync_folder_and_path(folder)) {
    throw DiskError(folder.string() + " cannot be synced", false);
  }
  synced_turbines_ = last_.size();
}

void EnergyLog::record(TurbineId turbine, std::span<const EnergyReading> readings,
                       LastReadings& last) {
  if (last.try_emplace(turbine, LastReading{readings.front()}).second) {
    save_reading("first_readings", turbine, readings.front());
    last.at(turbine).outage = gap_between(turbine, readings.front(), readings.front(), rules_);
    readings = readings.subspan(1);
  }
  record_stretches(turbine, readings, last.at(turbine));
  auto& [before, span, outage, stepped, stretch] = last.at(turbine);
  const UtcTime first_period = period_of(before);
  std::map<UtcTime, EnergyTotals> by_period;
  for (const EnergyReading& after : readings) {
    const bool is_seen = is_observed(before, after, rules_);
    if (span && (!is_seen || period_of(span->to) != period_of(after))) {
      save(*span);
      span.reset();
    }
    if (is_seen) {
      const EnergyTotals totals = totals_between(before, after, rules_);
      spread(totals, before.at, after.at, ten_minutes, by_period);
      span = {turbine, span ? span->from : before, after,
              totals.energy_j + (span ? span->energy_j : 0)};
    } else {
      record_gap(gap_between(turbine, before, after, rules_), outage, stepped);
    }
    before = after;
  }
  if (span) save(*span);
  for (const auto& [start, totals] : by_period) add(ten_minutes, {start, turbine, totals});
  if (period_of(before) != first_period) forget_stretches_if_whole(turbine, first_period);
  save_reading("meters", turbine, before);
}

void EnergyLog::record_stretches(TurbineId turbine, std::span<const EnergyReading> readings,
                                 LastReading& last) {
  std::optional<EnergyStretch>& stretch = last.stretch;
  const EnergyReading* before = &last.reading;
  for (const EnergyReading& after : readings) {
    const bool is_seen = is_observed(*before, after, rules_) && after.point;
    if (stretch && (!is_seen || period_of(*before) != period_of(after) ||
                    stretch->ends_before(after.point->category))) {
      save_stretch(open(), period_of(*before), *stretch);
      stretch.reset();
    }
    if (is_seen) {
      if (!stretch) stretch = EnergyStretch{turbine, before->at, before->cycle};
      stretch->extend(after.cycle, totals_between(*before, after, rules_));
    }
    before = &after;
  }
  if (stretch) save_stretch(open(), period_of(*before), *stretch);
}

void EnergyLog::forget_stretches_if_whole(TurbineId turbine, UtcTime period) {
  for (const EnergyRow& row : rows(ten_minutes, period, period + ten_minutes, turbine)) {
    if (ten_minutes / 1ms - row.totals.observed_ms() >= least_missed_ms) continue;
    open().execute("DELETE FROM stretches WHERE start_ms = ? AND turbine = ?",
                   milliseconds_of(period), turbine);
  }
}

// A gateway may start with a wrong clock, which then misdates the end of its outage and so all the
// energy of it. If the cycles bear out the clock's later steps, that end moves with their sum. On
// a new disk the outage ends at the first reading, and nothing speaks against any step.
void EnergyLog::record_gap(EnergySpan gap, std::optional<EnergySpan>& outage,
                           UtcTime::duration& stepped) {
  if (!is_clock_step(gap, rules_)) {
    redate_earlier_gaps(gap);
    outage = gap;
    stepped = {};
  } else if (outage) {
    const UtcTime::duration step = clock_gain(gap, rules_);
    const UtcTime::duration earlier = std::exchange(stepped, stepped + step);
    const UtcTime::duration gain = clock_gain(*outage, rules_);
    const UtcTime::duration length = outage->to.at - outage->from.at;
    const bool is_undone = abs(stepped) / 1ms <= rules_.longest_observed / 2ms;
    const bool is_borne_out =
        !is_undone && length + stepped >= 0s && (length < 0s || abs(gain + stepped) < abs(gain));
    if (is_borne_out) {
      forget_spans(gap.turbine, outage->to, {gap.from.at - earlier, gap.from.cycle});
      forget_spans(gap.turbine, {outage->to.at + earlier, outage->to.cycle}, gap.from);
      gap.from.at += step;
    }
    if (is_borne_out || outage->from.cycle == outage->to.cycle) {
      move_end(*outage, std::exchange(stepped, {}));
    }
    // The outage may have been one of those gaps, and then it must not move again.
    const std::optional<Cycle> since = is_borne_out ? std::nullopt : redate_earlier_gaps(gap);
    if (since && *since <= outage->to.cycle) outage.reset();
  } else {
    redate_earlier_gaps(gap);
  }
  if (is_believed(gap)) save(gap);
}

// If the clock was corrected in `gap`, this moves its start, and every other end of a gap that the
// wrong clock dated. Returns the cycle of the first of those.
std::optional<Cycle> EnergyLog::redate_earlier_gaps(EnergySpan& gap) {
  if (!disagrees_with_cycles(gap, rules_)) return std::nullopt;
  const auto [first_read] = open().query<std::uint64_t>(
      "SELECT coalesce(min(cycle), 0) FROM first_readings WHERE turbine = ?", gap.turbine)[0];
  const auto select_by_cycles = [&] {
    const auto last = static_cast<std::int64_t>(gap.from.cycle.value);
    return select_spans(open(), SpanTable::gaps,
                        "turbine = ? AND to_cycle BETWEEN ? AND ? ORDER BY to_cycle DESC",
                        gap.turbine, last - longest_wrong_clock / rules_.cycle_length, last);
  };
  while (const auto part =
             partial_correction_in(gap, select_by_cycles(), Cycle{first_read}, rules_)) {
    correct(gap, *part);
  }
  const std::vector<EnergySpan> earlier =
      select_spans(open(), SpanTable::gaps,
                   "turbine = ? AND to_ms BETWEEN ? AND ? AND to_cycle <= ? ORDER BY to_cycle DESC",
                   gap.turbine, milliseconds_of(gap.from.at - longest_wrong_clock),
                   milliseconds_of(gap.from.at), gap.from.cycle.value);
  const std::optional<ClockCorrection> found =
      correction_in(gap, earlier, Cycle{first_read}, rules_);
  if (!found) return std::nullopt;
  correct(gap, *found);
  return found->first.to.cycle;
}

void EnergyLog::correct(EnergySpan& gap, ClockCorrection correction) {
  forget_spans(gap.turbine, correction.first.to, gap.from);
  move_end(correction.first, correction.step);
  for (EnergySpan& each : correction.between) {
    remove(each);
    each.from.at += correction.step;
    each.to.at += correction.step;
    save(each);
  }
  gap.from.at += correction.step;
}

// What was read by a wrong clock stays where it was booked, but is not passed on.
void EnergyLog::forget_spans(TurbineId turbine, const EnergyReading& from,
                             const EnergyReading& to) {
  open().execute(
      "DELETE FROM spans WHERE start_ms BETWEEN ? AND ? AND turbine = ? AND from_cycle >= ? "
      "AND to_cycle <= ?",
      milliseconds_of(period_of(from)), milliseconds_of(period_of(to)), turbine, from.cycle.value,
      to.cycle.value);
}

void EnergyLog::move_end(EnergySpan& outage, UtcTime::duration by) {
  // Other gateways' spans may have left only its last part.
  std::vector<EnergySpan> parts =
      select_spans(open(), SpanTable::gaps, "turbine = ? AND to_ms = ? AND to_cycle = ?",
                   outage.turbine, milliseconds_of(outage.to.at), outage.to.cycle.value);
  if (!is_believed(outage) && outage.from.cycle != outage.to.cycle) parts = {outage};
  outage.to.at += by;
  open().execute("UPDATE first_readings SET utc_ms = ? WHERE turbine = ? AND cycle = ?",
                 milliseconds_of(outage.to.at), outage.turbine, outage.to.cycle.value);
  for (EnergySpan& part : parts) {
    remove(part);
    part.to.at = outage.to.at;
    if (is_believed(part)) save(part);
  }
}

void EnergyLog::remove(const EnergySpan& gap) {
  open().execute(
      "DELETE FROM gaps WHERE turbine = ? AND to_ms = ? AND from_ms = ? AND from_cycle = ?",
      gap.turbine, milliseconds_of(gap.to.at), milliseconds_of(gap.from.at), gap.from.cycle.value);
}

void EnergyLog::save_reading(std::string_view table, TurbineId turbine,
                             const EnergyReading& reading) {
  open().execute(fmt::format("INSERT OR REPLACE INTO {} VALUES (?, ?, ?, ?)", table), turbine,
                 milliseconds_of(reading.at), reading.cycle.value, reading.meter_j);
}

void EnergyLog::save(const EnergySpan& span) {
  open().execute(fmt::format("INSERT OR REPLACE INTO {} VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                             span.is_gap ? "gaps" : "spans"),
                 milliseconds_of(period_of(span.to)), span.turbine, milliseconds_of(span.from.at),
                 span.from.cycle.value, span.from.meter_j, milliseconds_of(span.to.at),
                 span.to.cycle.value, span.to.meter_j, span.energy_j, span.is_metered);
}

// Saves a span that the totals do not hold yet.
void EnergyLog::book(const EnergySpan& span) {
  save(span);
  if (span.is_gap) return;
  std::map<UtcTime, EnergyTotals> by_period;
  spread(span.totals(), span.from.at, span.to.at, ten_minutes, by_period);
  for (const auto& [start, totals] : by_period) add(ten_minutes, {start, span.turbine, totals});
}

// A gap that is too old to be filled goes into its days for good.
void EnergyLog::prune(UtcTime now) {
  const auto oldest_kept = open().query<std::int64_t>(
      "SELECT DISTINCT start_ms FROM totals WHERE length_s = ? ORDER BY start_ms DESC "
      "LIMIT 1 OFFSET ?",
      one_day.count(), least_detailed_days - 1);
  if (oldest_kept.empty()) return;
  const std::int64_t until_ms =
      std::min(std::get<0>(oldest_kept.front()), milliseconds_of(first_detailed_day(now)));
  for (const EnergySpan& gap : select_spans(open(), SpanTable::gaps, "start_ms < ?", until_ms)) {
    std::map<UtcTime, EnergyTotals> by_day;
    spread(gap.totals(), gap.from.at, gap.to.at, one_day, by_day);
    for (const auto& [start, totals] : by_day) add(one_day, {start, gap.turbine, totals});
  }
  open().execute("DELETE FROM gaps WHERE start_ms < ?", until_ms);
  open().execute("DELETE FROM spans WHERE start_ms < ?", until_ms);
  open().execute("DELETE FROM stretches WHERE start_ms < ?", until_ms);
  open().execute("DELETE FROM totals WHERE length_s = ? AND start_ms < ?", ten_minutes.count(),
                 until_ms);
}

// Ten minutes are added to their day as well.
void EnergyLog::add(PeriodLength length, const EnergyRow& row) {
  static const std::string statement = add_statement();
  std::apply(
      [&](auto... values) {
        open().execute(statement, length.count(), milliseconds_of(row.start), row.turbine,
                       values...);
      },
      row.totals.columns());
  if (length != one_day) {
    add(one_day, {start_of_period(row.start, one_day), row.turbine, row.totals});
  }
}

void EnergyLog::for_each_part(PeriodLength length, UtcTime from, UtcTime to,
                              std::optional<TurbineId> turbine, const VisitRow& visit) {
  const auto select = [&](std::string_view sql, auto... which) {
    select_rows(open(), std::make_index_sequence<column_names.size()>{}, visit, sql, length.count(),
                milliseconds_of(from), milliseconds_of(to), which...);
  };
  if (turbine) {
    select(rows_of_one_turbine, *turbine);
  } else {
    select(rows_of_all_turbines);
  }
  for (const EnergySpan& gap :
       select_spans(open(), SpanTable::gaps,
                    "to_ms >= ? AND min(from_ms, to_ms) < ? AND turbine = coalesce(?, turbine)",
                    milliseconds_of(from), milliseconds_of(to), turbine)) {
    std::map<UtcTime, EnergyTotals> by_period;
    spread(gap.totals(), gap.from.at, gap.to.at, length, by_period, from, to);
    for (const auto& [start, totals] : by_period) visit({start, gap.turbine, totals});
  }
}

std::vector<EnergyRow> EnergyLog::rows(PeriodLength length, UtcTime from, UtcTime to,
                                       std::optional<TurbineId> turbine) {
  std::map<TurbineId, std::map<UtcTime, EnergyTotals>> all;
  for_each_part(length, from, to, turbine,
                [&](const EnergyRow& part) { all[part.turbine][part.start] += part.totals; });
  std::vector<EnergyRow> rows;
  for (const auto& [id, by_period] : all) {
    for (const auto& [start, totals] : by_period) rows.push_back({start, id, totals});
  }
  return rows;
}

UtcTime EnergyLog::counted_until(TurbineId turbine, UtcTime now) const {
  const auto found = last_.find(turbine);
  if (found == last_.end()) return now;
  const EnergyReading& last = found->second.reading;
  const bool is_seen = last.point && (now - last.at) / 1ms <= rules_.longest_observed / 1ms;
  return is_seen ? std::min(last.at, now) : now;
}

void EnergyLog::note_retired(TurbineId turbine, UtcTime now) {
  open().execute("INSERT OR IGNORE INTO retirements VALUES (?, ?)", turbine, milliseconds_of(now));
}

// A new disk gets no readings for old days, but only their totals.
UtcTime EnergyLog::first_read_at(TurbineId turbine, UtcTime now) {
  const auto read =
      open().query<std::int64_t>("SELECT utc_ms FROM first_readings WHERE turbine = ?", turbine);
  const UtcTime first = read.empty() ? now : UtcTime{1ms * std::get<0>(read.front())};
  const std::vector<EnergyRow> days = rows(one_day, {}, start_of_period(first, one_day), turbine);
  if (days.empty()) return first;
  return days.front().start + one_day - 1ms * days.front().totals.observed_ms();
}

UtcTime EnergyLog::retired_at(TurbineId turbine) {
  const auto noted =
      open().query<std::int64_t>("SELECT utc_ms FROM retirements WHERE turbine = ?", turbine);
  if (!noted.empty()) return UtcTime{1ms * std::get<0>(noted.front())};
  return last_.contains(turbine) ? last_.at(turbine).reading.at : UtcTime{};
}

std::optional<EnergyPeriod> EnergyLog::first_period(PeriodLength length, UtcTime from, UtcTime to) {
  const std::int64_t from_ms = milliseconds_of(from);
  const auto [first_ms] = open().query<std::optional<std::int64_t>>(
      "SELECT min(start_ms) FROM totals WHERE length_s = ? AND start_ms >= ? AND start_ms < ?",
      length.count(), from_ms, milliseconds_of(to))[0];
  UtcTime start = first_ms ? UtcTime{1ms * *first_ms} : to;
  if (length == one_day) {
    for (const EnergySpan& gap : select_spans(open(), SpanTable::gaps, "to_ms > ? AND from_ms < ?",
                                              from_ms, milliseconds_of(start))) {
      start = std::min(start, std::max(start_of_period(gap.from.at, one_day), from));
    }
  }
  if (start >= to) return std::nullopt;
  EnergyPeriod period{start, rows(length, start, start + length)};
  for (const auto& [turbine, utc_ms] : open().query<TurbineId, std::int64_t>(
           "SELECT * FROM retirements WHERE utc_ms >= ? AND utc_ms < ?", from_ms,
           milliseconds_of(start + length))) {
    period.retirements[turbine] = UtcTime{1ms * utc_ms};
  }
  if (length == one_day) return period;
  period.stretches = stretches_of(open(), start);
  for (const SpanTable table : {SpanTable::gaps, SpanTable::spans}) {
    std::ranges::copy(
        select_spans(open(), table, "start_ms BETWEEN ? AND ?", from_ms, milliseconds_of(start)),
        std::back_inserter(period.spans));
  }
  // A gap is filed under the period in which it ends, which may not be asked for yet.
  std::ranges::copy(
      select_spans(open(), SpanTable::gaps, "start_ms > ? AND start_ms <= ? AND from_ms < ?",
                   milliseconds_of(start), milliseconds_of(to), milliseconds_of(start + length)),
      std::back_inserter(period.spans));
  return period;
}

void EnergyLog::merge(std::optional<std::uint16_t> gateway, PeriodLength length,
                      const EnergyPeriod& theirs, UtcTime now) {
  const UtcTime start = theirs.start;
  change([&](LastReadings& last) {
    for (const auto& [turbine, at] : theirs.retirements) note_retired(turbine, at);
    std::map<TurbineId, EnergyTotals> in_gaps;
    for (const EnergySpan& span : theirs.spans) {
      extend_to(span, last, now);
      if (const auto gap = gap_in_converted_period(open(), span, rules_)) save(*gap);
      for (const EnergySpan& part : fill_gaps(span, last.at(span.turbine).reading, now))
        in_gaps[span.turbine] += times_within(part, span, theirs.stretches);
    }
    std::map<TurbineId, EnergyTotals> own;
    for (const EnergyRow& row : rows(length, start, start + length)) own[row.turbine] = row.totals;
    for (const EnergyRow& row : theirs.rows) {
      const UtcTime::duration so_far = gateway ? length : counted_until(row.turbine, now) - start;
      const EnergyTotals more =
          to_add(own[row.turbine], gateway ? row.totals : at_most(row.totals, so_far),
                 in_gaps[row.turbine], length, so_far, rules_.ratings);
      if (more.columns() != EnergyTotals::Columns{}) add(length, {start, row.turbine, more});
    }
    if (!gateway) return;
    open().execute("INSERT OR REPLACE INTO merged VALUES (?, ?, ?)", *gateway, length.count(),
                   milliseconds_of(start + length));
  });
}

void EnergyLog::restore(PeriodLength length, const EnergyPeriod& theirs, UtcTime now) {
  for (const auto& [turbine, utc_ms] :
       open().query<TurbineId, std::int64_t>("SELECT turbine, utc_ms FROM first_readings")) {
    began_.try_emplace(turbine, 1ms * utc_ms);
  }
  merge(std::nullopt, length, theirs, now);
}

// The time before a turbine's first reading and after its last becomes a gap like any other, as far
// as the other gateway's span reaches. To leave out one whose place is in doubt loses no energy, as
// the next reading of the meter covers it.
void EnergyLog::extend_to(const EnergySpan& theirs, LastReadings& last, UtcTime now) {
  const TurbineId turbine = theirs.turbine;
  const bool is_new = last.try_emplace(turbine, LastReading{theirs.from}).second;
  if (is_new) save_reading("first_readings", turbine, theirs.from);
  LastReading& newest = last.at(turbine);
  if (is_new || follows_on(newest.reading, theirs) ||
      (precedes(newest.reading, theirs.to, rules_) && newest.reading.cycle <= theirs.to.cycle &&
       !have_cycles_gone_back(turbine, theirs.to.at, theirs.to.at))) {
    save(heeding(theirs, gap_between(turbine, newest.reading, theirs.to, rules_)));
    save_reading("meters", turbine, theirs.to);
    newest = {theirs.to};
  }
  for (const auto& [utc_ms, cycle, meter_j] :
       open().query<std::int64_t, std::uint64_t, std::uint64_t>(
           "SELECT utc_ms, cycle, energy_j FROM first_readings WHERE turbine = ?", turbine)) {
    const EnergyReading first{UtcTime{1ms * utc_ms}, Cycle{cycle}, meter_j};
    const EnergyReading& from = theirs.from;
    // Whatever the other gateway's clock called it.
    const bool was_read = first.cycle < from.cycle && from.cycle <= newest.reading.cycle &&
                          first.meter_j <= from.meter_j && from.meter_j <= newest.reading.meter_j;
    if (was_read && !is_of_earlier_history(theirs, first, newest.reading, now)) continue;
    if (is_clock_step(theirs, rules_)) continue;
    if (from.at >= first.at && have_cycles_gone_back(turbine, from.at, from.at)) continue;
    if (first.at < first_detailed_day(now) || !precedes(from, first, rules_)) continue;
    save(gap_between(turbine, from, first, rules_));
    save_reading("first_readings", turbine, from);
  }
}

// A span is dated well before our reading `own`, but reaches a higher cycle. Either its clock was
// behind, and we have counted that time ourselves, or the cycles have begun again since. It is the
// second if our meter showed something else in that cycle, or the cycle has yet to come.
bool EnergyLog::is_of_earlier_history(const EnergySpan& theirs, const EnergyReading& own,
                                      const EnergyReading& newest, UtcTime now) {
  const EnergyReading& highest = theirs.to.cycle < theirs.from.cycle ? theirs.from : theirs.to;
  if (own.cycle == Cycle{} || highest.cycle <= own.cycle || !is_well_before(theirs.to.at, own.at))
    return false;
  const auto began = began_.find(theirs.turbine);
  if (began != began_.end() && is_well_before(theirs.to.at, began->second)) return true;
  const std::vector<EnergySpan> in_that_cycle =
      select_spans(open(), SpanTable::spans,
                   "start_ms >= ? AND turbine = ? AND ? BETWEEN from_cycle AND to_cycle",
                   milliseconds_of(period_of(own)), theirs.turbine, highest.cycle.value);
  if (!in_that_cycle.empty()) {
    return std::ranges::none_of(in_that_cycle, [&](const EnergySpan& span) {
      return span.from.meter_j <= highest.meter_j && highest.meter_j <= span.to.meter_j;
    });
  }
  const UtcTime::duration unread = abs(now - newest.at) + longest_unwritten;
  return highest.cycle - newest.cycle > unread / 1us / (rules_.cycle_length / 1us) &&
         !have_cycles_gone_back(theirs.turbine, own.at + 1ms * (tolerated_skew / 1ms + 1), now);
}

// At about that time by another gateway's clock. A higher cycle is then not always the later.
bool EnergyLog::have_cycles_gone_back(TurbineId turbine, UtcTime from, UtcTime to) {
  const std::int64_t skew_ms = tolerated_skew / 1ms;
  return !select_spans(open(), SpanTable::gaps,
                       "turbine = ? AND to_ms BETWEEN ? AND ? AND to_cycle < from_cycle", turbine,
                       milliseconds_of(from) - skew_ms, milliseconds_of(to) + skew_ms)
              .empty();
}

std::vector<EnergySpan> EnergyLog::fill_gaps(const EnergySpan& theirs, const EnergyReading& newest,
                                             UtcTime now) {
  std::vector<EnergySpan> observed;
  const std::int64_t skew_ms = tolerated_skew / 1ms;
  for (const EnergySpan& gap : select_spans(
           open(), SpanTable::gaps, "turbine = ? AND to_ms > ? AND from_ms < ?", theirs.turbine,
           milliseconds_of(theirs.from.at) - skew_ms, milliseconds_of(theirs.to.at) + skew_ms)) {
    const bool is_earlier =
        begins_again_in(gap, theirs, rules_) ||
        (gap.from.at < theirs.to.at && is_of_earlier_history(theirs, gap.to, newest, now));
    const std::vector<EnergySpan> pieces = split(gap, theirs, rules_, is_earlier);
    if (pieces.empty()) continue;
    const bool may_be_mistaken =
        !is_earlier && !follows_on(gap.from, theirs) && gap.from.cycle <= gap.to.cycle &&
        have_cycles_gone_back(theirs.turbine, theirs.from.at, theirs.to.at);
    if (may_be_mistaken && !is_borne_out(gap, theirs, pieces, rules_.ratings)) continue;
    remove(gap);
    for (const EnergySpan& piece : pieces) book(piece);
    if (!pieces.front().is_gap) observed.push_back(pieces.front());
  }
  return observed;
}

RecordsByPeer EnergyLog::peers() {
  RecordsByPeer peers;
  for (const auto& [gateway, run, lost_until_ms] :
       open().query<std::uint16_t, std::int64_t, std::int64_t>("SELECT * FROM peers")) {
    peers[gateway] = {run, UtcTime{1ms * lost_until_ms}};
  }
  return peers;
}

void EnergyLog::save_peers(const RecordsByPeer& peers) {
  for (const auto& [gateway, records] : peers) {
    open().execute("INSERT OR REPLACE INTO peers VALUES (?, ?, ?)", gateway, records.run,
                   milliseconds_of(records.lost_until));
  }
}

UtcTime EnergyLog::merged_until(std::uint16_t gateway, PeriodLength length) {
  const auto found = open().query<std::int64_t>(
      "SELECT until_ms FROM merged WHERE gateway = ? AND length_s = ?", gateway, length.count());
  return found.empty() ? UtcTime{} : UtcTime{1ms * std::get<0>(found.front())};
}

}  // namespace tidal::gateway
