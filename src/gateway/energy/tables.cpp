#include "gateway/energy/tables.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <random>

namespace tidal::gateway {
namespace {

using std::int64_t;

// SQLite stores a small integer in few bytes and a zero in none, so a row takes about 50.
// The third step came with format 14, and no earlier build can read what it leaves.
constexpr std::array<std::string_view, 3> migrations{R"(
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
  CREATE TABLE peers (gateway INTEGER PRIMARY KEY, run INT, lost_until_ms INT))",
                                                     R"(
  DROP TABLE spans;
  DROP TABLE stretches;
  DROP TABLE merged;
  DROP TABLE peers;
  CREATE TABLE dated (change INTEGER PRIMARY KEY, length_s INT, start_ms INT, turbine INT,
                      is_stray INT, energy_j INT, gap_energy_j INT, metered_ms INT,
                      full_ms INT, partial_ms INT, standby_ms INT, environment_ms INT,
                      shutdown_ms INT, maintenance_ms INT, outage_ms INT,
                      export_j INT, derate_j INT, stop_j INT, lock_j INT, fault_j INT,
                      unknown_loss_ms INT, UNIQUE (length_s, start_ms, turbine));
  CREATE TABLE dated_times AS
    SELECT turbine, first_readings.utc_ms AS from_ms, meters.utc_ms AS to_ms
    FROM meters JOIN first_readings USING (turbine);
  CREATE INDEX dated_times_by_turbine ON dated_times (turbine);
  DROP TABLE first_readings;
  INSERT INTO dated
    SELECT NULL, length_s, start_ms, turbine,
           coalesce(start_ms > to_ms OR start_ms + 1000 * length_s < from_ms, 0),
           energy_j, gap_energy_j, metered_ms, full_ms, partial_ms, standby_ms, environment_ms,
           shutdown_ms, maintenance_ms, outage_ms, export_j, derate_j, stop_j, lock_j, fault_j,
           unknown_loss_ms
    FROM totals LEFT JOIN dated_times USING (turbine);
  ALTER TABLE retirements ADD COLUMN change INT;
  UPDATE retirements SET change = turbine + 1 + (SELECT count(*) FROM dated);
  CREATE TABLE runs (turbine INT, run INT, start_j INT, cycle_ns INT, rank INT,
                     PRIMARY KEY (turbine, run)) WITHOUT ROWID;
  CREATE TABLE successions (change INTEGER PRIMARY KEY, turbine INT, earlier INT, later INT,
                            UNIQUE (turbine, earlier, later));
  CREATE TABLE spans (change INTEGER PRIMARY KEY, block INT, turbine INT, run INT,
                      from_ms INT, from_cycle INT, from_j INT, to_ms INT, to_cycle INT, to_j INT,
                      watched_since INT, whole_cycles INT,
                      energy_j INT, gap_energy_j INT, metered_ms INT,
                      full_ms INT, partial_ms INT, standby_ms INT, environment_ms INT,
                      shutdown_ms INT, maintenance_ms INT, outage_ms INT,
                      export_j INT, derate_j INT, stop_j INT, lock_j INT, fault_j INT,
                      unknown_loss_ms INT, UNIQUE (block, turbine, run, to_cycle));
  CREATE TABLE covers (turbine INT, run INT, from_ms INT, from_cycle INT, from_j INT,
                       to_ms INT, to_cycle INT, to_j INT,
                       PRIMARY KEY (turbine, run, to_cycle)) WITHOUT ROWID;
  CREATE TABLE openings (number INTEGER PRIMARY KEY, opening INT, after_change INT);
  CREATE TABLE marks (gateway INTEGER PRIMARY KEY, opening INT, change INT))"};

// As EnergyTotals::Columns.
constexpr auto column_names = std::to_array<std::string_view>(
    {"energy_j", "gap_energy_j", "metered_ms", "full_ms", "partial_ms", "standby_ms",
     "environment_ms", "shutdown_ms", "maintenance_ms", "outage_ms", "export_j", "derate_j",
     "stop_j", "lock_j", "fault_j", "unknown_loss_ms"});
static_assert(column_names.size() == EnergyTotals::Columns{}.size());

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

// Spans are indexed by the block of cycles in which they end, so that those which are written
// together lie together. Folded spans are longer than a block, and have one of their own.
constexpr int64_t folded_block = -1;

int64_t block_of(Cycle cycle) { return static_cast<int64_t>(cycle.value) / most_span_cycles; }

int64_t block_of(const EnergySpan& span) {
  return span.is_folded ? folded_block : block_of(span.to.cycle);
}

template <std::size_t>
using Integer = int64_t;

// Calls `visit` with each row, as an array of integers.
template <std::size_t width>
void for_each_array(Database& database, const auto& visit, std::string_view sql,
                    const auto&... values) {
  [&]<std::size_t... column>(std::index_sequence<column...>) {
    database.for_each_row<Integer<column>...>(
        [&](const auto& row) { visit(std::array<int64_t, width>{std::get<column>(row)...}); }, sql,
        values...);
  }
  (std::make_index_sequence<width>{});
}

std::string insert_statement(std::string_view table, std::size_t width) {
  return fmt::format("INSERT OR REPLACE INTO {} VALUES ({})", table,
                     fmt::join(std::vector(width, '?'), ", "));
}

// Its columns are SpanColumns.
std::string spans_where(std::string_view condition) {
  return fmt::format(
      "SELECT turbine, run, start_j, cycle_ns, rank, from_ms, from_cycle, from_j, to_ms, to_cycle, "
      "to_j, watched_since, whole_cycles, block < 0, {} FROM spans CROSS JOIN runs USING (turbine, "
      "run) WHERE {}",
      fmt::join(column_names, ", "), condition);
}

// Its columns are the first of SpanColumns.
std::string covers_where(std::string_view condition) {
  return fmt::format(
      "SELECT turbine, run, start_j, cycle_ns, rank, from_ms, from_cycle, from_j, to_ms, to_cycle, "
      "to_j FROM covers CROSS JOIN runs USING (turbine, run) WHERE {}",
      condition);
}

// Its columns are DatedColumns.
std::string dated_where(std::string_view condition) {
  return fmt::format("SELECT length_s, start_ms, turbine, is_stray, {} FROM dated WHERE {}",
                     fmt::join(column_names, ", "), condition);
}

void append_spans(Database& database, std::vector<EnergySpan>& spans, std::string_view sql,
                  const auto&... values) {
  for_each_array<SpanColumns{}.size()>(
      database, [&](const SpanColumns& row) { spans.push_back(span_of(row)); }, sql, values...);
}

std::vector<DatedRow> select_dated(Database& database, std::string_view sql,
                                   const auto&... values) {
  std::vector<DatedRow> rows;
  for_each_array<DatedColumns{}.size()>(
      database, [&](const DatedColumns& row) { rows.push_back(dated_row_of(row)); }, sql,
      values...);
  return rows;
}

std::vector<Cover> select_covers(Database& database, std::string_view sql, const auto&... values) {
  constexpr std::size_t cover_width = 11;
  std::vector<Cover> covers;
  const auto take = [&](const auto& row) {
    SpanColumns columns{};
    std::ranges::copy(row, columns.begin());
    const EnergySpan span = span_of(columns);
    covers.push_back({span.run, span.from, span.to});
  };
  for_each_array<cover_width>(database, take, sql, values...);
  return covers;
}

int64_t one_integer(Database& database, std::string_view sql, const auto&... values) {
  const auto rows = database.query<int64_t>(sql, values...);
  return rows.empty() ? 0 : std::get<0>(rows.front());
}

}  // namespace

