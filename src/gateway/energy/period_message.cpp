#include "gateway/energy/period_message.hpp"

#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

using SentReading = std::tuple<std::int64_t, std::uint64_t, std::uint64_t>;
using SentSpan = std::tuple<TurbineId, SentReading, SentReading, std::int64_t, bool, bool>;
using SentRow = std::tuple<TurbineId, EnergyTotals::Columns>;
using SentPeriod = std::tuple<std::int64_t, std::vector<SentRow>, std::vector<SentSpan>,
                              std::map<TurbineId, std::int64_t>>;

}  // namespace

std::string to_message(const std::optional<EnergyPeriod>& period) {
  if (!period) return "null";
  const auto sent = [](const EnergyReading& reading) {
    return SentReading{milliseconds_of(reading.at), reading.cycle.value, reading.meter_j};
  };
  std::vector<SentRow> rows;
  for (const EnergyRow& row : period->rows) rows.emplace_back(row.turbine, row.totals.columns());
  std::vector<SentSpan> spans;
  for (const EnergySpan& span : period->spans) {
    spans.emplace_back(span.turbine, sent(span.from), sent(span.to), span.energy_j, span.is_gap,
                       span.is_metered);
  }
  std::map<TurbineId, std::int64_t> retirements;
  for (const auto& [turbine, at] : period->retirements) retirements[turbine] = milliseconds_of(at);
  return Json(SentPeriod{milliseconds_of(period->start), rows, spans, retirements}).dump();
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
    period.rows.push_back({period.start, turbine, EnergyTotals::of(columns)});
  }
  for (const auto& [turbine, from, to, energy_j, is_gap, is_metered] : spans) {
    period.spans.push_back({turbine, reading(from), reading(to), energy_j, is_gap, is_metered});
  }
  for (const auto& [turbine, utc_ms] : retirements)
    period.retirements[turbine] = UtcTime{1ms * utc_ms};
  return period;
}

}  // namespace tidal::gateway
