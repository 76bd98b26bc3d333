#include "gateway/monitoring/snapshot.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/unit/membership.hpp"
#include "gateway/link/array_view.hpp"
#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Reports = std::array<const ReportGist*, replicas_per_unit>;
using Json = nlohmann::ordered_json;
using ClockOffsets = std::vector<Duration>;

// Null for a replica that has not reported lately.

Reports fresh_reports(const ArrayView& array, TurbineId turbine, LocalTime now) {
  Reports reports{};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    reports[index] = array.fresh_gist(turbine, index, now);
  }
  return reports;
}

ReplicaHealth health_of(ReplicaIndex index, const Reports& reports) {
  if (reports == Reports{}) return ReplicaHealth::unknown;
  const ReportGist* newest = nullptr;
  for (const ReportGist* report : reports) {
    if (report == nullptr || !report->reintegrated) continue;
    if (newest == nullptr || report->decided > newest->decided) newest = report;
  }
  const ReportGist* own = reports[index];
  if (newest == nullptr) return own == nullptr ? ReplicaHealth::down : ReplicaHealth::waiting;
  if (newest->present[index]) return ReplicaHealth::serving;
  return own != nullptr && !own->synchronized ? ReplicaHealth::unsynchronized : ReplicaHealth::down;
}

void count_replica(HostSnapshot& host, ReplicaIndex index, const TurbineView& turbine) {
  if (turbine.reintegrated[index]) ++host.reintegrated_replicas;
  if (turbine.healthy[index]) ++host.healthy_replicas;
  if (preferred_leader == index) ++host.planned_leaders;
  if (leader_of(turbine) == index) ++host.leaders;
}

// The whole report is read only for a build that the set lacks.
void add_build(std::set<Build>& builds, const ReportGist& gist,
               const std::optional<ReceivedReport>& received) {
  const auto is_its = [&](const Build& one) {
    return gist.build == std::pair{one.release, one.id};
  };
  if (std::ranges::none_of(builds, is_its) && received) builds.insert(received->report.build);
}

void count_report(HostSnapshot& host, const ReportGist& report) {
  if (report.disk_failing) ++host.failing_disks;
  host.is_losing_records = host.is_losing_records || report.losing_records;
  const CpuLoad before = host.worst_load.value_or(CpuLoad{});
  host.worst_load = {std::max(before.busy_percent, report.links.cpu.busy_percent),
                     std::max(before.shed_units, report.links.cpu.shed_units)};
  if (report.synchronized) {
    host.clock_bound = std::max(report.clock_error, host.clock_bound.value_or(0ns));
  } else {
    ++host.unsynchronized_clocks;
  }
}

HostHealth state_of(const HostSnapshot& host) {
  const auto count = [&](ReplicaHealth health) {
    return std::ranges::count(host.replicas, health);
  };
  if (count(ReplicaHealth::unknown) == std::ssize(host.replicas)) return HostHealth::unknown;
  if (count(ReplicaHealth::serving) == std::ssize(host.replicas)) return HostHealth::up;
  const bool is_lost = count(ReplicaHealth::serving) == 0 &&
                       count(ReplicaHealth::down) > count(ReplicaHealth::unsynchronized);
  return is_lost ? HostHealth::lost : HostHealth::degraded;
}

void count_drain(Snapshot& snapshot, const Drain& drain, const UnitHosts& replica_hosts) {
  const std::optional<ReplicaIndex> index = drain.subject();
  if (!index && drain.host && *drain.host < snapshot.hosts.size())
    snapshot.hosts[*drain.host].is_drained_unused = true;
  if (!index) return;
  const HostId host = drain.host.value_or(replica_hosts[*index]);
  if (host >= snapshot.hosts.size()) return;
  ++snapshot.hosts[host].drained_replicas;
  if (host != replica_hosts[*index]) ++snapshot.hosts[host].evacuated_replicas;
}

// A replica that has not returned soon after its drain counts as replaced, which raises an alarm.
bool is_away_for_drain(ReplicaIndex index, const TurbineView& turbine, Duration cycle_length) {
  constexpr Duration longest_return = 30s;
  const Drain& drain = turbine.drain;
  return drain.is_evacuated(index) &&
         (drain.subject() == index ||
          (turbine.cycle - drain.since) * cycle_length < longest_return);
}

