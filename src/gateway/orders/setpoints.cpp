#include "gateway/orders/setpoints.hpp"

#include <fmt/compile.h>

#include <charconv>
#include <map>
#include <sstream>

#include "core/unit/setpoint_state.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/orders/known_laws.hpp"
#include "os/law_guard.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

Json parameters_json(const InstalledLaw& law, const Setpoints& setpoints, auto is_wanted) {
  const std::span<const Parameter> parameters = law.parameters;
  const Tuning tuning = setpoints.tuning_for(law.family_id);
  Json values = Json::object();
  for (std::size_t position = 0; position < parameters.size(); ++position) {
    const Parameter& parameter = parameters[position];
    if (is_wanted(position)) values[parameter.name] = parameter.or_default(tuning[position]);
  }
  return values;
}

// Empty if every law of another family would run on its defaults. None if that cannot be told.
std::optional<Json> kept_parameters(const InstalledLaw& running, const Setpoints& setpoints) {
  if (setpoints.tuning == Tuning{} || setpoints.tuned_for == running.family_id)
    return Json::object();
  const auto all = [](std::size_t /*position*/) { return true; };
  for (const InstalledLaw& earlier : os::installed_laws()) {
    if (!earlier.takes(setpoints.tuning, setpoints.tuned_for)) continue;
    const Json kept = parameters_json(earlier, setpoints, all);
    return kept == parameters_json(earlier, Setpoints{}, all) ? Json::object() : kept;
  }
  return std::nullopt;
}

// Those that only another law of the running one's family has, as far as they are not its defaults.
Json unused_parameters(const InstalledLaw& running, const Setpoints& setpoints) {
  const Tuning tuning = setpoints.tuning_for(running.family_id);
  for (const InstalledLaw& other : os::installed_laws()) {
    if (other.family_id != running.family_id || !other.takes(tuning, other.family_id)) continue;
    return parameters_json(other, setpoints, [&](std::size_t position) {
      const Parameter& parameter = other.parameters[position];
      return position >= running.parameters.size() &&
             parameter.or_default(tuning[position]) != parameter.default_value;
    });
  }
  return Json::object();
}

Change tuning_for(const InstalledLaw& law, const Json& parameters) {
  Fields fields{parameters.dump()};
  Change change{.tuned_for = law.family_id};
  for (std::size_t position = 0; const Parameter& each : law.parameters) {
    change.tuning.at(position++) =
        fields.integer(each.name, each.minimum, each.maximum).value_or(0);
  }
  fields.expect_no_more();
  return change;
}

bool has_parameter(const ControlLaw& law, std::string_view name) {
  return std::ranges::count(law.parameters, name, &Parameter::name) > 0;
}

void add_parameters(Json& listed, const ControlLaw& law) {
  for (const Parameter& each : law.parameters) {
    const auto is_it = [&](const Json& entry) { return entry["name"] == each.name; };
    if (std::any_of(listed.begin(), listed.end(), is_it)) continue;
    listed.push_back({{"name", each.name},
                      {"meaning", each.meaning},
                      {"minimum", each.minimum},
                      {"default", each.default_value},
                      {"maximum", each.maximum}});
  }
}

}  // namespace

Json values_json(const Setpoints& setpoints, const Change& named) {
  Json values = Json::object();
  for_each_setpoint([&](const char* name, auto in_setpoints, auto in_change, auto... /*range*/) {
    if (named.*in_change) values[name] = setpoints.*in_setpoints;
  });
  for (const InstalledLaw& law : os::installed_laws()) {
    if (named.tuning == Tuning{} || !law.takes(named.tuning, named.tuned_for)) continue;
    values["parameters"] =
        parameters_json(law, setpoints, [&](std::size_t at) { return named.tuning[at] != 0; });
  }
  return values;
}

Json values_json(const Change& change) { return values_json(with({}, change).setpoints, change); }

Json values_json(const Submission& submission) {
  Json values = values_json(submission.change);
  if (!submission.change.power_limit_w || submission.power_limits_w.empty()) return values;
  Json& limits = values["power_limit_w"] = Json::array();
  for (const TurbineId turbine : submission.turbines)
    limits.push_back(submission.change_for(turbine).power_limit_w.value_or(0));
  return values;
}

