#include "gateway/monitoring/alarm_rules.hpp"

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>
#include <utility>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

// A gateway may start together with the array, so for this long it raises only safe stops, unless
// every turbine is commanded sooner and it has learned what the other gateways have raised.
constexpr Duration start_up = 10s;

// Another gateway may see a restart, and clear the stop's alarm, a few reports before this one.
constexpr Duration returned_stop_delay = 2s;

// A stop is dated from its first cycle only if it is this recent. Cycles may have leapt since an
// older one, which is therefore dated when it is noticed.
constexpr Duration longest_backdating = 5s;

// After a longer pause between two reviews, a gateway cannot say that all was well meanwhile.
constexpr Duration longest_review_gap = 1s;

// Nor that a fault lasted. It counts this much, so that pause after pause hides no fault for good.
constexpr Duration counted_of_a_pause = 200ms;

// A host measures its load over half a second, and counts a stall as busy time. So after a stall,
// its figures say nothing of its headroom until it has caught up and measured afresh.
constexpr Duration load_settling = 2s;

Evaluation abnormal_if(bool is_wrong) {
  return is_wrong ? Evaluation::abnormal : Evaluation::normal;
}

// A fault that a larger one explains raises no alarm: the larger has its own.
Evaluation unless(bool is_explained, Evaluation evaluation) {
  return is_explained && evaluation == Evaluation::abnormal ? Evaluation::unknown : evaluation;
}

Evaluation as_known(AlarmKind kind, Evaluation evaluation, bool misses_stops, bool is_just_back) {
  if (is_just_back && kind == AlarmKind::low_headroom && evaluation == Evaluation::abnormal) {
    return Evaluation::normal;
  }
  if (misses_stops && kind == AlarmKind::frequent_stops && evaluation == Evaluation::normal) {
    return Evaluation::unknown;
  }
  return evaluation;
}

// What is known of each plant before its turbines are looked at. One with none in service is well.
std::vector<Evaluation> unheard_plants(const Schedule& schedule, const Snapshot& snapshot) {
  std::vector plants(schedule.config.plants.size(), Evaluation::normal);
  for (std::size_t id = 0; id < snapshot.turbines.size(); ++id) {
    if (snapshot.turbines[id].state == TurbineState::retired) continue;
    plants[schedule.units[id].plant] = Evaluation::unknown;
  }
  return plants;
}

// A lone replica that gets no samples may have been cut off together with this gateway, while its
// turbine runs on the other two.
bool is_unheard(const Snapshot& snapshot, std::size_t turbine) {
  const Condition condition = snapshot.turbines[turbine].condition;
  return condition == Condition::stale ||
         (condition == Condition::silent &&
          std::ranges::count(snapshot.health[turbine], ReplicaHealth::down) > 1);
}

bool is_gone(const HostSnapshot& host) {
  return host.replicas.empty() && host.role == HostRole::retired;
}

bool is_released(const AlarmPoint& point, const Snapshot& snapshot) {
  if (point.subject >= snapshot.turbines.size()) return true;
  const TurbineView& turbine = snapshot.turbines[point.subject];
  if (turbine.state == TurbineState::retired) return true;
  const std::int64_t since = turbine.sample.cycle - point.stop;
  return turbine.is_measured() && turbine.sample.feedback.latch.since != point.stop &&
         (since > 0 || since < -longest_lag_cycles);
}

// Whether this gateway has seen all well since the occurrence began. One whose cycle has yet to
// come is from before the cycles went back.
bool was_well_since(const Occurrence& occurrence, Cycle normal_at, const ClockReadings& now) {
  const Cycle began = occurrence.raised().from;
  return normal_at != Cycle{} && normal_at < now.cycle &&
         (normal_at > began || began - now.cycle > longest_lag_cycles);
}