void count_spare(Snapshot& snapshot, HostId planned, HostId actual, bool is_for_drain) {
  if (snapshot.hosts[actual].role != HostRole::spare) return;
  snapshot.hosts[actual].standing_in_for.insert(planned);
  snapshot.hosts[planned].replaced_by.insert(actual);
  if (!is_for_drain) ++snapshot.hosts[planned].replaced_replicas;
}

// Of a host with no replicas. A spare runs its monitor, and any other host runs a candidate for
// each of its planned replicas. One that has none is probed.
HostHealth idle_state_of(HostId host, const Schedule& schedule, const IsReachable& is_reachable,
                         const IsRunning& is_running) {
  if (const std::optional<bool> answers = is_running ? is_running(host) : std::nullopt) {
    return *answers ? HostHealth::up : HostHealth::lost;
  }
  const std::vector<NodeId> nodes =
      schedule.is_spare(host) ? std::vector{NodeId::monitor(host)} : schedule.replicas_on(host);
  if (nodes.empty()) return HostHealth::unknown;
  const bool is_reporting = std::ranges::any_of(nodes, [&](NodeId node) {
    return is_reachable({node, host});
  });
  return is_reporting ? HostHealth::up : HostHealth::lost;
}

void add_host_states(Snapshot& snapshot, const Schedule& schedule, const IsReachable& is_reachable,
                     const IsRunning& is_running) {
  const bool is_cut_off =
      snapshot.summary.count(TurbineState::unheard) == snapshot.summary.turbines;
  for (std::size_t id = 0; id < snapshot.hosts.size(); ++id) {
    HostSnapshot& host = snapshot.hosts[id];
    if (!host.replicas.empty()) {
      host.state = state_of(host);
    } else if (!is_cut_off) {
      host.state = idle_state_of(static_cast<HostId>(id), schedule, is_reachable, is_running);
    }
  }
}

void add_mean_flow(Snapshot& snapshot) {
  std::int64_t measured = 0;
  std::int64_t flow_mm_s = 0;
  for (const TurbineView& turbine : snapshot.turbines) {
    const std::optional<std::int32_t> reading = turbine.reading(standard_input::flow);
    if (!reading) continue;
    ++measured;
    flow_mm_s += *reading;
  }
  if (measured > 0) snapshot.flow_mm_s = flow_mm_s / measured;
}

Json in_us(std::optional<Duration> span) { return span ? Json(*span / 1us) : Json{}; }

std::optional<Duration> median(ClockOffsets offsets) {
  if (offsets.empty()) return std::nullopt;
  std::ranges::sort(offsets);
  return offsets[offsets.size() / 2];
}

// A median ignores a report that was delayed.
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

Json host_json(std::size_t index, const HostConfig& config, const HostSnapshot& host) {
  return {{"host", index},
          {"address", config.ports.address},
          {"zone", config.zone},
          {"state", name_among(host.state, "up", "degraded", "lost", "unknown")},
          {"role", name_of(host.role)},
          {"standing_in_for", host.standing_in_for},
          {"replaced_by", host.replaced_by},
          {"turbines", host.turbines},
          {"replicas", host.replicas.size()},
          {"whole_replicas", host.reintegrated_replicas},
          {"leaders", host.leaders},
          {"unsure_clocks", host.unsynchronized_clocks},
          {"failing_disks", host.failing_disks},
          {"busy_percent", host.worst_load ? Json(host.worst_load->busy_percent) : Json{}},
          {"lacks_headroom", host.lacks_headroom()},
          {"clock_bound_us", in_us(host.clock_bound)},
          {"clock_offset_us", nullptr}};
}

}  // namespace

bool Snapshot::is_cycle_confirmed() const {
  return clocks.cycle != Cycle{} && std::ranges::any_of(turbines, [&](const TurbineView& turbine) {
           return turbine.condition != Condition::stale &&
                  std::abs(turbine.cycle - clocks.cycle) <= 1s / clocks.cycle_length;
         });
}

