#include "gateway/alarms/rules.hpp"

#include <algorithm>

namespace tidal::gateway {
namespace {

Opinion abnormal_if(bool is_wrong) { return is_wrong ? Opinion::abnormal : Opinion::normal; }

// A fault that a larger one explains raises no alarm: the larger has its own.
Opinion unless(bool is_explained, Opinion opinion) {
  return is_explained && opinion == Opinion::abnormal ? Opinion::unknown : opinion;
}

}  // namespace

std::vector<Zone> zones_of(const ArrayConfig& config) {
  std::vector<Zone> zones;
  for (std::size_t host = 0; host < config.hosts.size(); ++host) {
    const std::string& name = config.hosts[host].zone;
    if (name.empty()) continue;
    const auto known = std::ranges::find(zones, name, &Zone::name);
    Zone& zone = known == zones.end() ? zones.emplace_back(Zone{name}) : *known;
    zone.hosts.push_back(static_cast<HostId>(host));
  }
  return zones;
}

AlarmRules::AlarmRules(const Schedule& schedule, const Survey& survey,
                       const GatewayStates& gateways, bool is_history_failing)
    : schedule_(schedule),
      survey_(survey),
      gateways_(gateways),
      is_history_failing_(is_history_failing),
      zones_(zones_of(schedule.config)),
      silent_plants_(schedule.config.plants.size(), Opinion::unknown),
      plant_records_(silent_plants_) {
  for (std::size_t id = 0; id < survey.turbines.size(); ++id) {
    const TurbineView& turbine = survey.turbines[id];
    if (turbine.condition == Condition::stale) continue;
    is_cut_off_ = false;
    const std::uint16_t plant = schedule.units[id].plant;
    if (turbine.is_measured()) {
      silent_plants_[plant] = Opinion::normal;
      plant_records_[plant] =
          std::max(plant_records_[plant], abnormal_if(turbine.sample.feedback.losing_records));
    } else if (silent_plants_[plant] == Opinion::unknown) {
      silent_plants_[plant] = Opinion::abnormal;
    }
  }
}

std::size_t AlarmRules::count(Subject subject) const {
  return std::array{survey_.turbines.size(), silent_plants_.size(),  survey_.hosts.size(),
                    zones_.size(),           gateways_.is_up.size(), std::size_t{1}}
      .at(static_cast<std::size_t>(subject));
}

Opinion AlarmRules::opinion_on(const AlarmPoint& point) const {
  switch (traits_of(point.kind).subject) {
    case Subject::turbine: return on_turbine(point.kind, point.subject);
    case Subject::plant:
      return (point.kind == AlarmKind::plant_lost ? silent_plants_ : plant_records_)[point.subject];
    case Subject::host: return on_host(point.kind, point.subject);
    case Subject::zone: return on_zone(zones_[point.subject]);
    case Subject::array: return abnormal_if(survey_.summary.stops_often > 0);
    case Subject::gateway: break;
  }
  return on_gateway(point.kind, point.subject);
}

Opinion AlarmRules::on_turbine(AlarmKind kind, TurbineId id) const {
  const TurbineView& turbine = survey_.turbines[id];
  if (turbine.state == TurbineState::retired) return Opinion::normal;
  const bool is_stale = turbine.condition == Condition::stale;
  if (kind == AlarmKind::turbine_unheard) return unless(is_cut_off_, abnormal_if(is_stale));
  if (is_stale) return Opinion::unknown;
  if (kind == AlarmKind::replica_down) return on_replicas_of(id);
  if (kind == AlarmKind::turbine_silent) {
    return unless(silent_plants_[schedule_.units[id].plant] == Opinion::abnormal,
                  abnormal_if(!turbine.is_measured()));
  }
  if (!turbine.is_measured()) return Opinion::unknown;
  const bool is_held = turbine.hold != ColdStartBlock::none;
  if (kind == AlarmKind::unit_held) return abnormal_if(is_held);
  return unless(is_held || turbine.sample.feedback.latch.needs_restart(),
                abnormal_if(turbine.condition != Condition::commanded));
}

Opinion AlarmRules::on_replicas_of(TurbineId id) const {
  Opinion opinion = Opinion::normal;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const bool is_drained = survey_.turbines[id].drain.index == index;
    if (survey_.health[id][index] != Health::down || is_drained) continue;
    const HostSurvey& host = survey_.hosts[survey_.holders[id][index]];
    if (host.state != HostState::lost) return Opinion::abnormal;
    opinion = Opinion::unknown;
  }
  return opinion;
}

Opinion AlarmRules::on_host(AlarmKind kind, HostId id) const {
  const HostSurvey& host = survey_.hosts[id];
  if (host.replicas.empty() && host.role == HostRole::retired) return Opinion::normal;
  if (host.state == HostState::unknown) return Opinion::unknown;
  if (kind == AlarmKind::host_replaced) return abnormal_if(host.replaced_replicas > 0);
  const bool is_lost = host.state == HostState::lost;
  const bool is_drained = host.drained_replicas == std::ssize(host.replicas);
  if (is_lost && is_drained && !host.replicas.empty()) return Opinion::unknown;
  if (kind == AlarmKind::host_lost || kind == AlarmKind::spare_lost) {
    const auto zone = std::ranges::find(zones_, schedule_.config.hosts[id].zone, &Zone::name);
    const bool is_explained = zone != zones_.end() && on_zone(*zone) == Opinion::abnormal;
    return unless(is_explained || host.is_idle_spare() != (kind == AlarmKind::spare_lost),
                  abnormal_if(is_lost));
  }
  if (is_lost) return Opinion::unknown;
  if (kind == AlarmKind::disk_failing) return abnormal_if(host.failing_disks > 0);
  if (kind == AlarmKind::host_records_lost) return abnormal_if(host.is_losing_records);
  return abnormal_if(std::ranges::count(host.replicas, Health::unsynchronized) > 0);
}

Opinion AlarmRules::on_zone(const Zone& zone) const {
  Opinion opinion = Opinion::unknown;
  for (const HostId id : zone.hosts) {
    const HostState state = survey_.hosts[id].state;
    if (state == HostState::unknown) continue;
    if (state != HostState::lost) return Opinion::normal;
    opinion = Opinion::abnormal;
  }
  return opinion;
}

Opinion AlarmRules::on_gateway(AlarmKind kind, std::uint16_t index) const {
  if (kind == AlarmKind::gateway_lost) return abnormal_if(!gateways_.is_up[index]);
  if (index != gateways_.self) return Opinion::unknown;
  return abnormal_if(kind == AlarmKind::gateway_cut_off ? is_cut_off_ : is_history_failing_);
}

}  // namespace tidal::gateway