// The raise by which this run of a gateway holds the occurrence open, or null.
const AlarmEvent* own_raise_in(const Occurrence& occurrence, std::uint16_t self,
                               const std::optional<std::pair<Cycle, UtcTime>>& own) {
  const auto found = std::ranges::find_if(occurrence.raises, [&](const AlarmEvent& raise) {
    return raise.gateway == self && own == std::pair{raise.cycle, raise.utc};
  });
  return found != occurrence.raises.end() && occurrence.raised_by.contains(self) ? &*found
                                                                                 : nullptr;
}

// Whether the table shows that all was seen well. A gateway that never saw the fault may be unable
// to, so its word counts only for itself.
bool is_recorded_as_over(const Occurrence& occurrence, std::uint16_t self) {
  return occurrence.was_seen_over || occurrence.seen_well_by.contains(self);
}

bool is_drained(const HostSnapshot& host) {
  return (host.drained_replicas > 0 || host.is_drained_unused) &&
         host.drained_replicas == host.own_replicas();
}

Evaluation on_network(const NetworkHealth& network) {
  if (network.state == NetworkState::unknown) return Evaluation::unknown;
  return abnormal_if(network.state != NetworkState::up);
}

// The note of an alarm, so it stays as it was when that was raised.
std::string where_failed(const NetworkHealth& network) {
  if (network.suspects.empty()) return "everywhere";
  const std::size_t more = network.suspects.size() - 1;
  return "first at " + format_ip(*network.suspects.begin()) +
         (more == 0 ? "" : " and " + std::to_string(more) + " more");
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
      silent_plants_(unheard_plants(schedule, snapshot)),
      plant_records_(silent_plants_),
      plant_disks_(silent_plants_) {
  for (std::size_t id = 0; id < snapshot.turbines.size(); ++id) {
    const TurbineView& turbine = snapshot.turbines[id];
    if (is_unheard(snapshot, id)) continue;
    is_cut_off_ = false;
    const std::uint16_t plant = schedule.units[id].plant;
    if (turbine.is_measured()) {
      silent_plants_[plant] = Evaluation::normal;
      plant_records_[plant] =
          std::max(plant_records_[plant], abnormal_if(turbine.sample.feedback.losing_records));
      plant_disks_[plant] =
          std::max(plant_disks_[plant], abnormal_if(turbine.sample.feedback.disk_failing));
    } else if (silent_plants_[plant] == Evaluation::unknown) {
      silent_plants_[plant] = Evaluation::abnormal;
    }
  }
}

std::size_t AlarmRules::count(Subject subject) const {
  return std::array{
      snapshot_.turbines.size(), silent_plants_.size(), snapshot_.hosts.size(),   zones_.size(),
      gateways_.is_up.size(),    std::size_t{1},        snapshot_.networks.size()}
      .at(static_cast<std::size_t>(subject));
}

Evaluation AlarmRules::evaluate(const AlarmPoint& point) const {
  switch (traits_of(point.kind).subject) {
    case Subject::turbine: return on_turbine(point.kind, point.subject);
    case Subject::plant:
      if (point.kind == AlarmKind::plant_disk_failing) return plant_disks_[point.subject];
      return (point.kind == AlarmKind::plant_lost ? silent_plants_ : plant_records_)[point.subject];
    case Subject::host: return on_host(point.kind, point.subject);
    case Subject::zone: return on_zone(zones_[point.subject]);
    case Subject::array: return on_array(point.kind);
    case Subject::network: return on_network(snapshot_.networks[point.subject]);
    case Subject::gateway: break;
  }
  return on_gateway(point.kind, point.subject);
}

Evaluation AlarmRules::on_turbine(AlarmKind kind, TurbineId id) const {
  const TurbineView& turbine = snapshot_.turbines[id];
  if (turbine.state == TurbineState::retired) return Evaluation::normal;
  if (kind == AlarmKind::types_differ) {
    if (turbine.types_differ) return Evaluation::abnormal;
    return is_unheard(snapshot_, id) ? Evaluation::unknown : Evaluation::normal;
  }
  const bool is_stale = turbine.condition == Condition::stale;
  const bool is_plant_lost = silent_plants_[schedule_.units[id].plant] == Evaluation::abnormal;
  if (kind == AlarmKind::turbine_unheard) {
    return unless(is_cut_off_ || (is_plant_lost && !is_stale),
                  abnormal_if(is_unheard(snapshot_, id)));
  }
  if (is_unheard(snapshot_, id)) return Evaluation::unknown;
  if (kind == AlarmKind::replica_down) return on_replicas_of(id);
  if (kind == AlarmKind::turbine_silent)
    return unless(is_plant_lost, abnormal_if(!turbine.is_measured()));
  if (!turbine.is_measured()) return Evaluation::unknown;
  if (kind == AlarmKind::turbine_warning)
    return abnormal_if(turbine.sample.feedback.warning.rule != SensorRule::none);
  const bool is_held = turbine.blocked_by != ColdStartBlock::none;
  if (kind == AlarmKind::unit_held) return abnormal_if(is_held);
  return unless(is_held || turbine.sample.feedback.latch.needs_restart(),
                abnormal_if(turbine.condition != Condition::commanded));
}

Evaluation AlarmRules::on_replicas_of(TurbineId id) const {
  Evaluation evaluation = Evaluation::normal;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const bool is_excused = snapshot_.turbines[id].drain.replica == index;
    if (snapshot_.health[id][index] != ReplicaHealth::down || is_excused) continue;
    const HostSnapshot& host = snapshot_.hosts[snapshot_.replica_hosts[id][index]];
    if (host.state != HostHealth::lost && !host.is_shedding()) return Evaluation::abnormal;
    evaluation = Evaluation::unknown;
  }
  return evaluation;
}

