#include "gateway/monitoring/alarm_rules.hpp"

#include <algorithm>
#include <utility>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

// A gateway may start together with the array, so for this long it raises only safe stops, unless
// every turbine is commanded sooner.
constexpr Duration start_up = 10s;

// A sample from this long before a stop is not merely late: the cycles have restarted from zero.
constexpr std::int64_t longest_lag_cycles = 1'000;

Evaluation abnormal_if(bool is_wrong) {
  return is_wrong ? Evaluation::abnormal : Evaluation::normal;
}

// A fault that a larger one explains raises no alarm: the larger has its own.
Evaluation unless(bool is_explained, Evaluation evaluation) {
  return is_explained && evaluation == Evaluation::abnormal ? Evaluation::unknown : evaluation;
}

bool is_released(const AlarmPoint& point, const Snapshot& snapshot) {
  if (point.subject >= snapshot.turbines.size()) return true;
  const TurbineView& turbine = snapshot.turbines[point.subject];
  if (turbine.state == TurbineState::retired) return true;
  const std::int64_t since = turbine.sample.cycle - point.stop;
  return turbine.is_measured() && turbine.sample.feedback.latch.since != point.stop &&
         (since > 0 || since < -longest_lag_cycles);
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

AlarmRules::AlarmRules(const Schedule& schedule, const Snapshot& snapshot,
                       const GatewayStates& gateways, bool is_history_failing)
    : schedule_(schedule),
      snapshot_(snapshot),
      gateways_(gateways),
      is_history_failing_(is_history_failing),
      zones_(zones_of(schedule.config)),
      silent_plants_(schedule.config.plants.size(), Evaluation::unknown),
      plant_records_(silent_plants_) {
  for (std::size_t id = 0; id < snapshot.turbines.size(); ++id) {
    const TurbineView& turbine = snapshot.turbines[id];
    if (turbine.condition == Condition::stale) continue;
    is_cut_off_ = false;
    const std::uint16_t plant = schedule.units[id].plant;
    if (turbine.is_measured()) {
      silent_plants_[plant] = Evaluation::normal;
      plant_records_[plant] =
          std::max(plant_records_[plant], abnormal_if(turbine.sample.feedback.losing_records));
    } else if (silent_plants_[plant] == Evaluation::unknown) {
      silent_plants_[plant] = Evaluation::abnormal;
    }
  }
}

std::size_t AlarmRules::count(Subject subject) const {
  return std::array{snapshot_.turbines.size(), silent_plants_.size(),
                    snapshot_.hosts.size(),    zones_.size(),
                    gateways_.is_up.size(),    std::size_t{1}}
      .at(static_cast<std::size_t>(subject));
}

Evaluation AlarmRules::evaluate(const AlarmPoint& point) const {
  switch (traits_of(point.kind).subject) {
    case Subject::turbine: return on_turbine(point.kind, point.subject);
    case Subject::plant:
      return (point.kind == AlarmKind::plant_lost ? silent_plants_ : plant_records_)[point.subject];
    case Subject::host: return on_host(point.kind, point.subject);
    case Subject::zone: return on_zone(zones_[point.subject]);
    case Subject::array: return on_array(point.kind);
    case Subject::gateway: break;
  }
  return on_gateway(point.kind, point.subject);
}

Evaluation AlarmRules::on_turbine(AlarmKind kind, TurbineId id) const {
  const TurbineView& turbine = snapshot_.turbines[id];
  if (turbine.state == TurbineState::retired) return Evaluation::normal;
  const bool is_stale = turbine.condition == Condition::stale;
  if (kind == AlarmKind::turbine_unheard) return unless(is_cut_off_, abnormal_if(is_stale));
  if (is_stale) return Evaluation::unknown;
  if (kind == AlarmKind::replica_down) return on_replicas_of(id);
  if (kind == AlarmKind::turbine_silent) {
    return unless(silent_plants_[schedule_.units[id].plant] == Evaluation::abnormal,
                  abnormal_if(!turbine.is_measured()));
  }
  if (!turbine.is_measured()) return Evaluation::unknown;
  const bool is_held = turbine.blocked_by != ColdStartBlock::none;
  if (kind == AlarmKind::unit_held) return abnormal_if(is_held);
  return unless(is_held || turbine.sample.feedback.latch.needs_restart(),
                abnormal_if(turbine.condition != Condition::commanded));
}

Evaluation AlarmRules::on_replicas_of(TurbineId id) const {
  Evaluation evaluation = Evaluation::normal;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const bool is_drained = snapshot_.turbines[id].drain.replica == index;
    if (snapshot_.health[id][index] != ReplicaHealth::down || is_drained) continue;
    const HostSnapshot& host = snapshot_.hosts[snapshot_.replica_hosts[id][index]];
    if (host.state != HostHealth::lost) return Evaluation::abnormal;
    evaluation = Evaluation::unknown;
  }
  return evaluation;
}