EnergyTables::EnergyTables(const std::filesystem::path& file)
    : database_(Database::open_or_replace(file, migrations)),
      last_change_(one_integer(
          database_,
          "SELECT max(last) FROM (SELECT max(change) AS last FROM spans UNION SELECT max(change) "
          "FROM dated UNION SELECT max(change) FROM retirements UNION SELECT max(change) "
          "FROM successions UNION SELECT max(after_change) FROM openings)")) {}

void EnergyTables::change(const std::function<void()>& work) {
  unwritten_totals_.clear();
  database_.transaction([&] {
    if (!has_noted_opening_) {
      std::random_device device;
      database_.execute("INSERT INTO openings VALUES (NULL, ?, ?)",
                        std::uniform_int_distribution<int64_t>{1, int64_t{1} << 52U}(device),
                        last_change_);
    }
    work();
    write_totals();
  });
  has_noted_opening_ = true;
}

int64_t EnergyTables::next_change() { return ++last_change_; }

EnergyChanges EnergyTables::changes_after(ChangeMark mark, std::size_t most) {
  // Of the mark's opening, this file has only the changes up to its next, and maybe none.
  const int64_t after = one_integer(
      database_,
      "SELECT min(?2, coalesce((SELECT after_change FROM openings WHERE number = marked.number + "
      "1), ?3)) FROM openings AS marked WHERE opening = ?1",
      mark.opening, mark.change, last_change_);
  const int64_t full_at = one_integer(
      database_,
      "SELECT change FROM spans WHERE change > ?1 UNION ALL SELECT change FROM dated WHERE change "
      "> ?1 UNION ALL SELECT change FROM retirements WHERE change > ?1 UNION ALL SELECT change "
      "FROM successions WHERE change > ?1 ORDER BY 1 LIMIT 1 OFFSET ?2",
      after, most - 1);
  EnergyChanges changes{
      .reached = {one_integer(database_, "SELECT opening FROM openings ORDER BY number DESC"),
                  full_at == 0 ? last_change_ : full_at},
      .is_last = full_at == 0};
  const int64_t last = changes.reached.change;
  constexpr std::string_view in_range = "change > ? AND change <= ? ORDER BY change";
  append_spans(database_, changes.records.spans, spans_where(in_range), after, last);
  changes.records.dated_rows = select_dated(database_, dated_where(in_range), after, last);
  for (const auto& [turbine, utc_ms] : database_.query<TurbineId, int64_t>(
           fmt::format("SELECT turbine, utc_ms FROM retirements WHERE {}", in_range), after,
           last)) {
    changes.records.retirements[turbine] = UtcTime{1ms * utc_ms};
  }
  for (const auto& [turbine, earlier, later] : database_.query<TurbineId, int64_t, int64_t>(
           fmt::format("SELECT turbine, earlier, later FROM successions WHERE {}", in_range), after,
           last)) {
    changes.records.successions.push_back({turbine, earlier, later});
  }
  return changes;
}