Evaluation AlarmRules::on_host(AlarmKind kind, HostId id) const {
  const HostSnapshot& host = snapshot_.hosts[id];
  if (is_gone(host)) return Evaluation::normal;
  if (host.state == HostHealth::unknown) return Evaluation::unknown;
  if (kind == AlarmKind::host_replaced) return abnormal_if(host.replaced_replicas > 0);
  const bool is_lost = host.state == HostHealth::lost;
  if (is_lost && is_drained(host)) return Evaluation::unknown;
  if (kind == AlarmKind::host_lost || kind == AlarmKind::spare_lost) {
    const auto zone = std::ranges::find(zones_, schedule_.config.hosts[id].zone, &Zone::name);
    const bool is_explained = zone != zones_.end() && on_zone(*zone) == Evaluation::abnormal;
    return unless(is_explained || host.is_idle_spare() != (kind == AlarmKind::spare_lost),
                  abnormal_if(is_lost || host.is_unfit_spare()));
  }
  if (is_lost) return Evaluation::unknown;
  if (kind == AlarmKind::disk_failing) return abnormal_if(host.failing_disks > 0);
  if (kind == AlarmKind::low_headroom) return abnormal_if(host.lacks_headroom());
  if (kind == AlarmKind::host_records_lost) return abnormal_if(host.is_losing_records);
  return abnormal_if(std::ranges::count(host.replicas, ReplicaHealth::unsynchronized) > 0);
}

Evaluation AlarmRules::on_zone(const Zone& zone) const {
  Evaluation evaluation = Evaluation::normal;
  for (const HostId id : zone.hosts) {
    const HostSnapshot& host = snapshot_.hosts[id];
    if (is_gone(host)) continue;
    const bool is_lost = host.state == HostHealth::lost;
    if (is_lost && !is_drained(host)) {
      evaluation = Evaluation::abnormal;
    } else if (!is_lost && host.state != HostHealth::unknown) {
      return Evaluation::normal;
    } else if (evaluation == Evaluation::normal) {
      evaluation = Evaluation::unknown;
    }
  }
  return evaluation;
}

