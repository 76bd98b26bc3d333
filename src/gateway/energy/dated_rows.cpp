#include "gateway/energy/dated_rows.hpp"

namespace tidal::gateway {
namespace {

using std::int64_t;
using std::uint64_t;

// Two gateways that both observed all of a period differ by some milliseconds, which says nothing.
auto fullness(const DatedRow& dated) {
  const int64_t length_ms = dated.length / 1ms;
  const EnergyTotals& totals = dated.row.totals;
  return std::pair{(std::min(totals.observed_ms(), length_ms) + 500) / 1'000,
                   std::min(totals.metered_ms, length_ms)};
}

// A clock that was wrong for a while left rows in other periods, and none in the right ones. The
// other gateway has the same energy under its own dates, so neither may take the other's.
bool may_be_misdated(EnergyTables& tables, const DatedRow& theirs) {
  const auto own = tables.database().query<int64_t, int64_t>(
      "SELECT from_ms, to_ms FROM dated_times WHERE turbine = ?", theirs.row.turbine);
  if (own.empty()) return false;
  const auto [from_ms, to_ms] = own.front();
  return theirs.is_stray || (from_ms <= milliseconds_of(theirs.row.start) &&
                             milliseconds_of(theirs.row.start + theirs.length) <= to_ms);
}

void book_gap(EnergyTables& tables, TurbineId turbine, const EnergyGap& gap, UtcTime last_reading) {
  for (const PeriodLength length : {ten_minutes, one_day}) {
    const UtcTime first =
        length == one_day ? UtcTime::min() : first_detailed_day(std::max(last_reading, gap.to));
    for (const auto& [start, totals] : spread(gap.totals(), gap.from, gap.to, length, first)) {
      const std::optional<DatedRow> before = tables.dated_row(length, start, turbine);
      DatedRow after = before.value_or(DatedRow{length, {start, turbine}, start > last_reading});
      after.row.totals += totals;
      tables.replace(before, after);
    }
  }
}

}  // namespace

void convert_old_readings(EnergyTables& tables) {
  Database& database = tables.database();
  const auto readings =
      database.query<TurbineId, int64_t, uint64_t, uint64_t>("SELECT * FROM meters");
  if (readings.empty()) return;
  tables.change([&] {
    for (const auto& [turbine, utc_ms, cycle, meter_j] : readings) {
      const MeterReading last{UtcTime{1ms * utc_ms}, Cycle{cycle}, meter_j};
      for (const auto& [from_ms, to_ms, energy_j, is_metered] :
           database.query<int64_t, int64_t, int64_t, bool>(
               "SELECT from_ms, to_ms, energy_j, is_metered FROM gaps WHERE turbine = ?",
               turbine)) {
        book_gap(tables, turbine,
                 {UtcTime{1ms * from_ms}, UtcTime{1ms * to_ms}, energy_j, is_metered}, last.at);
      }
      merge_last_dated_reading(tables, last_dated_reading(turbine, last));
    }
    database.execute("DELETE FROM meters");
    database.execute("DELETE FROM gaps");
  });
}

void merge_dated_row(EnergyTables& tables, const DatedRow& theirs) {
  const std::optional<DatedRow> own =
      tables.dated_row(theirs.length, theirs.row.start, theirs.row.turbine);
  if (own ? fullness(*own) < fullness(theirs) : !may_be_misdated(tables, theirs)) {
    tables.replace(own, theirs);
  }
}

bool merge_last_dated_reading(EnergyTables& tables, const EnergySpan& reading) {
  const TurbineId turbine = reading.turbine;
  const std::vector<Cover> covers = tables.covers(turbine);
  const auto own =
      std::ranges::find(covers, MeterRun::dated_id, [](const Cover& it) { return it.run.id; });
  if (own != covers.end()) {
    if (reading.to.at <= own->to.at) return false;
    for (const EnergySpan& span :
         tables.spans_around(turbine, own->run.id, own->from.cycle, own->to.cycle)) {
      tables.remove(span);
    }
    tables.remove(turbine, *own);
  }
  const EnergySpan kept = last_dated_reading(turbine, reading.to);
  tables.note_run(turbine, kept.run);
  tables.add(kept);
  tables.cover(kept);
  return true;
}

}  // namespace tidal::gateway
