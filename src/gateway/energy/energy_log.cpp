#include "gateway/energy/energy_log.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

namespace tidal::gateway {
namespace {

// SQLite stores a small integer in few bytes and a zero in none, so a row takes about 50.
//
// In a row that was copied from another gateway, `surplus_j` is what this gateway's own readings
// gave for that period, less the copy's energy. `unread_ms` is how much of it they do not cover.
constexpr std::array<std::string_view, 1> migrations{R"(
  CREATE TABLE totals (length_s INT, start_ms INT, turbine INT,
                       is_copied INT DEFAULT 0, surplus_j INT DEFAULT 0, unread_ms INT DEFAULT 0,
                       energy_j INT, gap_energy_j INT, metered_ms INT,
                       full_ms INT, partial_ms INT, standby_ms INT, environment_ms INT,
                       shutdown_ms INT, maintenance_ms INT, outage_ms INT,
                       export_j INT, derate_j INT, stop_j INT, lock_j INT, fault_j INT,
                       PRIMARY KEY (length_s, start_ms, turbine)) WITHOUT ROWID;
  CREATE TABLE meters (turbine INTEGER PRIMARY KEY, utc_ms INT, cycle INT, energy_j INT);
  CREATE TABLE merged (gateway INT, length_s INT, until_ms INT, PRIMARY KEY (gateway, length_s)))"};

// As EnergyTotals::Columns.
constexpr auto column_names = std::to_array<std::string_view>(
    {"energy_j", "gap_energy_j", "metered_ms", "full_ms", "partial_ms", "standby_ms",
     "environment_ms", "shutdown_ms", "maintenance_ms", "outage_ms", "export_j", "derate_j",
     "stop_j", "lock_j", "fault_j"});
static_assert(column_names.size() == EnergyTotals::Columns{}.size());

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

template <std::size_t... column>
std::vector<EnergyRow> select_rows(Database& database, std::index_sequence<column...>,
                                   const auto&... values) {
  static const std::string select = fmt::format(
      "SELECT start_ms, turbine, {} FROM totals WHERE length_s = ? AND start_ms >= ? AND "
      "start_ms < ? AND turbine = coalesce(?, turbine)",
      fmt::join(column_names, ", "));
  std::vector<EnergyRow> rows;
  for (const auto& row :
       database
           .query<std::int64_t, TurbineId, std::tuple_element_t<column, EnergyTotals::Columns>...>(
               select, values...)) {
    rows.push_back({UtcTime{1ms * std::get<0>(row)}, std::get<1>(row),
                    EnergyTotals::of({std::get<column + 2>(row)...})});
  }
  return rows;
}

// The finest that is kept for that time.
PeriodLength length_at(UtcTime time, UtcTime now) {
  return time < first_detailed_day(now) ? one_day : ten_minutes;
}

// Shares `totals` among the periods from `from` to `to`, by their time and with nothing left over.
void spread(const EnergyTotals& totals, UtcTime from, UtcTime to, UtcTime now,
            std::map<UtcTime, EnergyTotals>& by_period) {
  EnergyTotals given;
  UtcTime start = start_of_period(std::min(from, to), length_at(std::min(from, to), now));
  for (UtcTime end; (end = start + length_at(start, now)) < to; start = end) {
    const EnergyTotals so_far = totals.scaled((end - from) / (1.0 * (to - from)));
    by_period[start] += so_far - std::exchange(given, so_far);
  }
  by_period[start] += totals - given;
}

}  // namespace

Database& EnergyLog::open() {
  if (database_) return *database_;
  Database database = Database::open_or_replace(file_, migrations);
  last_.clear();
  for (const auto& [turbine, utc_ms, cycle, meter_j] :
       database.query<TurbineId, std::int64_t, std::uint64_t, std::uint64_t>(
           "SELECT * FROM meters")) {
    last_[turbine] = {UtcTime{1ms * utc_ms}, Cycle{cycle}, meter_j};
  }
  return database_.emplace(std::move(database));
}

void EnergyLog::change(const std::function<void()>& work) try {
  open().transaction(work);
} catch (const DiskError& error) {
  if (error.is_damage()) database_.reset();  // the next opening renames it
  throw;
}

void EnergyLog::record(const ReadingsByTurbine& readings, UtcTime now) {
  change([&] {
    for (const auto& [turbine, added] : readings) {
      std::map<UtcTime, EnergyTotals> by_period;
      const EnergyReading* before = last_.contains(turbine) ? &last_.at(turbine) : nullptr;
      for (const EnergyReading& after : added) {
        if (before != nullptr && after.at - before->at < longest_gap) {
          spread(totals_between(*before, after, rules_), before->at, after.at, now, by_period);
        }
        before = &after;
      }
      for (const auto& [start, totals] : by_period) {
        const EnergyRow row{start, turbine, totals};
        const PeriodLength length = length_at(start, now);
        if (is_copied(length, row)) {
          add_surplus(length, row);
        } else if (totals.columns() != EnergyTotals::Columns{}) {
          add(length, row);
        }
      }
      open().execute("INSERT OR REPLACE INTO meters VALUES (?, ?, ?, ?)", turbine,
                     milliseconds_of(added.back().at), added.back().cycle.value,
                     added.back().meter_j);
    }
    open().execute("DELETE FROM totals WHERE length_s = ? AND start_ms < ?", ten_minutes.count(),
                   milliseconds_of(first_detailed_day(now)));
  });
  for (const auto& [turbine, added] : readings) last_[turbine] = added.back();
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

// A copy has all the energy of its period. This gateway may read the same later, from the meter of
// a turbine that it was cut off from.
bool EnergyLog::is_copied(PeriodLength length, const EnergyRow& row) {
  return !open()
              .query<int>(
                  "SELECT 1 FROM totals WHERE length_s = ? AND start_ms = ? AND turbine = ? AND "
                  "is_copied",
                  length.count(), milliseconds_of(row.start), row.turbine)
              .empty();
}

void EnergyLog::add_surplus(PeriodLength length, const EnergyRow& row) {
  open().execute(
      "UPDATE totals SET is_copied = 1, surplus_j = surplus_j + ?, unread_ms = unread_ms - ? "
      "WHERE length_s = ? AND start_ms = ? AND turbine = ?",
      row.totals.energy_j, row.totals.metered_ms, length.count(), milliseconds_of(row.start),
      row.turbine);
  may_have_surplus_ = true;
}

std::vector<EnergyRow> EnergyLog::rows(PeriodLength length, UtcTime from, UtcTime to,
                                       std::optional<TurbineId> turbine) {
  return select_rows(open(), std::make_index_sequence<column_names.size()>{}, length.count(),
                     milliseconds_of(from), milliseconds_of(to), turbine);
}

UtcTime EnergyLog::counted_until(TurbineId turbine, UtcTime now) const {
  const auto last = last_.find(turbine);
  const bool is_observed = last != last_.end() && last->second.point &&
                           (now - last->second.at) / 1ms <= rules_.longest_observed / 1ms;
  return is_observed ? std::min(last->second.at, now) : now;
}

std::vector<EnergyRow> EnergyLog::first_period(PeriodLength length, UtcTime from, UtcTime to) {
  const auto [first_ms] = open().query<std::optional<std::int64_t>>(
      "SELECT min(start_ms) FROM totals WHERE length_s = ? AND start_ms >= ? AND start_ms < ?",
      length.count(), milliseconds_of(from), milliseconds_of(to))[0];
  if (!first_ms) return {};
  const UtcTime start{1ms * *first_ms};
  return rows(length, start, start + length);
}

void EnergyLog::merge(std::uint16_t gateway, PeriodLength length,
                      std::span<const EnergyRow> theirs) {
  const UtcTime start = theirs.front().start;
  const std::int64_t length_ms = length / 1ms;
  change([&] {
    std::map<TurbineId, EnergyTotals> own;
    for (const EnergyRow& row : rows(length, start, start + length)) own[row.turbine] = row.totals;
    for (const EnergyRow& row : theirs) {
      const EnergyTotals& mine = own[row.turbine];
      // Until all its time is metered, a recent row may still grow.
      const bool is_final = length == one_day || row.totals.metered_ms >= length_ms;
      const bool is_better = std::pair{row.totals.metered_ms, row.totals.observed_ms()} >
                             std::pair{mine.metered_ms, mine.observed_ms()};
      if (!is_final || !is_better) continue;
      add(length, {start, row.turbine, row.totals - mine});
      add_surplus(length, {start, row.turbine, mine - row.totals});
    }
    open().execute("INSERT OR REPLACE INTO merged VALUES (?, ?, ?)", gateway, length.count(),
                   milliseconds_of(start + length));
  });
}

void EnergyLog::share_out_surplus() {
  if (!may_have_surplus_) return;
  change([&] {
    std::vector<GapPart> gap;
    for (const auto& [turbine, start_ms, surplus_j, energy_j, gap_ms] :
         open().query<TurbineId, std::int64_t, std::int64_t, std::int64_t, std::int64_t>(
             "SELECT turbine, start_ms, surplus_j, gap_energy_j, metered_ms - full_ms - partial_ms "
             "- standby_ms - environment_ms - shutdown_ms - maintenance_ms - outage_ms AS gap_ms "
             "FROM totals WHERE length_s = ? AND unread_ms <= 0 AND (surplus_j != 0 OR gap_ms > 0) "
             "ORDER BY turbine, start_ms",
             ten_minutes.count())) {
      const GapPart part{turbine, UtcTime{1ms * start_ms}, surplus_j, energy_j, gap_ms};
      const bool continues = !gap.empty() && gap.back().turbine == turbine &&
                             gap.back().start + ten_minutes == part.start;
      if (!continues) share_out(std::exchange(gap, {}));
      gap.push_back(part);
    }
    share_out(gap);
  });
  may_have_surplus_ = false;
}

void EnergyLog::share_out(const std::vector<GapPart>& gap) {
  if (std::ranges::none_of(gap, &GapPart::surplus_j)) return;
  double left_j = 0;
  double left_ms = 0;
  for (const GapPart& part : gap) {
    left_j += static_cast<double>(part.surplus_j + part.energy_j);
    left_ms += static_cast<double>(part.gap_ms);
  }
  const double j_per_ms = left_ms > 0 ? std::max(left_j, 0.0) / left_ms : 0;
  for (const GapPart& part : gap) {
    const std::int64_t more_j =
        std::llround(j_per_ms * static_cast<double>(part.gap_ms)) - part.energy_j;
    add(ten_minutes, {part.start, part.turbine, {.energy_j = more_j, .gap_energy_j = more_j}});
    open().execute(
        "UPDATE totals SET surplus_j = 0 WHERE length_s = ? AND start_ms = ? AND turbine = ?",
        ten_minutes.count(), milliseconds_of(part.start), part.turbine);
  }
}

UtcTime EnergyLog::merged_until(std::uint16_t gateway, PeriodLength length) {
  const auto found = open().query<std::int64_t>(
      "SELECT until_ms FROM merged WHERE gateway = ? AND length_s = ?", gateway, length.count());
  return found.empty() ? UtcTime{} : UtcTime{1ms * std::get<0>(found.front())};
}

}  // namespace tidal::gateway