Evaluation AlarmRules::on_array(AlarmKind kind) const {
  if (kind == AlarmKind::frequent_stops) return abnormal_if(snapshot_.summary.stops_often > 0);
  if (kind == AlarmKind::webhook_failing) return abnormal_if(gateways_.is_webhook_failing);
  if (is_cut_off_) return Evaluation::unknown;
  if (kind == AlarmKind::locks_unconfirmed) {
    return abnormal_if(std::ranges::any_of(snapshot_.turbines, &TurbineView::awaits_locks));
  }
  const ExportStatus& limit = snapshot_.export_limit;
  const bool may_not_hold =
      limit.lacking.size() > limit.unheard || !limit.conflicting_limits_w.empty();
  if (kind == AlarmKind::export_exceeded ? limit.is_exceeded : may_not_hold)
    return Evaluation::abnormal;
  // A gateway that has only just begun to watch cannot tell whether the time to shed is over.
  if (kind == AlarmKind::export_exceeded && limit.is_above_target) return Evaluation::unknown;
  return limit.unheard > 0 ? Evaluation::unknown : Evaluation::normal;
}

Evaluation AlarmRules::on_gateway(AlarmKind kind, std::uint16_t index) const {
  if (kind == AlarmKind::gateway_lost) return abnormal_if(!gateways_.is_up[index]);
  if (index != gateways_.self) return Evaluation::unknown;
  if (kind == AlarmKind::gateway_disk_failing) return abnormal_if(gateways_.is_own_disk_failing);
  return abnormal_if(kind == AlarmKind::gateway_cut_off ? is_cut_off_ : is_history_failing_);
}

void AlarmDebouncer::observe_stop(TurbineId turbine, const Latch& latch) {
  const AlarmPoint point{AlarmKind::safe_stop, turbine, latch.since};
  if (!table_.has_events(point)) new_stops_.emplace(point, latch);
}

std::vector<AlarmEvent> AlarmDebouncer::review(const Snapshot& snapshot,
                                               const GatewayStates& gateways,
                                               bool is_history_failing) {
  const ClockReadings& now = snapshot.clocks;
  if (!quiet_until_) quiet_until_ = now.local + start_up;
  if (snapshot.summary.commanded == snapshot.summary.turbines && !gateways.is_catching_up) {
    quiet_until_ = now.local;
  }
  evaluate_all({schedule_, snapshot, gateways, is_history_failing}, now,
               may_miss_stops(now, gateways));

  std::vector<AlarmEvent> events;
  if (now.cycle != Cycle{}) {
    if (last_cycle_ == Cycle{}) first_heard_ = now;
    const bool has_gone_back =
        std::exchange(last_cycle_, now.cycle) - now.cycle > longest_lag_cycles;
    if (has_gone_back || snapshot.is_cycle_confirmed()) {
      events = table_.shelves().ends(now, first_heard_, has_gone_back);
    }
  }
  raise_stops(snapshot, gateways.is_catching_up, events);
  if (now.local >= *quiet_until_) raise_points(now, gateways, events);
  for (AlarmEvent& event : events) {
    if (event.point.kind == AlarmKind::network_failed &&
        event.action == AlarmEvent::Action::raise) {
      event.note = where_failed(snapshot.networks[event.point.subject]);
    }
  }
  clear_points(snapshot, gateways, events);
  record_all_well(now, gateways.self, events);
  return events;
}

// A gateway counts only the stops since it started. So until it has watched for a whole window, it
// cannot say that the frequent stops of an earlier alarm are over.
bool AlarmDebouncer::may_miss_stops(const ClockReadings& now, const GatewayStates& gateways) const {
  return (gateways.is_catching_up || table_.active().contains({AlarmKind::frequent_stops})) &&
         (last_cycle_ == Cycle{} || now.local - first_heard_.local < frequent_stops_window);
}

