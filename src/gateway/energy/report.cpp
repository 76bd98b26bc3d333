#include "gateway/energy/report.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cmath>
#include <ctime>

#include "core/base/errors.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;
using std::chrono::sys_days;
using std::chrono::year_month_day;

constexpr std::size_t longest_name = 10;

std::string utc_text(UtcTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::time_t{milliseconds_of(time) / 1000}));
}

// A line of a report.
struct ReportLine {
  EnergyTotals totals;
  std::int64_t gap_ms = 0;
  std::int64_t unmetered_ms = 0;

  // One turbine's totals, for a time in which it should have been observed for `due_ms`.
  void add(const EnergyTotals& more, std::int64_t due_ms) {
    totals += more;
    gap_ms += std::max<std::int64_t>(due_ms - more.observed_ms(), 0);
    unmetered_ms += std::max<std::int64_t>(due_ms - more.metered_ms, 0);
  }
};

double in_kwh(std::int64_t energy_j) {
  return std::round(static_cast<double>(energy_j) / 3.6) / 1e6;
}
double in_seconds(std::int64_t time_ms) { return static_cast<double>(time_ms) / 1e3; }

Json share(std::int64_t part, std::int64_t all) {
  if (all == 0) return nullptr;
  return std::round(1e6 * static_cast<double>(part) / static_cast<double>(all)) / 1e6;
}

// Adds the line's figures to `json`. Those that nothing is known of are null, and never zero.
Json with_figures(Json json, const ReportLine& line) {
  using enum LossCause;
  const EnergyTotals& totals = line.totals;
  const std::int64_t observed_ms = totals.observed_ms();
  const auto lost = [&](auto... causes) {
    return observed_ms > totals.unknown_loss_ms ? Json(in_kwh((totals.lost_to(causes) + ...)))
                                                : Json{};
  };
  const bool is_metered = totals.metered_ms > 0 || totals.energy_j > 0;
  json["energy_kwh"] = is_metered ? Json(in_kwh(totals.energy_j)) : Json{};
  json["availability"] = share(totals.available_ms(), observed_ms);
  json["lost_kwh"] = {{"limit", lost(export_limit, derate)},
                      {"fault", lost(fault)},
                      {"lock", lost(lock)},
                      {"stop", lost(stop)}};
  json["lost_to_export_limit_kwh"] = lost(export_limit);
  json["coverage"] = share(observed_ms, observed_ms + line.gap_ms);
  json["gap_s"] = in_seconds(line.gap_ms);
  json["gap_energy_kwh"] = in_kwh(totals.gap_energy_j);
  json["unmetered_s"] = in_seconds(line.unmetered_ms);
  for (std::size_t index = 0; index < time_category_names.size(); ++index) {
    json["time_s"][std::string{time_category_names.at(index)}] =
        in_seconds(totals.time_ms.at(index));
  }
  json["unknown_loss_s"] = in_seconds(totals.unknown_loss_ms);
  return json;
}

PeriodLength row_length_for(const EnergyQuery& query) {
  const bool is_detailed =
      query.period.unit == CalendarUnit::day && query.period.from >= first_detailed_day(query.now);
  return is_detailed ? ten_minutes : one_day;
}

// Where each step that has begun starts, and lastly where they end.
std::vector<UtcTime> step_bounds(const EnergyQuery& query) {
  std::vector<UtcTime> bounds{query.period.from};
  while (bounds.back() < query.period.to() && bounds.back() <= query.now) {
    bounds.push_back(query.period.unit == CalendarUnit::year
                         ? CalendarPeriod{CalendarUnit::month, bounds.back()}.to()
                         : bounds.back() + row_length_for(query));
  }
  return bounds;
}

// Calls `visit(name, value)` for each number of a line, with a name like lost_limit_kwh.
void for_each_cell(const Json& line, const auto& visit) {
  for (const auto& field : line.items()) {
    const std::string& key = field.key();
    if (key.ends_with("_utc_ms")) {
      visit(key.substr(0, key.rfind('_')),
            utc_text(UtcTime{1ms * field.value().template get<std::int64_t>()}));
    } else if (field.value().is_object()) {
      for (const auto& part : field.value().items()) {
        visit(key == "time_s" ? part.key() + "_s" : "lost_" + part.key() + "_kwh", part.value());
      }
    } else {
      visit(key, field.value());
    }
  }
}

}  // namespace

