#include "gateway/energy/period_message.hpp"

#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// A list of stretches follows the parts of a SentPeriod, but not from 3bddfc9d.
using SentReading = std::tuple<std::int64_t, std::uint64_t, std::uint64_t>;
using SentSpan = std::tuple<TurbineId, SentReading, SentReading, std::int64_t, bool, bool>;
using SentTotals = std::vector<std::int64_t>;  // 3bddfc9d sends and reads all but the last column
using SentRow = std::tuple<TurbineId, SentTotals>;
using SentStretch = std::tuple<TurbineId, std::int64_t, std::uint64_t, std::uint64_t, SentTotals>;
using SentPeriod = std::tuple<std::int64_t, std::vector<SentRow>, std::vector<SentSpan>,
                              std::map<TurbineId, std::int64_t>>;

SentTotals sent_totals(const EnergyTotals& totals) {
  const EnergyTotals::Columns columns = totals.columns();
  return {columns.begin(), columns.end()};
}

EnergyTotals totals_in(const SentTotals& sent) {
  EnergyTotals::Columns columns{};
  std::copy_n(sent.begin(), std::min(sent.size(), columns.size()), columns.begin());
  return EnergyTotals::of(columns);
}

}  // namespace

std::string to_message(const std::optional<EnergyPeriod>& period) {
  if (!period) return "null";
  const auto sent = [](const EnergyReading& reading) {
    return SentReading{milliseconds_of(reading.at), reading.cycle.value, reading.meter_j};
  };
  std::vector<SentRow> rows;
  for (const EnergyRow& row : period->rows) rows.emplace_back(row.turbine, sent_totals(row.totals));
  std::vector<SentSpan> spans;
  for (const EnergySpan& span : period->spans) {
    spans.emplace_back(span.turbine, sent(span.from), sent(span.to), span.energy_j, span.is_gap,
                       span.is_metered);
  }
  std::map<TurbineId, std::int64_t> retirements;
  for (const auto& [turbine, at] : period->retirements) retirements[turbine] = milliseconds_of(at);
  std::vector<SentStretch> stretches;
  for (const EnergyStretch& each : period->stretches)
    stretches.emplace_back(each.turbine, milliseconds_of(each.began), each.from.value,
                           each.to.value, sent_totals(each.totals));
  Json json = SentPeriod{milliseconds_of(period->start), rows, spans, retirements};
  json.push_back(stretches);
  return json.dump();
}

std::optional<EnergyPeriod> period_in(const std::string& message) {
  const Json json = Json::parse(message);
  if (json.is_null()) return std::nullopt;
  const auto reading = [](const SentReading& sent) {
    const auto [utc_ms, cycle, meter_j] = sent;
    return EnergyReading{UtcTime{1ms * utc_ms}, Cycle{cycle}, meter_j};
  };
  const auto [start_ms, rows, spans, retirements] = json.get<SentPeriod>();
  EnergyPeriod period{UtcTime{1ms * start_ms}};
  for (const auto& [turbine, columns] : rows) {
    period.rows.push_back({period.start, turbine, totals_in(columns)});
  }
  for (const auto& [turbine, from, to, energy_j, is_gap, is_metered] : spans) {
    period.spans.push_back({turbine, reading(from), reading(to), energy_j, is_gap, is_metered});
  }
  for (const auto& [turbine, utc_ms] : retirements)
    period.retirements[turbine] = UtcTime{1ms * utc_ms};
  if (json.size() == std::tuple_size_v<SentPeriod>) return period;
  for (const auto& [turbine, began_ms, from, to, columns] :
       json.at(std::tuple_size_v<SentPeriod>).get<std::vector<SentStretch>>()) {
    period.stretches.push_back(
        {turbine, UtcTime{1ms * began_ms}, Cycle{from}, Cycle{to}, totals_in(columns)});
  }
  return period;
}

}  // namespace tidal::gateway
