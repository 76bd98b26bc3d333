#include "gateway/metrics/survey_metrics.hpp"

#include <functional>
#include <nlohmann/json.hpp>

namespace tidal::gateway {

void add_hosts(Exposition& out, std::span<const HostSurvey> hosts) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < hosts.size(); ++id) {
      if (hosts[id].state != HostState::unknown) {
        out.value("host", id, std::invoke(figure, hosts[id]));
      }
    }
  };
  each("host_up", "Whether any of its replicas is at work.",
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
  out.metric("host_clock_error_seconds", "The widest bound on the error of its sure clocks.");
  for (std::size_t id = 0; id < hosts.size(); ++id) {
    if (const auto bound = hosts[id].clock_bound) out.value("host", id, in_s(*bound));
  }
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
