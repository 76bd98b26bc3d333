#include "gateway/json/laws.hpp"

#include "core/schedule/ratings.hpp"
#include "gateway/json/fields.hpp"
#include "gateway/json/hosts.hpp"
#include "gateway/json/requests.hpp"
#include "gateway/json/values.hpp"
#include "os/law_guard.hpp"

namespace tidal::gateway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LawFacts, name, fingerprint, running, faulty, held_by)

namespace {

using Json = nlohmann::json;

LawFacts& facts_for(std::vector<LawFacts>& laws, Hash fingerprint) {
  const std::string text = text_of(fingerprint);
  const auto found = std::ranges::find(laws, text, &LawFacts::fingerprint);
  return found != laws.end() ? *found : laws.emplace_back(LawFacts{law_name(fingerprint), text});
}

}  // namespace

const LawFacts& LawsInService::most_used() const {
  return *std::ranges::max_element(laws, {},
                                   [](const LawFacts& law) { return law.running.size(); });
}

LawsInService laws_in_service(const ArrayView& array, const ArrayConfig& config, LocalTime now) {
  LawsInService service{{}, array.numbers().in_service().size(), config.timing, config.ratings};
  for (const InstalledLaw& law : os::installed_laws()) facts_for(service.laws, law.fingerprint);
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    const TurbineView view = array.turbine(turbine, now);
    if (view.condition == Condition::stale || view.law == Hash{}) continue;
    LawFacts& facts = facts_for(service.laws, view.law);
    facts.running.push_back(turbine);
    if (view.law_fault != LawFault::none) facts.faulty.push_back(turbine);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<Heard>& heard = array.replica(turbine, index);
      if (!heard || !array.is_fresh(heard, now)) continue;
      for (const Hash law : heard->report.build.laws) ++facts_for(service.laws, law).held_by;
    }
  }
  return service;
}

std::string to_json(const LawsInService& service) {
  Json body{{"laws", service.laws},
            {"turbines", service.turbines},
            {"cycle_us", service.timing.cycle / 1us},
            {"slot_us", service.timing.slot / 1us}};
  for_each_rating(service.ratings,
                  [&](auto key, auto value, auto... /*range*/) { body["ratings"][key] = value; });
  return body.dump();
}

LawsInService laws_from(std::string_view json) try {
  const Json body = Json::parse(json);
  LawsInService service{
      body.at("laws"),
      body.at("turbines"),
      {body.at("cycle_us").get<int>() * 1us, body.at("slot_us").get<int>() * 1us}};
  for_each_rating(service.ratings, [&](auto key, auto& value, auto... /*range*/) {
    body.at("ratings").at(key).get_to(value);
  });
  return service;
} catch (const Json::exception&) {
  throw InputError("that is no Tidal gateway; check its URL");
}

LawSwitch parse_law_switch(std::string_view body, const TurbineNumbers& turbines) {
  Fields fields{body};
  LawSwitch order{take_turbines(fields, turbines)};
  const Json name = fields.take("law").value_or(Json{});
  fields.expect_no_more();
  if (!name.is_string()) reject("law", "must be a name from /api/v1/laws");
  order.law = os::installed_law(name.get<std::string>()).name;
  return order;
}

std::string to_json(const LawSwitch& order) {
  return Json{{"turbines", order.turbines}, {"law", order.law}}.dump();
}

}  // namespace tidal::gateway