std::vector<EnergySpan> EnergyTables::spans_around(TurbineId turbine, int64_t run, Cycle from,
                                                   Cycle to) {
  static const std::string sql =
      spans_where("block = ? AND turbine = ? AND run = ? AND to_cycle >= ? AND from_cycle <= ?");
  std::vector<EnergySpan> spans;
  append_spans(database_, spans, sql, folded_block, turbine, run, from.value, to.value);
  for (int64_t block = block_of(from); block <= block_of(to) + 1; ++block) {
    append_spans(database_, spans, sql, block, turbine, run, from.value, to.value);
  }
  std::ranges::sort(spans, {}, [](const EnergySpan& span) { return span.to.cycle; });
  return spans;
}

void EnergyTables::insert(const EnergySpan& span) {
  static const std::string sql = insert_statement("spans", 12 + totals_width);
  std::apply(
      [&](auto... totals) {
        database_.execute(sql, next_change(), block_of(span), span.turbine, span.run.id,
                          milliseconds_of(span.from.at), span.from.cycle.value, span.from.meter_j,
                          milliseconds_of(span.to.at), span.to.cycle.value, span.to.meter_j,
                          span.watched_since.value, span.whole_cycles, totals...);
      },
      span.totals.columns());
}

void EnergyTables::erase(const EnergySpan& span) {
  database_.execute(
      "DELETE FROM spans WHERE block = ? AND turbine = ? AND run = ? AND to_cycle = ?",
      block_of(span), span.turbine, span.run.id, span.to.cycle.value);
}

