#include "gateway/json/values.hpp"

#include <sstream>

#include "control/law.hpp"
#include "gateway/json/fields.hpp"
#include "unit/order_book.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

Json parameters_json(const Tuning& tuning, auto is_wanted) {
  const std::span<const Parameter> parameters = installed_law().parameters;
  Json values = Json::object();
  for (std::size_t place = 0; place < parameters.size(); ++place) {
    const Parameter& parameter = parameters[place];
    if (is_wanted(place)) values[parameter.name] = parameter.or_usual(tuning[place]);
  }
  return values;
}

}  // namespace

Json values_json(const Setpoints& setpoints, const Change& named) {
  Json values = Json::object();
  if (named.power_limit_w) values["power_limit_w"] = setpoints.power_limit_w;
  if (named.speed_limit_urad_s) values["speed_limit_urad_s"] = setpoints.speed_limit_urad_s;
  if (named.run) values["run"] = setpoints.run;
  if (named.tuning != Tuning{}) {
    values["parameters"] =
        parameters_json(setpoints.tuning, [&](std::size_t at) { return named.tuning[at] != 0; });
  }
  return values;
}

Json values_json(const Change& change) { return values_json(with({}, change).setpoints, change); }

Setpoints values_from(const Json& values) {
  const Setpoints usual;
  return {values.value("power_limit_w", usual.power_limit_w),
          values.value("speed_limit_urad_s", usual.speed_limit_urad_s),
          values.value("run", usual.run),
          values.contains("parameters") ? tuning_from(values["parameters"]) : usual.tuning};
}

Tuning tuning_from(const Json& parameters) {
  if (!parameters.is_object() || parameters.empty()) {
    reject("parameters", "must be an object with the name and value of one or more");
  }
  Fields fields{parameters.dump()};
  Tuning tuning{};
  std::size_t place = 0;
  for (const Parameter& each : installed_law().parameters) {
    tuning.at(place++) = fields.integer(each.name, each.minimum, each.maximum).value_or(0);
  }
  fields.expect_no_more();
  return tuning;
}

Json known_stops_json(std::span<const KnownStops> known) {
  Json texts = Json::array();
  for (const auto& [saved, latched] : known) {
    texts.push_back(fmt::format("{}:{}", static_cast<std::uint32_t>(saved), latched.value));
  }
  return texts;
}

std::vector<KnownStops> known_stops_from(const Json& texts) {
  std::vector<KnownStops> known;
  for (const Json& text : texts) {
    std::istringstream stream{text.is_string() ? text.get<std::string>() : ""};
    std::uint32_t saved = 0;
    Cycle latched;
    if (!(stream >> saved) || stream.get() != ':' || !(stream >> latched.value) || !stream.eof()) {
      reject("known_stops", "must be copied from /api/v1/cycles");
    }
    known.push_back({StopId{saved}, latched});
  }
  return known;
}

std::string law_json(const ArrayView& array, LocalTime now) {
  const ControlLaw law = installed_law();
  Json body{{"law", law.name}, {"parameters", Json::array()}};
  for (const Parameter& each : law.parameters) {
    body["parameters"].push_back({{"name", each.name},
                                  {"meaning", each.meaning},
                                  {"minimum", each.minimum},
                                  {"default", each.usual},
                                  {"maximum", each.maximum}});
  }
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    const TurbineView view = array.turbine(turbine, now);
    Json& entry = body["turbines"].emplace_back(Json{{"turbine", turbine}});
    if (view.condition == Condition::stale) continue;
    entry["revision"] = view.newest.version.revision.value;
    entry["parameters"] =
        parameters_json(view.newest.setpoints.tuning, [](std::size_t /*place*/) { return true; });
  }
  return body.dump();
}

}  // namespace tidal::gateway
