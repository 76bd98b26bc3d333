#include "gateway/maintenance/fleet.hpp"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "config/signal_sections.hpp"
#include "config/type_sections.hpp"
#include "core/schedule/rating_keys.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/known_laws.hpp"
#include "gateway/orders/setpoints.hpp"
#include "os/this_build.hpp"

namespace tidal {

NLOHMANN_JSON_SERIALIZE_ENUM(HostRole, {{HostRole::active, name_of(HostRole::active)},
                                        {HostRole::spare, name_of(HostRole::spare)},
                                        {HostRole::retired, name_of(HostRole::retired)}})

}  // namespace tidal

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

LawFacts& facts_for(std::vector<LawFacts>& laws, Hash fingerprint) {
  const std::string text = text_of(fingerprint);
  const auto found = std::ranges::find(laws, text, &LawFacts::fingerprint);
  return found != laws.end() ? *found : laws.emplace_back(LawFacts{law_name(fingerprint), text});
}

bool may_have_tripped_under_its_law(TurbineId turbine, const TurbineView& view,
                                    const LawTrips& noted) {
  const Latch& latch = view.sample.feedback.latch;
  return latch.is_set() && is_trip(view.first_cause_of_stop()) &&
         (latch.since >= view.law_since || noted.contains({turbine, view.law, latch.since}));
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BuildFacts, name, format, laws)
// With defaults, so that `tidal upgrade` can read an earlier release, and tell what to do about it.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostFacts, host, replicas, whole, drained, leading,
                                                planned_leading, role, lost, standing_in_for,
                                                replaced_by, builds, lacks_format, evacuated,
                                                drain_noted, unfit, spare_build, drain_missed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FormatFacts, format, units)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fleet, gateway, gateway_build, schedule, cycle_us, builds, hosts,
                                   laws, formats, turbine_formats)

std::string use_of(HostRole role, const std::set<HostId>& standing_in_for,
                   const std::set<HostId>& replaced_by, bool is_unfit, const SiteNames& names) {
  const auto listed = [&](const std::set<HostId>& hosts) {
    std::string list;
    for (const HostId host : hosts) list += (list.empty() ? "" : ", ") + names.host(host);
    return list;
  };
  if (!replaced_by.empty()) return "replaced by host " + listed(replaced_by);
  if (!standing_in_for.empty()) return "spare, standing in for host " + listed(standing_in_for);
  if (role == HostRole::active) return "";
  if (is_unfit) return "spare, cannot stand in: check its build, its libraries and its disk";
  return role == HostRole::spare ? "spare, idle" : "retired";
}

BuildFacts facts_of(const Build& build) { return nlohmann::json::parse(os::to_json(build)); }

std::string to_json(const Fleet& fleet) { return nlohmann::json(fleet).dump(); }
std::optional<Fleet> fleet_from(std::string_view json) { return parsed<Fleet>(json); }
std::optional<BuildFacts> build_from(std::string_view json) { return parsed<BuildFacts>(json); }

Fleet fleet_of(const Snapshot& snapshot, const Schedule& schedule, std::uint16_t gateway) {
  Fleet fleet{.gateway = gateway,
              .gateway_build = facts_of(os::this_build()),
              .schedule = text_of(schedule.fingerprint),
              .cycle_us = snapshot.clocks.cycle_length / 1us};
  for (const Build& build : snapshot.healthy_builds) fleet.builds.push_back(facts_of(build));
  for (const TurbineView& turbine : snapshot.turbines) {
    if (turbine.law != Hash{} && turbine.law_fault != LawFault::missing && !is_library(turbine.law))
      fleet.laws.insert(text_of(turbine.law));
  }
  std::map<Format, int> units;
  for (const TurbineView& turbine : snapshot.turbines) {
    if (turbine.state != TurbineState::retired) ++units[turbine.configuration.format];
  }
  units.erase(0);  // those that have not reported a decision
  for (const auto& [format, count] : units) fleet.formats.push_back({format, count});
  fleet.turbine_formats = snapshot.turbine_formats;
  for (const HostSnapshot& host : snapshot.hosts) {
    HostFacts facts{.host = static_cast<HostId>(fleet.hosts.size()),
                    .replicas = static_cast<int>(host.replicas.size()),
                    .whole = host.healthy_replicas,
                    .drained = host.drained_replicas,
                    .leading = host.leaders,
                    .planned_leading = host.planned_leaders,
                    .role = host.role,
                    .lost = host.state == HostHealth::lost,
                    .standing_in_for = host.standing_in_for,
                    .replaced_by = host.replaced_by,
                    .lacks_format = host.lacks_format,
                    .evacuated = host.evacuated_replicas,
                    .drain_noted = host.is_drained_unused,
                    .unfit = host.is_unfit_spare(),
                    .spare_build = host.spare_build ? os::name_of(*host.spare_build) : ""};
    facts.drain_missed =
        facts.drain_noted && host.role == HostRole::spare &&
        std::ranges::any_of(snapshot.turbines, [&](const TurbineView& turbine) {
          return turbine.state != TurbineState::retired && turbine.drain.host != facts.host;
        });
    for (const Build& build : host.builds) facts.builds.insert(os::name_of(build));
    fleet.hosts.push_back(std::move(facts));
  }
  return fleet;
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LawFacts, name, fingerprint, running, faulty,
                                                held_by, tripped)