Setpoints values_from(const Json& values) {
  const Change tuned = values.contains("parameters") ? tuning_from(values["parameters"]) : Change{};
  Setpoints setpoints{.tuning = tuned.tuning, .tuned_for = tuned.tuned_for};
  for_each_setpoint([&](const char* name, auto in_setpoints, auto... /*rest*/) {
    setpoints.*in_setpoints = values.value(name, setpoints.*in_setpoints);
  });
  return setpoints;
}

Change tuning_from(const Json& parameters) {
  if (!parameters.is_object() || parameters.empty()) {
    reject("parameters", "must be an object with the name and value of one or more");
  }
  // If no law accepts them, report the error of one that at least knows their names.
  const Laws laws = os::installed_laws();
  const InstalledLaw* nearest = &laws.front();
  for (const InstalledLaw& law : laws) {
    const auto given = parameters.items();
    const auto is_known = [&](const auto& item) { return has_parameter(law, item.key()); };
    if (!std::all_of(given.begin(), given.end(), is_known)) continue;
    try {
      return tuning_for(law, parameters);
    } catch (const InputError&) {
      nearest = &law;
    }
  }
  return tuning_for(*nearest, parameters);
}

std::string text_of(const KnownStops& known) {
  return fmt::format(FMT_COMPILE("{}:{}"), static_cast<std::uint32_t>(known.saved),
                     known.latched.value);
}

Json known_stops_json(std::span<const KnownStops> known) {
  Json texts = Json::array();
  for (const KnownStops& each : known) texts.push_back(text_of(each));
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

std::string text_of(Hash fingerprint) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(fingerprint));
}

std::string text_of(GenerationId generation) {
  return fmt::format(FMT_COMPILE("{:08x}"), static_cast<std::uint32_t>(generation));
}

std::optional<GenerationId> generation_from(std::string_view text) {
  std::uint32_t bits = 0;
  const char* end = text.data() + text.size();
  const bool is_all_hex = std::from_chars(text.data(), end, bits, 16).ptr == end;
  if (text.size() != 2 * sizeof bits || !is_all_hex || bits == 0) return std::nullopt;
  return GenerationId{bits};
}

std::string law_name(Hash fingerprint) {
  const InstalledLaw* law = find_law(os::installed_laws(), fingerprint);
  if (law != nullptr) return std::string{law->name};
  const std::vector<InstalledLaw> all = known_laws();
  law = find_law(all, fingerprint);
  return law != nullptr ? std::string{law->name} : text_of(fingerprint);
}

std::string law_json(const ArrayView& array, LocalTime now) {
  const std::vector<InstalledLaw> laws = known_laws();
  Json body{{"parameters", Json::array()}};
  std::map<const InstalledLaw*, int> running;
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    const TurbineView view = array.turbine(turbine, now);
    Json& entry = body["turbines"].emplace_back(Json{{"turbine", turbine}});
    if (!view.has_setpoints) continue;
    entry["revision"] = view.newest.version.revision.value;
    const GenerationId generation = view.newest.generation_id;
    if (generation != GenerationId{}) entry["generation"] = text_of(generation);
    const InstalledLaw* law = view.law == Hash{} ? &laws.front() : find_law(laws, view.law);
    if (law == nullptr) continue;
    ++running[law];
    entry["law"] = law->name;
    const Setpoints& setpoints = view.newest.setpoints;
    const auto all = [](std::size_t /*position*/) { return true; };
    entry["parameters"] = parameters_json(*law, setpoints, all);
    entry["unused_parameters"] = unused_parameters(*law, setpoints);
    if (const auto kept = kept_parameters(*law, setpoints)) entry["kept_parameters"] = *kept;
  }
  if (running.empty()) running[&laws.front()] = 0;
  body["law"] =
      std::ranges::max_element(running, {}, &decltype(running)::value_type::second)->first->name;
  for (const auto& [law, turbines] : running) add_parameters(body["parameters"], *law);
  return body.dump();
}

}  // namespace tidal::gateway