Snapshot take_snapshot(const ArrayView& array, const Schedule& schedule, LocalTime now, UtcTime utc,
                       const IsReachable& is_reachable, const IsRunning& is_running) {
  Snapshot snapshot{array.clocks(now, utc), array.empty_summary(now)};
  snapshot.turbines.reserve(array.turbines());
  for (const HostConfig& host : schedule.config.hosts)
    snapshot.hosts.push_back({.role = host.role});
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    const TurbineView& turbine = snapshot.turbines.emplace_back(array.turbine(id, now));
    snapshot.summary.add(turbine);
    const Reports reports = fresh_reports(array, id, now);
    auto& health = snapshot.health.emplace_back();
    const UnitHosts& replica_hosts =
        snapshot.replica_hosts.emplace_back(replica_hosts_of(id, turbine, schedule));
    if (turbine.state == TurbineState::retired) continue;
    count_drain(snapshot, turbine.drain, replica_hosts);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      HostSnapshot& host = snapshot.hosts[replica_hosts[index]];
      count_spare(snapshot, schedule.planned({id, index}).host, replica_hosts[index],
                  is_away_for_drain(index, turbine, array.cycle_length()));
      host.turbines.push_back(id);
      health[index] = health_of(index, reports);
      host.replicas.push_back(health[index]);
      count_replica(host, index, turbine);
      if (reports[index] == nullptr) continue;
      count_report(host, *reports[index]);
      add_build(host.builds, *reports[index], array.replica(id, index));
      if (const Format format = reports[index]->turbine_format)
        snapshot.turbine_formats.insert(format);
      if (turbine.healthy[index])
        add_build(snapshot.healthy_builds, *reports[index], array.replica(id, index));
    }
  }
  add_host_states(snapshot, schedule, is_reachable, is_running);
  add_mean_flow(snapshot);
  return snapshot;
}

ClusterView::ClusterView(const Schedule& schedule) : schedule_(schedule) {}

void ClusterView::observe_time(NodeId replica, ArrayTime sent, LocalTime arrived) {
  readings_.resize(schedule_.units.size());
  readings_[replica.unit][replica.index] = {sent.time_since_epoch() - arrived.time_since_epoch(),
                                            arrived};
}

std::string ClusterView::json(const Snapshot& snapshot, const GatewayStates& gateways) const {
  const Timing& timing = schedule_.config.timing;
  const LocalTime oldest = snapshot.clocks.local - 2 * limits::report_period_cycles * timing.cycle;
  std::vector<ClockOffsets> by_unit(readings_.size());
  std::vector<ClockOffsets> by_host(snapshot.hosts.size());
  for (std::size_t unit = 0; unit < readings_.size(); ++unit) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ClockReading& reading = readings_[unit][index];
      if (reading.arrived < oldest) continue;
      by_unit[unit].push_back(reading.offset);
      by_host[snapshot.replica_hosts[unit][index]].push_back(reading.offset);
    }
  }

  const HostSnapshot& widest =
      *std::ranges::max_element(snapshot.hosts, {}, &HostSnapshot::clock_bound);
  Json json{{"cycle", snapshot.clocks.cycle.value},
            {"units_by_whole_replicas", snapshot.summary.units_by_reintegrated_replicas},
            {"horizon_cycles", timing.horizon_cycles},
            {"ride_through_ms", timing.ride_through / 1ms},
            {"clock_bound_us", timing.clock_bound / 1us},
            {"unit_skew_us", in_us(widest.clock_bound)},
            {"array_skew_us", in_us(spread(medians(by_unit)))}};
  const Duration middle = median(medians(by_host)).value_or(0ns);
  for (std::size_t index = 0; index < snapshot.hosts.size(); ++index) {
    Json host = host_json(index, schedule_.config.hosts[index], snapshot.hosts[index]);
    if (const auto own = median(by_host[index])) host["clock_offset_us"] = (*own - middle) / 1us;
    json["hosts"].push_back(host);
  }
  for (std::size_t index = 0; index < gateways.is_up.size(); ++index) {
    json["gateways"].push_back(
        {{"gateway", index}, {"self", index == gateways.self}, {"up", gateways.is_up[index]}});
  }
  json["networks"] = networks_json(snapshot.networks);
  return json.dump();
}

}  // namespace tidal::gateway