void AlarmDebouncer::evaluate_all(const AlarmRules& rules, const ClockReadings& now,
                                  bool misses_stops) {
  const std::int64_t off_delay_cycles = alarm_off_delay / now.cycle_length;
  const bool can_date = now.cycle - Cycle{} > off_delay_cycles;
  const Duration gap = now.local - std::exchange(last_review_, now.local);
  const bool was_paused = gap > longest_review_gap;
  for (const AlarmTraits& traits : alarm_traits) {
    if (traits.kind == AlarmKind::safe_stop) continue;
    std::vector<TimedEvaluation>& evaluations =
        evaluations_.at(static_cast<std::size_t>(traits.kind));
    evaluations.resize(rules.count(traits.subject));
    for (AlarmPoint point{traits.kind}; point.subject < evaluations.size(); ++point.subject) {
      TimedEvaluation& current = evaluations[point.subject];
      if (current.evaluation == Evaluation::unknown) current.watched_from = now.cycle;
      const bool is_just_back =
          std::abs(now.cycle - current.watched_from) < load_settling / now.cycle_length;
      const Evaluation evaluation =
          as_known(point.kind, rules.evaluate(point), misses_stops, is_just_back);
      if (was_paused) current.since += gap - counted_of_a_pause;
      if (std::exchange(current.evaluation, evaluation) != evaluation) current.since = now.local;
      if (was_paused && evaluation == Evaluation::normal) current.since = now.local;
      if (can_date && has_lasted(point, Evaluation::normal, now.local)) {
        current.normal_at = now.cycle - off_delay_cycles;
      }
    }
  }
}

// A stop whose alarm has ended can come back, from a turbine's old disk or with a cycle's number
// that is used again. It is then a new occurrence. A gateway that is catching up lists no alarms,
// and may be about to learn of this one.
void AlarmDebouncer::raise_stops(const Snapshot& snapshot, bool is_catching_up,
                                 std::vector<AlarmEvent>& events) {
  if (is_catching_up) return;
  const ClockReadings& now = snapshot.clocks;
  const auto raise = [&](const AlarmPoint& point, Cycle cycle, const Latch& latch) {
    const std::string reason =
        describe(latch.reason, schedule_.config.types.of(point.subject).signals);
    const bool is_recent =
        cycle <= now.cycle && now.cycle - cycle <= longest_backdating / now.cycle_length;
    events.push_back(
        {.point = point,
         .cycle = cycle,
         .action = AlarmEvent::Action::raise,
         .utc = is_recent ? now.utc_of(cycle) : now.utc,
         .note = std::string{name_of(latch.cause)} + (reason.empty() ? "" : ": " + reason),
         .from = now.cycle,
         .cycle_length = now.cycle_length});
  };
  for (const auto& [point, latch] : std::exchange(new_stops_, {})) {
    if (!table_.has_events(point)) raise(point, point.stop, latch);
  }

  auto before = std::exchange(unalarmed_since_, {});
  for (std::size_t id = 0; id < snapshot.turbines.size(); ++id) {
    const TurbineView& turbine = snapshot.turbines[id];
    const Latch& latch = turbine.sample.feedback.latch;
    const AlarmPoint point{AlarmKind::safe_stop, static_cast<TurbineId>(id), latch.since};
    const bool is_stopped = turbine.is_measured() && latch.needs_restart();
    if (!is_stopped || is_released(point, snapshot) || table_.active().contains(point)) continue;
    const LocalTime since = before.try_emplace(point, now.local).first->second;
    if (now.local - since < returned_stop_delay) {
      unalarmed_since_.emplace(point, since);
    } else {
      raise(point, table_.unused_cycle(point, now.cycle), latch);
    }
  }
}

