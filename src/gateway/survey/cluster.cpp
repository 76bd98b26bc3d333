#include "gateway/survey/cluster.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;
using ClockOffsets = std::vector<Duration>;

Json in_whole_us(std::optional<Duration> span) { return span ? Json(*span / 1us) : Json{}; }

std::optional<Duration> median(ClockOffsets offsets) {
  if (offsets.empty()) return std::nullopt;
  std::ranges::sort(offsets);
  return offsets[offsets.size() / 2];
}

// A median passes over a report that was slow to come.
ClockOffsets medians(const std::vector<ClockOffsets>& groups) {
  ClockOffsets found;
  for (const ClockOffsets& group : groups) {
    if (const auto middle = median(group)) found.push_back(*middle);
  }
  return found;
}

std::optional<Duration> spread(const ClockOffsets& offsets) {
  if (offsets.empty()) return std::nullopt;
  return std::ranges::max(offsets) - std::ranges::min(offsets);
}

Json host_json(std::size_t index, const HostConfig& config, const HostSurvey& host) {
  return {{"host", index},
          {"address", config.ports.address},
          {"zone", config.zone},
          {"state", name_among(host.state, "up", "degraded", "lost", "unknown")},
          {"role", name_of(host.role)},
          {"standing_in_for", host.standing_in_for},
          {"replaced_by", host.replaced_by},
          {"turbines", host.turbines},
          {"replicas", host.replicas.size()},
          {"whole_replicas", host.whole_replicas},
          {"leaders", host.leaders},
          {"unsure_clocks", host.unsure_clocks},
          {"failing_disks", host.failing_disks},
          {"clock_bound_us", in_whole_us(host.clock_bound)},
          {"clock_offset_us", nullptr}};
}

}  // namespace

Cluster::Cluster(const Schedule& schedule) : schedule_(schedule) {}

void Cluster::hear_time(NodeId replica, ArrayTime sent, LocalTime arrived) {
  readings_.resize(schedule_.units.size());
  readings_[replica.unit][replica.index] = {sent.time_since_epoch() - arrived.time_since_epoch(),
                                            arrived};
}

std::string Cluster::json(const Survey& survey, const GatewayStates& gateways) const {
  const Timing& timing = schedule_.config.timing;
  const LocalTime oldest = survey.calendar.local - 2 * limits::report_period_cycles * timing.cycle;
  std::vector<ClockOffsets> by_unit(readings_.size());
  std::vector<ClockOffsets> by_host(survey.hosts.size());
  for (std::size_t unit = 0; unit < readings_.size(); ++unit) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ClockReading& reading = readings_[unit][index];
      if (reading.arrived < oldest) continue;
      by_unit[unit].push_back(reading.offset);
      by_host[survey.holders[unit][index]].push_back(reading.offset);
    }
  }

  const HostSurvey& widest = *std::ranges::max_element(survey.hosts, {}, &HostSurvey::clock_bound);
  Json json{{"cycle", survey.calendar.cycle.value},
            {"units_by_whole_replicas", survey.summary.units_by_whole_replicas},
            {"horizon_cycles", timing.horizon_cycles},
            {"ride_through_ms", timing.ride_through / 1ms},
            {"clock_bound_us", timing.clock_bound / 1us},
            {"unit_skew_us", in_whole_us(widest.clock_bound)},
            {"array_skew_us", in_whole_us(spread(medians(by_unit)))}};
  const Duration middle = median(medians(by_host)).value_or(0ns);
  for (std::size_t index = 0; index < survey.hosts.size(); ++index) {
    Json host = host_json(index, schedule_.config.hosts[index], survey.hosts[index]);
    if (const auto own = median(by_host[index])) host["clock_offset_us"] = (*own - middle) / 1us;
    json["hosts"].push_back(host);
  }
  for (std::size_t index = 0; index < gateways.is_up.size(); ++index) {
    json["gateways"].push_back(
        {{"gateway", index}, {"self", index == gateways.self}, {"up", gateways.is_up[index]}});
  }
  return json.dump();
}

}  // namespace tidal::gateway
