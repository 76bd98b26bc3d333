// A report on a day, a month or a year, as JSON and as CSV. spec/openapi.json describes both.
#pragma once

#include <nlohmann/json.hpp>

#include "gateway/energy/energy_log.hpp"

namespace tidal::gateway {

enum class CalendarUnit : std::uint8_t { day, month, year, last = year };

struct CalendarPeriod {
  CalendarUnit unit = CalendarUnit::day;
  UtcTime from;

  [[nodiscard]] UtcTime to() const;
  [[nodiscard]] std::string name() const;  // like 2027-01-05, 2027-01 or 2027
};

// Takes a name. Throws InputError if it is none, or if the period has not begun.
CalendarPeriod parse_period(CalendarUnit unit, const std::string& name, UtcTime now);

struct EnergyQuery {
  CalendarPeriod period;
  std::optional<TurbineId> turbine;  // or else the farm
  TurbineNumbers numbers;
  UtcTime now;
};

nlohmann::ordered_json energy_report(EnergyLog& log, const EnergyQuery& query);

// Of a report's `steps` or `turbines`. What is not known is an empty cell.
std::string energy_csv(const nlohmann::ordered_json& rows);

}  // namespace tidal::gateway