void AlarmDebouncer::raise_points(const ClockReadings& now, const GatewayStates& gateways,
                                  std::vector<AlarmEvent>& events) {
  for (const AlarmTraits& traits : alarm_traits) {
    const auto& evaluations = evaluations_.at(static_cast<std::size_t>(traits.kind));
    for (AlarmPoint point{traits.kind}; point.subject < evaluations.size(); ++point.subject) {
      if (has_lasted(point, Evaluation::abnormal, now.local)) {
        raise_point(point, now, gateways, events);
      }
    }
  }
}

// A gateway that sees a fault holds one occurrence open, and leaves the point's others. It begins
// with the latest, unless that one was seen to end. If another gateway raises a later one while
// this one is watching, the two are the same fault, and it says so by naming both. If it was not
// watching, it cannot vouch for that, and moves to the later.
void AlarmDebouncer::raise_point(const AlarmPoint& point, const ClockReadings& now,
                                 const GatewayStates& gateways, std::vector<AlarmEvent>& events) {
  TimedEvaluation& seen = evaluations_.at(static_cast<std::size_t>(point.kind))[point.subject];
  const std::uint16_t self = gateways.self;
  const auto active = boost::make_iterator_range(table_.active().equal_range(point));
  const auto raise = [&](std::vector<LamportStamp> names) {
    const Cycle cycle = table_.unused_cycle(point, now.cycle);
    events.push_back({.point = point,
                      .cycle = cycle,
                      .gateway = self,
                      .utc = now.utc,
                      .from = now.cycle,
                      .cycle_length = now.cycle_length,
                      .names = std::move(names)});
    seen.own_raise = {cycle, now.utc};
    seen.normal_at = {};
  };
  if (active.empty()) return raise({});
  const Occurrence& latest = active.back().second;
  const auto held = std::ranges::find_if(active, [&](const auto& each) {
    return own_raise_in(each.second, self, seen.own_raise) != nullptr;
  });
  if (held == active.end()) {
    const bool goes_on = latest.raised_by.contains(self) && seen.normal_at == Cycle{};
    if (goes_on ||
        (!is_recorded_as_over(latest, self) && !was_well_since(latest, seen.normal_at, now))) {
      return raise({latest.raised().stamp});
    }
    // Those who have yet to clear it may have lost sight of it. Any who see a fault raise again.
    for (const std::uint16_t raiser : latest.raised_by) {
      events.push_back(latest.answer(AlarmEvent::Action::clear, raiser, now));
    }
    return raise({});
  }
  const Occurrence& own = held->second;
  const AlarmEvent& own_raise = *own_raise_in(own, self, seen.own_raise);
  if (&own != &latest && are_of_one_count(own_raise, latest.raised())) {
    const bool has_watched = std::max(seen.watched_from, own_raise.from) <= latest.raised().from;
    if (has_watched) return raise({own.raised().stamp, latest.raised().stamp});
    return raise({latest.raised().stamp});
  }
  for (const auto& [same_point, other] : active) {
    if (&other != &own) leave(other, false, now, gateways, events);
  }
}

void AlarmDebouncer::clear_points(const Snapshot& snapshot, const GatewayStates& gateways,
                                  std::vector<AlarmEvent>& events) const {
  const ClockReadings& now = snapshot.clocks;
  // It raised that before it restarted, and the others have since raised the point anew.
  const auto is_left_from_earlier_run = [&](const Occurrence& one) {
    const AlarmPoint& point = one.raised().point;
    const TimedEvaluation& seen =
        evaluations_.at(static_cast<std::size_t>(point.kind)).at(point.subject);
    return !seen.own_raise && one.raised_by.contains(gateways.self) &&
           &std::prev(table_.active().upper_bound(point))->second != &one;
  };
  for (const auto& [point, occurrence] : table_.active()) {
    if (point.kind != AlarmKind::safe_stop) {
      if (has_lasted(point, Evaluation::normal, now.local)) {
        leave(occurrence, true, now, gateways, events);
      } else if (is_left_from_earlier_run(occurrence)) {
        leave(occurrence, false, now, gateways, events);
      }
    } else if (is_released(point, snapshot)) {
      for (const std::uint16_t raiser : occurrence.raised_by) {
        events.push_back(occurrence.answer(AlarmEvent::Action::clear, raiser, now));
      }
    }
  }
}

