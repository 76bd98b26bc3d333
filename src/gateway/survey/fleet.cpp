#include "gateway/survey/fleet.hpp"

#include <map>

#include "os/this_build.hpp"

namespace tidal::gateway {

Fleet fleet_of(const Survey& survey, const Schedule& schedule, std::uint16_t gateway) {
  Fleet fleet{.gateway = gateway,
              .gateway_build = facts_of(os::this_build()),
              .schedule = text_of(schedule.fingerprint),
              .cycle_us = survey.calendar.cycle_length / 1us};
  for (const Build& build : survey.sound_builds) fleet.builds.push_back(facts_of(build));
  for (const TurbineView& turbine : survey.turbines) {
    if (turbine.law != Hash{} && turbine.law_fault != LawFault::missing)
      fleet.laws.insert(text_of(turbine.law));
  }
  std::map<Format, int> units;
  for (const TurbineView& turbine : survey.turbines) {
    if (turbine.state != TurbineState::retired) ++units[turbine.configuration.format];
  }
  units.erase(0);  // those that have not been heard deciding
  for (const auto& [format, count] : units) fleet.formats.push_back({format, count});
  fleet.turbine_formats = survey.turbine_formats;
  for (const HostSurvey& host : survey.hosts) {
    HostFacts facts{.host = static_cast<HostId>(fleet.hosts.size()),
                    .replicas = static_cast<int>(host.replicas.size()),
                    .whole = host.sound_replicas,
                    .drained = host.drained_replicas,
                    .leading = host.leaders,
                    .planned_leading = host.planned_leaders,
                    .role = host.role,
                    .lost = host.state == HostState::lost,
                    .standing_in_for = host.standing_in_for,
                    .replaced_by = host.replaced_by};
    for (const Build& build : host.builds) facts.builds.insert(os::name_of(build));
    fleet.hosts.push_back(std::move(facts));
  }
  return fleet;
}

}  // namespace tidal::gateway