Evaluation AlarmRules::on_host(AlarmKind kind, HostId id) const {
  const HostSnapshot& host = snapshot_.hosts[id];
  if (host.replicas.empty() && host.role == HostRole::retired) return Evaluation::normal;
  if (host.state == HostHealth::unknown) return Evaluation::unknown;
  if (kind == AlarmKind::host_replaced) return abnormal_if(host.replaced_replicas > 0);
  const bool is_lost = host.state == HostHealth::lost;
  const bool is_drained = host.drained_replicas == std::ssize(host.replicas);
  if (is_lost && is_drained && !host.replicas.empty()) return Evaluation::unknown;
  if (kind == AlarmKind::host_lost || kind == AlarmKind::spare_lost) {
    const auto zone = std::ranges::find(zones_, schedule_.config.hosts[id].zone, &Zone::name);
    const bool is_explained = zone != zones_.end() && on_zone(*zone) == Evaluation::abnormal;
    return unless(is_explained || host.is_idle_spare() != (kind == AlarmKind::spare_lost),
                  abnormal_if(is_lost));
  }
  if (is_lost) return Evaluation::unknown;
  if (kind == AlarmKind::disk_failing) return abnormal_if(host.failing_disks > 0);
  if (kind == AlarmKind::host_records_lost) return abnormal_if(host.is_losing_records);
  return abnormal_if(std::ranges::count(host.replicas, ReplicaHealth::unsynchronized) > 0);
}

Evaluation AlarmRules::on_zone(const Zone& zone) const {
  Evaluation evaluation = Evaluation::unknown;
  for (const HostId id : zone.hosts) {
    const HostHealth state = snapshot_.hosts[id].state;
    if (state == HostHealth::unknown) continue;
    if (state != HostHealth::lost) return Evaluation::normal;
    evaluation = Evaluation::abnormal;
  }
  return evaluation;
}

Evaluation AlarmRules::on_array(AlarmKind kind) const {
  if (kind == AlarmKind::frequent_stops) return abnormal_if(snapshot_.summary.stops_often > 0);
  if (kind == AlarmKind::webhook_failing) return abnormal_if(gateways_.is_webhook_failing);
  if (is_cut_off_) return Evaluation::unknown;
  const ExportStatus& limit = snapshot_.export_limit;
  return abnormal_if(kind == AlarmKind::export_exceeded ? limit.is_exceeded : !limit.is_in_force());
}

Evaluation AlarmRules::on_gateway(AlarmKind kind, std::uint16_t index) const {
  if (kind == AlarmKind::gateway_lost) return abnormal_if(!gateways_.is_up[index]);
  if (index != gateways_.self) return Evaluation::unknown;
  return abnormal_if(kind == AlarmKind::gateway_cut_off ? is_cut_off_ : is_history_failing_);
}

void AlarmDebouncer::observe_stop(TurbineId turbine, const Latch& latch) {
  const AlarmPoint point{AlarmKind::safe_stop, turbine, latch.since};
  if (!table_.has_events(point)) new_stops_.emplace(point, latch.cause);
}