void EnergyTables::add(const EnergySpan& span) {
  insert(span);
  book(span, 1);
}

void EnergyTables::remove(const EnergySpan& span) {
  erase(span);
  book(span, -1);
}

void EnergyTables::book(const EnergySpan& span, double sign) {
  for (const PeriodLength length : {ten_minutes, one_day}) {
    if (span.is_folded && length != one_day) continue;
    for (const auto& [start, totals] : spread(span.totals, span.from.at, span.to.at, length)) {
      unwritten_totals_[{length, start, span.turbine}] += totals.scaled(sign);
    }
  }
}

void EnergyTables::write_totals() {
  static const std::string add_sql = add_statement();
  static const std::string drop_sql = fmt::format(
      "DELETE FROM totals WHERE length_s = ? AND start_ms = ? AND turbine = ? AND {} = 0",
      fmt::join(column_names, " = 0 AND "));
  for (const auto& [key, totals] : std::exchange(unwritten_totals_, {})) {
    if (totals == EnergyTotals{}) continue;
    const int64_t length_s = std::get<0>(key).count();
    const int64_t start_ms = milliseconds_of(std::get<1>(key));
    const TurbineId turbine = std::get<2>(key);
    std::apply(
        [&](auto... values) { database_.execute(add_sql, length_s, start_ms, turbine, values...); },
        totals.columns());
    if (totals.metered_ms < 0) database_.execute(drop_sql, length_s, start_ms, turbine);
  }
}

// A folded span lies in the same day as its parts did, so the day's totals stay as they are.
void EnergyTables::drop_detail(UtcTime until) {
  const int64_t until_ms = milliseconds_of(until);
  std::vector<EnergySpan> spans;
  append_spans(database_, spans,
               spans_where("block >= 0 AND to_ms <= ? ORDER BY turbine, run, to_cycle"), until_ms);
  for (const EnergySpan& span : spans) erase(span);
  for (const EnergySpan& span : folded(spans)) insert(span);
  write_totals();
  for (const char* table : {"totals", "dated"}) {
    database_.execute(fmt::format("DELETE FROM {} WHERE length_s = ? AND start_ms < ?", table),
                      ten_minutes.count(), until_ms);
  }
}

bool EnergyTables::note_run(TurbineId turbine, const MeterRun& run) {
  return !database_
              .query<int64_t>(
                  "INSERT INTO runs VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET rank = "
                  "excluded.rank WHERE rank < excluded.rank RETURNING rank",
                  turbine, run.id, run.start_j.value_or(UINT64_MAX), run.cycle_length / 1ns,
                  run.rank)
              .empty();
}

bool EnergyTables::add(const Succession& succession) {
  return !database_
              .query<int64_t>(
                  "INSERT OR IGNORE INTO successions VALUES (?, ?, ?, ?) RETURNING change",
                  next_change(), succession.turbine, succession.earlier, succession.later)
              .empty();
}

std::vector<Succession> EnergyTables::successions(TurbineId turbine) {
  std::vector<Succession> successions;
  for (const auto& [earlier, later] : database_.query<int64_t, int64_t>(
           "SELECT earlier, later FROM successions WHERE turbine = ? ORDER BY earlier", turbine)) {
    successions.push_back({turbine, earlier, later});
  }
  return successions;
}

// A run that has a successor already leads to one that has none.
int64_t EnergyTables::put_last(TurbineId turbine, int64_t run, UtcTime date) {
  for (const auto& [earlier] : database_.query<int64_t>(
           "SELECT run FROM runs WHERE turbine = ?1 AND run > 0 AND run != ?2 AND run NOT IN "
           "(SELECT earlier FROM successions WHERE turbine = ?1)",
           turbine, run)) {
    add(Succession{turbine, earlier, run});
  }
  return one_integer(
      database_,
      "SELECT max(coalesce((SELECT rank FROM runs WHERE turbine = ?1 AND run = ?2), ?3), 1 + "
      "(SELECT coalesce(max(rank), 0) FROM runs WHERE turbine = ?1 AND run != ?2))",
      turbine, run, milliseconds_of(date));
}

