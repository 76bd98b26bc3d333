#include "gateway/history/chronicle.hpp"

#include <utility>

namespace tidal::gateway {
namespace {

// Stops and moments are forgotten this often, so that any which a failing disk dropped come again.
constexpr Duration memory = 1min;

Readings readings_of(auto... values) { return {static_cast<float>(values)...}; }

Readings readings_of(const Survey& survey) {
  if (!survey.flow_mm_s) return no_readings;
  return readings_of(*survey.flow_mm_s, 0, 0, survey.summary.power_w, survey.summary.power_limit_w,
                     survey.summary.commanded);
}

Readings readings_of(const TurbineView& turbine) {
  if (!turbine.is_measured()) return no_readings;
  const Sensors& sensors = turbine.sample.sensors;
  return readings_of(sensors.flow_mm_s, sensors.rotor_speed_urad_s, sensors.pitch_mdeg,
                     sensors.power_w, power_limit_of(turbine), 0);
}

// The count starts again with the turbine's interface.
std::uint32_t missed_between(const ActuatorFeedback& before, const ActuatorFeedback& after) {
  if (after.last_missed <= before.last_missed) return 0;
  const bool has_restarted = after.missed_cycles <= before.missed_cycles;
  return after.missed_cycles - (has_restarted ? 0 : before.missed_cycles);
}

}  // namespace

void Chronicle::hear(TurbineId turbine, const Report& report) {
  // A replica that is cut off from its turbine goes on reporting its last sample.
  if (report.cycle - report.sample.cycle > 2 * limits::report_period_cycles) return;
  hear_of(turbine, report.sample.feedback.latch);
  for (const BlackBoxEntry& moment : report.recorded) {
    hear_of(turbine, moment.latch);
    if (moments_heard_.emplace(turbine, moment.cycle).second) {
      next_.moments.emplace_back(turbine, moment);
    }
  }
}

void Chronicle::hear_of(TurbineId turbine, const Latch& latch) {
  if (latch.needs_restart() && stops_heard_.emplace(turbine, latch.since).second) {
    next_.stops.emplace_back(turbine, latch);
  }
}

Chapter Chronicle::take(const Survey& survey) {
  next_.calendar = survey.calendar;
  next_.readings.push_back(readings_of(survey));
  last_measured_.resize(survey.turbines.size());
  for (TurbineId id = 0; id < static_cast<TurbineId>(survey.turbines.size()); ++id) {
    const TurbineView& turbine = survey.turbines[id];
    next_.readings.push_back(readings_of(turbine));
    if (!turbine.is_measured() || turbine.sample.feedback.accepted_cycle == Cycle{}) continue;
    // A ride-through is told once it is over, so that its missed cycles are one event.
    if (turbine.sample.feedback.latch.recoverable) continue;
    if (last_measured_[id].is_measured()) {
      compare(id, last_measured_[id], turbine);
      compare(id, last_measured_[id].configuration, turbine.configuration);
    }
    last_measured_[id] = turbine;
  }
  if (survey.calendar.local >= forget_at_) {
    forget_at_ = survey.calendar.local + memory;
    stops_heard_.clear();
    moments_heard_.clear();
  }
  return std::exchange(next_, {});
}

void Chronicle::compare(TurbineId id, const TurbineView& before, const TurbineView& after) {
  const ActuatorFeedback& was = before.sample.feedback;
  const ActuatorFeedback& is = after.sample.feedback;
  const auto note = [&](std::string_view kind, Cycle cycle, nlohmann::json details) {
    next_.events.push_back({id, kind, cycle, std::move(details)});
  };
  if (is.fence > was.fence) {
    note("leader", prepared_in(is.fence),
         {{"replica", owner_of(is.fence)}, {"epoch", is.fence.value}});
  }
  if (const std::uint32_t missed = missed_between(was, is); missed > 0) {
    note("missed", is.last_missed, {{"count", missed}});
  }
  if (const std::uint32_t released = growth(was.released_stops, is.released_stops); released > 0) {
    note("ride_through", is.last_missed, {{"count", released}});
  }
  if (const std::uint32_t alone = growth(was.deputy_commands, is.deputy_commands); alone > 0) {
    note("deputy", after.sample.cycle, {{"count", alone}});
  }
  // A trip during a stop changes the latch too, but only a restart lets a command through.
  if (was.latch.needs_restart() && is.latch != was.latch &&
      is.accepted_cycle > was.accepted_cycle) {
    note("restart", after.sample.cycle, nlohmann::json::object());
  }
  const auto& [version, setpoints, start] = after.newest;
  if (version.revision != before.newest.version.revision) {
    note("setpoint", start,
         {{"revision", version.revision.value},
          {"power_limit_w", setpoints.power_limit_w},
          {"speed_limit_urad_s", setpoints.speed_limit_urad_s},
          {"run", setpoints.run}});
  }
}

void Chronicle::compare(TurbineId id, const Configuration& before, const Configuration& after) {
  const auto& [since, hosts] = after.assignment;
  if (before == Configuration{} || since <= before.assignment.since) return;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const HostId from = before.assignment.hosts[index];
    if (hosts[index] == from) continue;
    next_.events.push_back(
        {id, "moved", since, {{"replica", index}, {"from_host", from}, {"host", hosts[index]}}});
  }
}

}  // namespace tidal::gateway
