#include "gateway/energy/records.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using std::int64_t;
using std::uint64_t;

// Far above any real value, and low enough that no sum overflows.
constexpr int64_t largest_date_ms = int64_t{1} << 44U;
constexpr int64_t largest_total = int64_t{1} << 52U;

template <std::size_t width>
std::array<int64_t, width + totals_width> joined(const std::array<int64_t, width>& first,
                                                 const EnergyTotals& totals) {
  std::array<int64_t, width + totals_width> all{};
  std::ranges::copy(totals.columns(), std::ranges::copy(first, all.begin()).out);
  return all;
}

// Earlier formats had fewer columns.
EnergyTotals totals_in(std::span<const int64_t> columns) {
  EnergyTotals::Columns all{};
  std::copy_n(columns.begin(), std::min(columns.size(), all.size()), all.begin());
  return EnergyTotals::of(all);
}

MeterReading reading_of(int64_t utc_ms, int64_t cycle, int64_t meter_j) {
  return {UtcTime{1ms * utc_ms}, Cycle{static_cast<uint64_t>(cycle)},
          static_cast<uint64_t>(meter_j)};
}

bool is_within(int64_t value, int64_t bound) { return -bound < value && value < bound; }

bool is_sound(const EnergyTotals& totals) {
  return std::ranges::all_of(totals.columns(),
                             [](int64_t each) { return is_within(each, largest_total); });
}

bool is_sound(const MeterReading& reading) {
  return is_within(milliseconds_of(reading.at), largest_date_ms) &&
         reading.cycle.value < uint64_t{largest_total};
}

bool is_sound(const EnergySpan& span) {
  return is_sound(span.from) && is_sound(span.to) && is_sound(span.totals) && span.cycles() >= 0 &&
         (span.is_folded || span.cycles() <= most_span_cycles) &&
         abs(span.to.at - span.from.at) <= 2 * one_day && span.run.cycle_length <= 1s &&
         span.run.cycle_length >= 0s && span.watched_since.value < uint64_t{largest_total} &&
         is_within(span.run.rank, largest_total) && is_within(span.whole_cycles, largest_total);
}

bool is_sound(const DatedRow& dated) {
  return (dated.length == ten_minutes || dated.length == one_day) && is_sound(dated.row.totals) &&
         is_within(milliseconds_of(dated.row.start), largest_date_ms) &&
         start_of_period(dated.row.start, dated.length) == dated.row.start;
}

EnergyRecords checked(EnergyRecords records) {
  const auto is_each_sound = [](const auto& each) { return is_sound(each); };
  if (!std::ranges::all_of(records.spans, is_each_sound) ||
      !std::ranges::all_of(records.dated_rows, is_each_sound)) {
    throw std::invalid_argument("an energy record is out of range");
  }
  return records;
}

Json json_of(const EnergyRecords& records) {
  Json json{{"spans", Json::array()},
            {"dated", Json::array()},
            {"retired", Json::array()},
            {"runs", Json::array()}};
  for (const EnergySpan& span : records.spans) json["spans"].push_back(columns_of(span));
  for (const DatedRow& dated : records.dated_rows) json["dated"].push_back(columns_of(dated));
  for (const auto& [turbine, at] : records.retirements) {
    json["retired"].push_back({turbine, milliseconds_of(at)});
  }
  for (const auto& [turbine, earlier, later] : records.successions) {
    json["runs"].push_back({turbine, earlier, later});
  }
  return json;
}

std::map<TurbineId, UtcTime> retirements_in(const Json& json) {
  std::map<TurbineId, UtcTime> retirements;
  for (const auto& [turbine, utc_ms] : json.get<std::map<TurbineId, int64_t>>()) {
    retirements[turbine] = UtcTime{1ms * utc_ms};
  }
  return retirements;
}

