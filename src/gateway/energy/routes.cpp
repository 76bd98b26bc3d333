#include "gateway/energy/routes.hpp"

#include <fmt/format.h>

#include "core/base/errors.hpp"
#include "gateway/energy/backup_routes.hpp"
#include "gateway/energy/report.hpp"
#include "gateway/http/known_parameters.hpp"

namespace tidal::gateway {
namespace {

CalendarPeriod period_named_in(const Call& call, UtcTime now) {
  std::optional<CalendarPeriod> named;
  for (const auto& [key, unit] :
       {std::pair{"day", CalendarUnit::day}, std::pair{"month", CalendarUnit::month},
        std::pair{"year", CalendarUnit::year}}) {
    const auto name = call.text(key);
    if (name && named) throw InputError("give only one of day, month and year");
    if (name) named = parse_period(unit, *name, now);
  }
  return named.value_or(CalendarPeriod{CalendarUnit::day, start_of_period(now, one_day)});
}

}  // namespace

EnergyRoutes::EnergyRoutes(Router& router, const ArrayView& array, EnergyRecorder& recorder)
    : array_(array), recorder_(recorder) {
  router.add("GET", "/api/v1/report", AccessRole::view, &EnergyRoutes::get_report, this);
  add_energy_backup_routes(router, array, recorder);
}

void EnergyRoutes::get_report(const Call& call) {
  expect_only(call, {"day", "month", "year", "turbine", "by", "format"});
  const UtcTime now = recorder_.utc();
  const EnergyQuery query{
      period_named_in(call, now),
      std::optional<TurbineId>{call.number("turbine", 0, array_.turbines() - 1)}, array_.numbers(),
      now};
  const std::string format = call.text("format").value_or("json");
  const std::string by = call.text("by").value_or("time");
  if (format != "json" && format != "csv") throw InputError("format must be json or csv");
  if (by != "time" && by != "turbine") throw InputError("by must be time or turbine");
  if (!recorder_.has_room()) {
    throw HttpError(HttpStatus::service_unavailable, "the energy log is busy; try another gateway");
  }
  const auto write = [query, format, by](EnergyLog& log) {
    const auto report = energy_report(log, query);
    if (format == "json") return json_response(report.dump());
    return text_response("text/csv", energy_csv(report[by == "time" ? "steps" : "turbines"]));
  };
  const auto refuse = [respond = call.respond](const std::string& why) {
    respond(
        problem_response(HttpStatus::service_unavailable,
                         fmt::format("cannot read the energy log ({}); try another gateway", why)));
  };
  const auto show = [this, respond = call.respond, refuse](const HttpResponse& response) {
    recorder_.after_sync([respond, response] { respond(response); }, refuse);
  };
  recorder_.with_log(write, show, refuse);
}

}  // namespace tidal::gateway