UtcTime CalendarPeriod::to() const {
  const year_month_day first{std::chrono::floor<std::chrono::days>(from)};
  if (unit == CalendarUnit::day) return from + one_day;
  return sys_days{first + std::chrono::months{unit == CalendarUnit::month ? 1 : 12}};
}

std::string CalendarPeriod::name() const {
  return utc_text(from).substr(0, longest_name - 3 * static_cast<std::size_t>(unit));
}

CalendarPeriod parse_period(CalendarUnit unit, const std::string& name, UtcTime now) {
  std::tm fields{};
  const std::string date = (name + "-01-01").substr(0, longest_name);
  const bool is_date = ::strptime(date.c_str(), "%Y-%m-%d", &fields) != nullptr;
  const CalendarPeriod period{unit, UtcTime{1s * (is_date ? ::timegm(&fields) : 0)}};
  // Writing it out again shows what is not in the calendar, such as 30 February.
  if (!is_date || period.from < UtcTime{} || period.name() != name) {
    throw InputError(fmt::format("give a {} of the calendar, like {}",
                                 name_among(unit, "day", "month", "year"),
                                 CalendarPeriod{unit, now}.name()));
  }
  if (period.from > now) {
    throw InputError(
        fmt::format("{} has not begun; in UTC it is now {}", name, CalendarPeriod{{}, now}.name()));
  }
  return period;
}

Json energy_report(EnergyLog& log, const EnergyQuery& query) {
  const CalendarPeriod& period = query.period;
  const std::vector<UtcTime> bounds = step_bounds(query);
  const std::size_t step_count = bounds.size() - 1;

  std::map<TurbineId, std::vector<EnergyTotals>> by_turbine;  // and then by step
  for (TurbineId id = 0; id < query.numbers.count; ++id) {
    const bool was_in_service = !query.numbers.is_retired(id) || log.retired_at(id) > period.from;
    if (query.turbine ? id == *query.turbine : was_in_service) by_turbine[id].resize(step_count);
  }
  const auto add = [&](const EnergyRow& row) {
    std::vector<EnergyTotals>& steps = by_turbine[row.turbine];
    steps.resize(step_count);
    steps.at(std::ranges::upper_bound(bounds, row.start) - bounds.begin() - 1) += row.totals;
  };
  log.for_each_part(row_length_for(query), bounds.front(), bounds.back(), query.turbine, add);

  ReportLine all;
  std::vector<ReportLine> steps(step_count);
  Json turbines = Json::array();
  for (const auto& [id, totals] : by_turbine) {
    ReportLine turbine;
    // Nothing is expected of a turbine before it was added, or after its retirement.
    const bool was_added = query.numbers.first_stage != 0 && id >= query.numbers.first_stage;
    const UtcTime since = was_added ? log.first_read_at(id, query.now) : UtcTime{};
    const UtcTime until = query.numbers.is_retired(id) ? std::min(log.retired_at(id), query.now)
                                                       : log.counted_until(id, query.now);
    for (std::size_t step = 0; step < step_count; ++step) {
      const auto within = [&](UtcTime at) {
        return std::clamp(at, bounds[step], bounds[step + 1]);
      };
      const auto due = within(until) - within(std::min(since, until));
      for (ReportLine* line : {&all, &steps[step], &turbine}) line->add(totals[step], due / 1ms);
    }
    turbines.push_back(with_figures({{"turbine", id}}, turbine));
  }

  const auto span = [&](UtcTime from, UtcTime to) {
    return Json{{"from_utc_ms", milliseconds_of(from)},
                {"to_utc_ms", milliseconds_of(std::min(to, query.now))}};
  };
  Json json{{"period", period.name()}};
  if (query.turbine) json["turbine"] = *query.turbine;
  json.update(with_figures(span(period.from, period.to()), all));
  for (std::size_t step = 0; step < step_count; ++step) {
    json["steps"].push_back(with_figures(span(bounds[step], bounds[step + 1]), steps[step]));
  }
  json["turbines"] = std::move(turbines);
  return json;
}

std::string energy_csv(const Json& rows) {
  std::string csv;
  for_each_cell(rows.at(0), [&](const std::string& name, const Json&) { csv += name + ','; });
  csv.back() = '\n';
  for (const Json& row : rows) {
    for_each_cell(row, [&](const std::string&, const Json& value) {
      if (!value.is_null()) csv += value.is_string() ? value.get<std::string>() : value.dump();
      csv += ',';
    });
    csv.back() = '\n';
  }
  return csv;
}

}  // namespace tidal::gateway