EnergyRecords records_of(const Json& json) {
  EnergyRecords records{.retirements = retirements_in(json.at("retired"))};
  for (const Json& each : json.at("spans")) {
    records.spans.push_back(span_of(each.get<SpanColumns>()));
  }
  for (const Json& each : json.at("dated")) {
    records.dated_rows.push_back(dated_row_of(each.get<DatedColumns>()));
  }
  for (const auto& [turbine, earlier, later] :
       json.at("runs").get<std::vector<std::tuple<TurbineId, int64_t, int64_t>>>()) {
    records.successions.push_back({turbine, earlier, later});
  }
  return checked(std::move(records));
}

}  // namespace

SpanColumns columns_of(const EnergySpan& span) {
  const auto whole = [](uint64_t value) { return static_cast<int64_t>(value); };
  return joined(
      std::to_array<int64_t>(
          {span.turbine, span.run.id, whole(span.run.start_j.value_or(UINT64_MAX)),
           span.run.cycle_length / 1ns, span.run.rank, milliseconds_of(span.from.at),
           whole(span.from.cycle.value), whole(span.from.meter_j), milliseconds_of(span.to.at),
           whole(span.to.cycle.value), whole(span.to.meter_j), whole(span.watched_since.value),
           span.whole_cycles, span.is_folded ? 1 : 0}),
      span.totals);
}

EnergySpan span_of(const SpanColumns& columns) {
  const auto start_j = static_cast<uint64_t>(columns[2]);
  return {static_cast<TurbineId>(columns[0]),
          {columns[1], start_j == UINT64_MAX ? std::nullopt : std::optional{start_j},
           1ns * columns[3], columns[4]},
          reading_of(columns[5], columns[6], columns[7]),
          reading_of(columns[8], columns[9], columns[10]),
          totals_in(std::span{columns}.last(totals_width)),
          Cycle{static_cast<uint64_t>(columns[11])},
          columns[12],
          columns[13] != 0};
}

DatedColumns columns_of(const DatedRow& dated) {
  return joined(std::to_array<int64_t>({dated.length.count(), milliseconds_of(dated.row.start),
                                        dated.row.turbine, dated.is_stray ? 1 : 0}),
                dated.row.totals);
}

DatedRow dated_row_of(const DatedColumns& columns) {
  return {PeriodLength{columns[0]},
          {UtcTime{1ms * columns[1]}, static_cast<TurbineId>(columns[2]),
           totals_in(std::span{columns}.last(totals_width))},
          columns[3] != 0};
}

std::string to_message(const EnergyRecords& records) { return json_of(records).dump(); }

std::string to_message(const EnergyChanges& changes) {
  Json json = json_of(changes.records);
  json["reached"] = {changes.reached.opening, changes.reached.change};
  json["is_last"] = changes.is_last;
  return json.dump();
}

EnergyRecords records_in(const std::string& message) { return records_of(Json::parse(message)); }

EnergyChanges changes_in(const std::string& message) {
  const Json json = Json::parse(message);
  const auto [opening, change] = json.at("reached").get<std::pair<int64_t, int64_t>>();
  return {records_of(json), {opening, change}, json.at("is_last").get<bool>()};
}

// It is [start, rows, spans, retirements, ...]. Its rows include their shares of gaps.
EnergyRecords records_in_old_period(PeriodLength length, const std::string& message) {
  using OldReading = std::tuple<int64_t, int64_t, int64_t>;
  const Json json = Json::parse(message);
  const UtcTime start{1ms * json.at(0).get<int64_t>()};
  EnergyRecords records{.retirements = retirements_in(json.at(3))};
  for (const auto& [turbine, columns] :
       json.at(1).get<std::vector<std::tuple<TurbineId, std::vector<int64_t>>>>()) {
    records.dated_rows.push_back({length, {start, turbine, totals_in(columns)}});
  }
  for (const auto& [turbine, from, to] :
       json.at(2).get<std::vector<std::tuple<TurbineId, OldReading, OldReading>>>()) {
    records.spans.push_back(last_dated_reading(turbine, std::apply(reading_of, to)));
  }
  return checked(std::move(records));
}

EnergySpan last_dated_reading(TurbineId turbine, const MeterReading& reading) {
  return {.turbine = turbine, .run = {MeterRun::dated_id}, .from = reading, .to = reading};
}

}  // namespace tidal::gateway