const LawFacts& LawsInService::most_used() const {
  return *std::ranges::max_element(laws, {},
                                   [](const LawFacts& law) { return law.running.size(); });
}

LawTrips trips_under_laws(const ArrayView& array, LocalTime now) {
  LawTrips trips;
  for (const TurbineId turbine : array.numbers().in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    if (!may_have_tripped_under_its_law(turbine, view, {})) continue;
    trips.emplace(turbine, view.law, view.sample.feedback.latch.since);
  }
  return trips;
}

LawsInService laws_in_service(const ArrayView& array, const ArrayConfig& config, LocalTime now,
                              const LawTrips& noted) {
  LawsInService service{{},
                        array.numbers().in_service().size(),
                        config.timing,
                        config.types,
                        array.numbers().in_service()};
  for (const InstalledLaw& law : known_laws()) facts_for(service.laws, law.fingerprint);
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    const TurbineView view = array.turbine(turbine, now);
    if (view.condition == Condition::stale || view.law == Hash{}) continue;
    LawFacts& facts = facts_for(service.laws, view.law);
    facts.running.push_back(turbine);
    if (view.law_fault != LawFault::none) facts.faulty.push_back(turbine);
    if (may_have_tripped_under_its_law(turbine, view, noted)) facts.tripped.push_back(turbine);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<ReceivedReport>& received = array.replica(turbine, index);
      if (!received || !array.is_fresh(received, now)) continue;
      for (const Hash law : received->report.build.laws) ++facts_for(service.laws, law).held_by;
    }
  }
  return service;
}

std::string to_json(const LawsInService& service) {
  Json body{{"laws", service.laws},
            {"turbines", service.turbines},
            {"cycle_us", service.timing.cycle / 1us},
            {"slot_us", service.timing.slot / 1us}};
  const TurbineType& first =
      service.types.of(service.in_service.empty() ? 0 : service.in_service[0]);
  for_each_rating(first.ratings,
                  [&](auto key, auto value, auto... /*range*/) { body["ratings"][key] = value; });
  if (!first.signals.empty()) body["signals"] = to_toml(first.signals);
  if (service.types.all.size() > 1) {
    body["types"] = to_toml(service.types);
    body["in_service"] = service.in_service;
  }
  return body.dump();
}

LawsInService laws_from(std::string_view json) try {
  const Json body = Json::parse(json);
  LawsInService service{
      body.at("laws"),
      body.at("turbines"),
      {body.at("cycle_us").get<int>() * 1us, body.at("slot_us").get<int>() * 1us}};
  if (body.contains("types")) {
    TomlTable sections = TomlTable::parse(body.value("types", ""), "the gateway's types");
    service.types = read_types(sections);
    body.at("in_service").get_to(service.in_service);
    return service;
  }
  for_each_rating(service.types.own().ratings, [&](auto key, auto& value, auto... /*range*/) {
    value = body.at("ratings").value(key, value);
  });
  TomlTable declared = TomlTable::parse(body.value("signals", ""), "the gateway's signals");
  service.types.own().signals = read_catalog(declared);
  return service;
} catch (const Json::exception&) {
  throw InputError("that is no Tidal gateway; check its URL");
}

LawSwitch parse_law_switch(std::string_view body, const TurbineNumbers& turbines) {
  Fields fields{body};
  LawSwitch order{take_turbines(fields, turbines)};
  const Json name = fields.take("law").value_or(Json{});
  const std::optional<Json> expected = fields.take("fingerprint");
  fields.expect_no_more();
  if (!name.is_string()) reject("law", "must be a name from /api/v1/laws");
  const InstalledLaw law = known_law(name.get<std::string>());
  order.law = law.name;
  order.fingerprint = text_of(law.fingerprint);
  if (expected && *expected != *order.fingerprint) reject("fingerprint", "is not that law's");
  return order;
}

std::string to_json(const LawSwitch& order) {
  Json body{{"turbines", order.turbines}, {"law", order.law}};
  if (order.fingerprint) body["fingerprint"] = *order.fingerprint;
  return body.dump();
}

}  // namespace tidal::gateway
