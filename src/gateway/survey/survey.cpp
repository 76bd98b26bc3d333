#include "gateway/survey/survey.hpp"

#include <algorithm>

#include "core/unit/membership.hpp"
#include "gateway/core/places.hpp"

namespace tidal::gateway {
namespace {

// Null for a replica that has not been heard lately.
using Reports = std::array<const Report*, replicas_per_unit>;

Reports fresh_reports(const ArrayView& array, TurbineId turbine, LocalTime now) {
  Reports reports{};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<Heard>& heard = array.replica(turbine, index);
    if (heard && array.is_fresh(heard, now)) reports[index] = &heard->report;
  }
  return reports;
}

Health health_of(ReplicaIndex index, const Reports& reports) {
  if (reports == Reports{}) return Health::unknown;
  const Report* witness = nullptr;
  for (const Report* report : reports) {
    if (report == nullptr || !report->reintegrated) continue;
    if (witness == nullptr || report->decided > witness->decided) witness = report;
  }
  const Report* own = reports[index];
  if (witness == nullptr) return own == nullptr ? Health::down : Health::waiting;
  if (witness->membership.members[index].present) return Health::serving;
  return own != nullptr && !own->synchronized ? Health::unsynchronized : Health::down;
}

void count_seat(HostSurvey& host, ReplicaIndex index, const TurbineView& turbine) {
  if (turbine.whole[index]) ++host.whole_replicas;
  if (turbine.sound[index]) ++host.sound_replicas;
  if (turbine.drain.index == index) ++host.drained_replicas;
  if (preferred_leader == index) ++host.planned_leaders;
  if (leader_of(turbine) == index) ++host.leaders;
}

void count_report(HostSurvey& host, const Report& report) {
  host.builds.insert(report.build);
  if (report.disk_failing) ++host.failing_disks;
  host.is_losing_records = host.is_losing_records || report.losing_records;
  if (report.synchronized) {
    host.clock_bound = std::max(report.clock_error, host.clock_bound.value_or(0ns));
  } else {
    ++host.unsure_clocks;
  }
}

HostState state_of(const HostSurvey& host) {
  const auto count = [&](Health health) { return std::ranges::count(host.replicas, health); };
  if (count(Health::unknown) == std::ssize(host.replicas)) return HostState::unknown;
  if (count(Health::serving) == std::ssize(host.replicas)) return HostState::up;
  const bool is_lost =
      count(Health::serving) == 0 && count(Health::down) > count(Health::unsynchronized);
  return is_lost ? HostState::lost : HostState::degraded;
}

void count_place(Survey& survey, HostId planned, HostId holder) {
  if (survey.hosts[holder].role != HostRole::spare) return;
  survey.hosts[holder].standing_in_for.insert(planned);
  survey.hosts[planned].replaced_by.insert(holder);
  ++survey.hosts[planned].replaced_replicas;
}

// Of a host that holds no seat. A spare runs its monitor, and any other a candidate for each of its
// places.
HostState idle_state_of(HostId host, const Schedule& schedule, const Hears& hears) {
  const std::vector<NodeId> nodes =
      schedule.is_spare(host) ? std::vector{NodeId::monitor(host)} : schedule.replicas_on(host);
  if (nodes.empty()) return HostState::unknown;
  const bool is_heard = std::ranges::any_of(nodes, [&](NodeId node) {
    return hears({node, host});
  });
  return is_heard ? HostState::up : HostState::lost;
}

void add_host_states(Survey& survey, const Schedule& schedule, const Hears& hears) {
  const bool is_cut_off = survey.summary.count(TurbineState::unheard) == survey.summary.turbines;
  for (std::size_t id = 0; id < survey.hosts.size(); ++id) {
    HostSurvey& host = survey.hosts[id];
    if (!host.replicas.empty()) {
      host.state = state_of(host);
    } else if (!is_cut_off) {
      host.state = idle_state_of(static_cast<HostId>(id), schedule, hears);
    }
  }
}

void add_mean_flow(Survey& survey) {
  std::int64_t measured = 0;
  std::int64_t flow_mm_s = 0;
  for (const TurbineView& turbine : survey.turbines) {
    if (!turbine.is_measured()) continue;
    ++measured;
    flow_mm_s += turbine.sample.sensors.flow_mm_s;
  }
  if (measured > 0) survey.flow_mm_s = flow_mm_s / measured;
}

}  // namespace

Survey survey_of(const ArrayView& array, const Schedule& schedule, LocalTime now, UtcTime utc,
                 const Hears& hears) {
  Survey survey{array.calendar(now, utc), array.summary(now)};
  for (const HostConfig& host : schedule.config.hosts) survey.hosts.push_back({.role = host.role});
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    const TurbineView& turbine = survey.turbines.emplace_back(array.turbine(id, now));
    const Reports reports = fresh_reports(array, id, now);
    auto& health = survey.health.emplace_back();
    const UnitHosts& holders = survey.holders.emplace_back(holders_of(id, turbine, schedule));
    if (turbine.state == TurbineState::retired) continue;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      HostSurvey& host = survey.hosts[holders[index]];
      count_place(survey, schedule.planned({id, index}).host, holders[index]);
      host.turbines.push_back(id);
      health[index] = health_of(index, reports);
      host.replicas.push_back(health[index]);
      count_seat(host, index, turbine);
      if (reports[index] == nullptr) continue;
      count_report(host, *reports[index]);
      if (const Format format = reports[index]->turbine_format)
        survey.turbine_formats.insert(format);
      if (turbine.sound[index]) survey.sound_builds.insert(reports[index]->build);
    }
  }
  add_host_states(survey, schedule, hears);
  add_mean_flow(survey);
  return survey;
}

}  // namespace tidal::gateway