// A gateway that is down or cut off cannot clear what it raised, so another does that for it. That
// includes a raise which has yet to arrive, and would otherwise open this occurrence again.
void AlarmDebouncer::leave(const Occurrence& occurrence, bool is_seen_over,
                           const ClockReadings& now, const GatewayStates& gateways,
                           std::vector<AlarmEvent>& events) const {
  const auto clear = [&](std::uint16_t gateway) -> AlarmEvent& {
    return events.emplace_back(occurrence.answer(AlarmEvent::Action::clear, gateway, now));
  };
  bool clears_any = false;
  for (const std::uint16_t raiser : occurrence.raised_by) {
    if (raiser == gateways.self || raiser >= gateways.is_up.size()) {
      clear(raiser).is_own = is_seen_over && raiser == gateways.self;
      clears_any = true;
    } else if (is_absent(raiser, gateways) &&
               !would_raise_again(raiser, occurrence.raised().point, gateways)) {
      clears_any = true;
    }
  }
  for (std::uint16_t gateway = 0; clears_any && gateway < gateways.is_up.size(); ++gateway) {
    if (is_absent(gateway, gateways)) clear(gateway);
  }
}

// A gateway also clears what only others have raised. That ends nothing, but after a restart it
// still knows that the next fault it sees is a new one.
void AlarmDebouncer::record_all_well(const ClockReadings& now, std::uint16_t self,
                                     std::vector<AlarmEvent>& events) const {
  for (const auto& [point, occurrence] : table_.active()) {
    const auto& evaluations = evaluations_.at(static_cast<std::size_t>(point.kind));
    if (point.subject >= evaluations.size() || is_recorded_as_over(occurrence, self) ||
        std::ranges::count(occurrence.raises, self, &AlarmEvent::gateway) > 0) {
      continue;
    }
    const Cycle normal_at = evaluations[point.subject].normal_at;
    if (!was_well_since(occurrence, normal_at, now)) continue;
    events.emplace_back(occurrence.answer(AlarmEvent::Action::clear, self, now)).is_own = true;
  }
}

bool AlarmDebouncer::is_absent(std::uint16_t gateway, const GatewayStates& gateways) const {
  return gateway != gateways.self &&
         (!gateways.is_up[gateway] ||
          table_.active().contains({AlarmKind::gateway_cut_off, gateway}));
}

// A gateway's events also come by way of others. If one that still sees the fault learned of a
// clear in its name, it would raise the alarm again, and so on without end. One that is cut off
// from the array still sees the faults of gateways.
bool AlarmDebouncer::would_raise_again(std::uint16_t raiser, const AlarmPoint& point,
                                       const GatewayStates& gateways) const {
  const auto has_lost = [&](std::size_t one, std::size_t other) {
    const auto [first, end] =
        table_.active().equal_range({AlarmKind::gateway_lost, static_cast<std::uint16_t>(other)});
    return std::any_of(first, end, [&](const auto& lost) {
      return lost.second.raised_by.contains(static_cast<std::uint16_t>(one));
    });
  };
  std::vector<bool> is_reached = gateways.is_up;
  for (std::size_t hop = 2; hop < is_reached.size(); ++hop) {
    for (std::size_t via = 0; via < is_reached.size(); ++via) {
      for (std::size_t to = 0; to < is_reached.size(); ++to) {
        if (via != gateways.self && is_reached[via] && !has_lost(via, to)) is_reached[to] = true;
      }
    }
  }
  return is_reached[raiser] && (traits_of(point.kind).subject == Subject::gateway ||
                                !table_.active().contains({AlarmKind::gateway_cut_off, raiser}));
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
