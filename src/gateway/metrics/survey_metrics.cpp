#include "gateway/metrics/survey_metrics.hpp"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "gateway/json/names.hpp"

namespace tidal::gateway {
namespace {

void add_turbines(Exposition& out, std::span<const TurbineView> turbines) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < turbines.size(); ++id) {
      if (turbines[id].is_measured()) out.value("turbine", id, figure(turbines[id].sample));
    }
  };
  each("turbine_missed_cycles_total", "Cycles with no command, as the actuator counts them.",
       [](const Sample& it) { return it.feedback.missed_cycles; });
  each("turbine_safe_stop", "Whether a safe stop is latched, and needs a restart.",
       [](const Sample& it) { return it.feedback.latch.needs_restart(); });
  each("turbine_released_stops_total", "Safe stops that were ridden through.",
       [](const Sample& it) { return it.feedback.released_stops; });
  each("turbine_deputy_commands_total", "Commands obeyed with only one replica behind them.",
       [](const Sample& it) { return it.feedback.deputy_commands; });
  each("turbine_power_watts", "Electrical power.",
       [](const Sample& it) { return it.sensors.power_w; });

  out.metric("turbines", "Turbines in each condition.");
  for (int number = 0; number <= static_cast<int>(Condition::last); ++number) {
    const auto condition = static_cast<Condition>(number);
    out.value("condition", name_of(condition),
              std::ranges::count_if(turbines, [&](const TurbineView& it) {
                return it.condition == condition && it.state != TurbineState::retired;
              }));
  }
  out.metric("turbines_losing_records", "Turbines whose log of commands has a recent hole.")
      .value(std::ranges::count_if(turbines, [](const TurbineView& it) {
        return it.is_measured() && it.sample.feedback.losing_records;
      }));
}

void add_totals(Exposition& out, const Summary& summary) {
  out.metric("turbine_states", "Turbines in each state.");
  for (std::size_t number = 0; number < turbine_states; ++number) {
    const auto state = static_cast<TurbineState>(number);
    out.value("state", name_of(state), summary.count(state));
  }
  out.metric("units", "Turbines, by how many whole replicas this gateway hears of them.");
  for (int whole = 0; whole <= replicas_per_unit; ++whole) {
    out.value("whole_replicas", whole, summary.units_by_whole_replicas.at(whole));
  }
  out.metric("cycle_seconds", "The length of a cycle.").value(in_s(summary.cycle_length));
  out.metric("whole_replicas", "Replicas that are full members of a deciding unit.")
      .value(summary.whole_replicas);
  out.metric("power_watts", "Power of the turbines with current measurements.")
      .value(summary.power_w);
  out.metric("power_limit_watts", "The sum of their limits; one that is ordered to stop has zero.")
      .value(summary.power_limit_w);
}

void add_hosts(Exposition& out, std::span<const HostSurvey> hosts) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < hosts.size(); ++id) {
      if (hosts[id].state != HostState::unknown) {
        out.value("host", id, std::invoke(figure, hosts[id]));
      }
    }
  };
  each("host_up", "Whether any of its replicas is at work or, if it holds none, it is heard.",
       [](const HostSurvey& it) { return it.state != HostState::lost; });
  each("host_replicas", "Replicas that it should run.",
       [](const HostSurvey& it) { return it.replicas.size(); });
  each("host_whole_replicas", "Those that are whole.", &HostSurvey::whole_replicas);
  each("host_drained_replicas", "Those that are drained, for maintenance.",
       &HostSurvey::drained_replicas);
  each("host_leaders", "Those that lead.", &HostSurvey::leaders);
  each("host_unsure_clocks", "Those that are silent for doubt of their clocks.",
       &HostSurvey::unsure_clocks);
  each("host_failing_disks", "Those that cannot save setpoints.", &HostSurvey::failing_disks);
  each("host_losing_records", "Whether its records have a recent hole.",
       &HostSurvey::is_losing_records);
  each("host_replaced_replicas", "Its planned places that a spare holds.",
       &HostSurvey::replaced_replicas);
  out.metric("idle_spares", "Spares that are heard, and free to take a dead host's places.")
      .value(std::ranges::count_if(hosts, [](const HostSurvey& it) {
        return it.is_idle_spare() && it.state == HostState::up;
      }));
  out.metric("host_clock_error_seconds", "The widest bound on the error of its sure clocks.");
  for (std::size_t id = 0; id < hosts.size(); ++id) {
    if (const auto bound = hosts[id].clock_bound) out.value("host", id, in_s(*bound));
  }
}

}  // namespace

void add_survey(Exposition& out, const Survey& survey) {
  add_turbines(out, survey.turbines);
  add_totals(out, survey.summary);
  add_hosts(out, survey.hosts);
}

void add_alarms(Exposition& out, const nlohmann::json& counts) {
  if (counts.is_null()) return;
  out.metric("alarms", "Alarms that are active or unacknowledged, and not shelved.");
  for (const char* priority : {"high", "medium", "low"}) {
    out.value("priority", priority, counts.at(priority).get<int>());
  }
  out.metric("alarms_unacknowledged", "Those that nobody has acknowledged.")
      .value(counts.at("unacknowledged").get<int>());
  out.metric("alarms_shelved", "Alarms on the shelf.").value(counts.at("shelved").get<int>());
}

}  // namespace tidal::gateway
