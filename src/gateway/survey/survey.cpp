#include "gateway/survey/survey.hpp"

#include <algorithm>

#include "unit/membership.hpp"

namespace tidal::gateway {
namespace {

// Null for a replica that has not been heard lately.
using Reports = std::array<const Report*, replicas_per_unit>;

Reports fresh_reports(const ArrayView& array, TurbineId turbine, LocalTime now) {
  Reports reports{};
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    const std::optional<Heard>& heard = array.replica(turbine, seat);
    if (heard && array.is_fresh(heard, now)) reports[seat] = &heard->report;
  }
  return reports;
}

Health health_of(Seat seat, const Reports& reports) {
  if (reports == Reports{}) return Health::unknown;
  const Report* witness = nullptr;
  for (const Report* report : reports) {
    if (report == nullptr || !report->whole) continue;
    if (witness == nullptr || report->decided > witness->decided) witness = report;
  }
  const Report* own = reports[seat];
  if (witness == nullptr) return own == nullptr ? Health::down : Health::waiting;
  if (witness->membership.members[seat].present) return Health::serving;
  return own != nullptr && !own->sure ? Health::unsure : Health::down;
}

void count_seat(HostSurvey& host, Seat seat, const TurbineView& turbine) {
  if (turbine.whole[seat]) ++host.whole_replicas;
  if (turbine.sound[seat]) ++host.sound_replicas;
  if (turbine.drain.seat == seat) ++host.drained_replicas;
  if (home_seat == seat) ++host.planned_leaders;
  if (leader_of(turbine) == seat) ++host.leaders;
}

void count_report(HostSurvey& host, const Report& report) {
  host.builds.insert(report.build);
  if (report.disk_failing) ++host.failing_disks;
  host.is_losing_records = host.is_losing_records || report.losing_records;
  if (report.sure) {
    host.clock_bound = std::max(report.clock_error, host.clock_bound.value_or(0ns));
  } else {
    ++host.unsure_clocks;
  }
}

HostState state_of(const HostSurvey& host) {
  const auto count = [&](Health health) { return std::ranges::count(host.replicas, health); };
  if (count(Health::unknown) == std::ssize(host.replicas)) return HostState::unknown;
  if (count(Health::serving) == std::ssize(host.replicas)) return HostState::up;
  const bool is_lost = count(Health::serving) == 0 && count(Health::down) > count(Health::unsure);
  return is_lost ? HostState::lost : HostState::degraded;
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

Survey survey_of(const ArrayView& array, const Schedule& schedule, LocalTime now, UtcTime utc) {
  Survey survey{array.calendar(now, utc), array.summary(now)};
  survey.hosts.resize(schedule.config.hosts.size());
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    const TurbineView& turbine = survey.turbines.emplace_back(array.turbine(id, now));
    const Reports reports = fresh_reports(array, id, now);
    auto& health = survey.health.emplace_back();
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      HostSurvey& host = survey.hosts[schedule.units[id].replicas[seat].host];
      health[seat] = health_of(seat, reports);
      host.replicas.push_back(health[seat]);
      count_seat(host, seat, turbine);
      if (reports[seat] == nullptr) continue;
      count_report(host, *reports[seat]);
      if (const Format format = reports[seat]->turbine_format)
        survey.turbine_formats.insert(format);
      if (turbine.sound[seat]) survey.sound_builds.insert(reports[seat]->build);
    }
  }
  for (HostSurvey& host : survey.hosts) host.state = state_of(host);
  add_mean_flow(survey);
  return survey;
}

}  // namespace tidal::gateway