std::vector<AlarmEvent> AlarmDebouncer::review(const Snapshot& snapshot,
                                               const GatewayStates& gateways,
                                               bool is_history_failing) {
  const ClockReadings& now = snapshot.clocks;
  if (!quiet_until_) quiet_until_ = now.local + start_up;
  if (snapshot.summary.commanded == snapshot.summary.turbines) quiet_until_ = now.local;
  evaluate_all({schedule_, snapshot, gateways, is_history_failing}, now.local);

  std::vector<AlarmEvent> events;
  for (const auto& [point, cause] : std::exchange(new_stops_, {})) {
    events.push_back({.point = point,
                      .cycle = point.stop,
                      .action = AlarmEvent::Action::raise,
                      .utc = now.utc_of(point.stop),
                      .note = std::string{name_of(cause)}});
  }
  if (now.local >= *quiet_until_) raise_points(now, gateways.self, events);
  clear_points(snapshot, gateways, events);
  return events;
}

void AlarmDebouncer::evaluate_all(const AlarmRules& rules, LocalTime now) {
  for (const AlarmTraits& traits : alarm_traits) {
    if (traits.kind == AlarmKind::safe_stop) continue;
    std::vector<TimedEvaluation>& evaluations =
        evaluations_.at(static_cast<std::size_t>(traits.kind));
    evaluations.resize(rules.count(traits.subject));
    for (AlarmPoint point{traits.kind}; point.subject < evaluations.size(); ++point.subject) {
      const Evaluation evaluation = rules.evaluate(point);
      if (evaluation != evaluations[point.subject].evaluation)
        evaluations[point.subject] = {evaluation, now};
    }
  }
}

void AlarmDebouncer::raise_points(const ClockReadings& now, std::uint16_t self,
                                  std::vector<AlarmEvent>& events) const {
  for (const AlarmTraits& traits : alarm_traits) {
    const std::size_t subjects = evaluations_.at(static_cast<std::size_t>(traits.kind)).size();
    for (AlarmPoint point{traits.kind}; point.subject < subjects; ++point.subject) {
      if (!has_lasted(point, Evaluation::abnormal, now.local)) continue;
      const auto active = table_.active().find(point);
      if (active != table_.active().end() && active->second.raised_by.contains(self)) continue;
      events.push_back(
          {point, table_.next_cycle(point, now.cycle), AlarmEvent::Action::raise, self, now.utc});
    }
  }
}

// A gateway that is down or cut off cannot clear what it raised, so another gateway does that for
// it.
void AlarmDebouncer::clear_points(const Snapshot& snapshot, const GatewayStates& gateways,
                                  std::vector<AlarmEvent>& events) const {
  const ClockReadings& now = snapshot.clocks;
  const auto may_clear_for = [&](std::uint16_t gateway) {
    return gateway == gateways.self || gateway >= gateways.is_up.size() ||
           !gateways.is_up[gateway] ||
           table_.active().contains({AlarmKind::gateway_cut_off, gateway});
  };
  for (const auto& [point, occurrence] : table_.active()) {
    const bool is_stop = point.kind == AlarmKind::safe_stop;
    if (is_stop ? !is_released(point, snapshot)
                : !has_lasted(point, Evaluation::normal, now.local)) {
      continue;
    }
    for (const std::uint16_t raiser : occurrence.raised_by) {
      if (!is_stop && !may_clear_for(raiser)) continue;
      events.push_back(
          {point, table_.next_cycle(point, now.cycle), AlarmEvent::Action::clear, raiser, now.utc});
    }
  }
}

// A point whose subject the config no longer has counts as normal, so that its alarm clears.
bool AlarmDebouncer::has_lasted(const AlarmPoint& point, Evaluation evaluation,
                                LocalTime now) const {
  const std::vector<TimedEvaluation>& evaluations =
      evaluations_.at(static_cast<std::size_t>(point.kind));
  if (point.subject >= evaluations.size()) return evaluation == Evaluation::normal;
  const TimedEvaluation& current = evaluations[point.subject];
  const Duration delay =
      evaluation == Evaluation::abnormal ? traits_of(point.kind).on_delay : alarm_off_delay;
  return current.evaluation == evaluation && now - current.since >= delay;
}

}  // namespace tidal::gateway