std::vector<Cover> EnergyTables::covers(TurbineId turbine) {
  static const std::string sql = covers_where("turbine = ? ORDER BY rank, run, to_cycle");
  return select_covers(database_, sql, turbine);
}

bool EnergyTables::cover(const EnergySpan& span) {
  static const std::string sql =
      covers_where("turbine = ? AND run = ? AND to_cycle >= ? ORDER BY to_cycle");
  const Cover added{span.run, span.from, span.to};
  Cover whole = added;
  const std::vector<Cover> later =
      select_covers(database_, sql, span.turbine, span.run.id, span.from.cycle.value);
  for (const Cover& each : later) {
    if (each.from.cycle > span.to.cycle) break;
    if (each.from.cycle != each.to.cycle) {
      const bool is_before = each.to.cycle == span.from.cycle;
      if (!(is_before ? dates_agree(each, added) : dates_agree(added, each))) continue;
      (is_before ? whole.from : whole.to) = is_before ? each.from : each.to;
    }
    remove(span.turbine, each);
  }
  add(span.turbine, whole);
  return later.size() == 1 && whole.from.cycle < span.from.cycle;
}

void EnergyTables::add(TurbineId turbine, const Cover& cover) {
  database_.execute("INSERT INTO covers VALUES (?, ?, ?, ?, ?, ?, ?, ?)", turbine, cover.run.id,
                    milliseconds_of(cover.from.at), cover.from.cycle.value, cover.from.meter_j,
                    milliseconds_of(cover.to.at), cover.to.cycle.value, cover.to.meter_j);
}

void EnergyTables::remove(TurbineId turbine, const Cover& cover) {
  database_.execute("DELETE FROM covers WHERE turbine = ? AND run = ? AND to_cycle = ?", turbine,
                    cover.run.id, cover.to.cycle.value);
}

std::optional<DatedRow> EnergyTables::dated_row(PeriodLength length, UtcTime start,
                                                TurbineId turbine) {
  static const std::string sql = dated_where("length_s = ? AND start_ms = ? AND turbine = ?");
  const std::vector<DatedRow> rows =
      select_dated(database_, sql, length.count(), milliseconds_of(start), turbine);
  return rows.empty() ? std::nullopt : std::optional{rows.front()};
}

void EnergyTables::replace(const std::optional<DatedRow>& before, const DatedRow& after) {
  static const std::string sql = insert_statement("dated", 1 + DatedColumns{}.size());
  std::apply([&](auto... values) { database_.execute(sql, next_change(), values...); },
             columns_of(after));
  unwritten_totals_[{after.length, after.row.start, after.row.turbine}] +=
      after.row.totals - (before ? before->row.totals : EnergyTotals{});
}

void EnergyTables::note_retired(TurbineId turbine, UtcTime at) {
  database_.execute("INSERT OR IGNORE INTO retirements VALUES (?, ?, ?)", turbine,
                    milliseconds_of(at), next_change());
}

void EnergyTables::for_each_total(PeriodLength length, UtcTime from, UtcTime to,
                                  std::optional<TurbineId> turbine, const VisitRow& visit) {
  const auto take = [&](const auto& row) {
    EnergyTotals::Columns columns{};
    std::ranges::copy(std::span{row}.last(totals_width), columns.begin());
    visit({UtcTime{1ms * row[0]}, static_cast<TurbineId>(row[1]), EnergyTotals::of(columns)});
  };
  const auto select = [&](std::string_view sql, auto... which) {
    for_each_array<2 + totals_width>(
        database_, take, fmt::format(fmt::runtime(sql), fmt::join(column_names, ", ")),
        length.count(), milliseconds_of(from), milliseconds_of(to), which...);
  };
  if (turbine) {
    select(rows_of_one_turbine, *turbine);
  } else {
    select(rows_of_all_turbines);
  }
}

}  // namespace tidal::gateway
