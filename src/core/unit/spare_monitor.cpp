#include "core/unit/spare_monitor.hpp"

#include <algorithm>

#include "core/schedule/placement.hpp"

namespace tidal {
namespace {

constexpr std::int64_t period_cycles = 5;
constexpr std::int64_t report_lifetime_cycles = 4 * limits::report_period_cycles;
constexpr Duration delay_per_spare = 400ms;

// A candidate must outlast the reports that it was started for, since those end once it is
// assigned.
constexpr Duration candidacy = 2s;

// A silence is first reported after this long at most, with a challenge and a lost report or two.
constexpr std::int64_t first_report_cycles =
    limits::missing_after_cycles + 4 * limits::report_period_cycles;

// A unit moves its replica within a second or so, if it can at all.
constexpr Duration longest_fruitless_candidacy = 4s;

// More than this are more likely a fault of the network or the power, which no spare can cure.
constexpr std::ptrdiff_t most_dead_hosts = 2;

}  // namespace

MonitorNodeConfig monitor_node_config_of(HostId spare, const Schedule& schedule,
                                         const Keyring& keyring) {
  std::vector<HostId> spares(schedule.spares.size());
  std::ranges::transform(schedule.spares, spares.begin(), &Location::host);
  return {.host = spare,
          .schedule = schedule.timing_fingerprint,
          .cycle_length = schedule.config.timing.cycle,
          .spare_after = schedule.config.spare_after,
          .peers = peers_of(NodeId::monitor(spare), schedule, keyring),
          .spares = std::move(spares),
          .zones = number_zones(schedule.config.hosts),
          .networks = schedule.networks_of(NodeId::monitor(spare))};
}

SpareMonitor::SpareMonitor(const MonitorNodeConfig& config, Incarnation incarnation,
                           std::span<const NodeId> on_disk, LocalTime now, Formats formats)
    : links_(NodeId::monitor(config.host), incarnation, config.schedule, config.cycle_length,
             config.peers, formats, config.networks),
      wide_outage_seen_(now) {
  relink(config);
  for (const auto& [unit, group] : groups_) {
    for (const NodeId controller : on_disk) {
      if (controller.unit != group.first) continue;
      unheard_.insert({unit, controller.index});
      candidates_[{unit, controller.index}] = now + candidacy;
    }
  }
}

void SpareMonitor::relink(const MonitorNodeConfig& config) {
  config_ = config;
  links_.relink(config.peers);
  initial_instances_.clear();
  planned_hosts_.clear();
  groups_.clear();
  gateways_.clear();
  for (const Peer& peer : config.peers) {
    if (peer.id.is_gateway()) gateways_.push_back(peer.instance());
    if (!peer.id.is_replica()) continue;
    for (const TurbineId unit : peer.group.units()) {
      const NodeId replica{unit, peer.id.index};
      groups_[unit] = peer.group;
      planned_hosts_.try_emplace(replica, peer.host);  // it is listed first
      if (peer.initially_assigned) initial_instances_.push_back({replica, peer.host});
    }
  }
  std::ranges::sort(initial_instances_);
}

void SpareMonitor::receive(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  links_.open(bytes, arrived, network);
  while (const Delivery* frame = links_.next()) {
    const auto* missing = std::get_if<MissingReplicas>(&frame->message);
    if (missing != nullptr && !frame->overtaken) reports_[frame->from] = {*missing, arrived};
  }
}

LocalTime SpareMonitor::advance(LocalTime now) {
  std::erase_if(reports_, [&](const auto& each) {
    return abs(now - each.second.arrived) > report_lifetime_cycles * config_.cycle_length;
  });
  // A replica that has not been heard yet may have a disk which says that it is assigned here.
  std::erase_if(unheard_, [&](NodeId replica) {
    return links_.last_heard({replica, config_.host});
  });
  std::erase_if(candidates_, [&](const auto& each) {
    return each.second < now && !unheard_.contains(each.first);
  });

  const std::map<HostId, HostEvidence> hosts = assess_hosts();
  if (is_wide_outage(hosts)) wide_outage_seen_ = now;
  time_silences(hosts, now);
  time_drains(hosts, now);
  if (const std::optional<HostId> chosen = choose(hosts, now)) {
    if (replacing_ != chosen) chosen_at_[*chosen] = now;
    replacing_ = chosen;
    for (const NodeId replica : hosts.at(*chosen).to_take()) candidates_[replica] = now + candidacy;
  }

  replicas_.clear();
  controllers_.clear();
  for (const Instance& each : initial_instances_) {
    const NodeId replica = each.node;
    if (host_of(replica) != config_.host && !candidates_.contains(replica)) continue;
    // A unit has only one port here, so only one of its replicas can run. One that is assigned
    // wins.
    const UnitHosts& assigned = links_.assignment(replica.unit).hosts;
    const bool is_assigned_another =
        assigned[replica.index] != config_.host && std::ranges::count(assigned, config_.host) > 0;
    const bool runs_another = !replicas_.empty() && replicas_.rbegin()->unit == replica.unit;
    if (is_assigned_another || runs_another) continue;
    replicas_.insert(replica);
    controllers_.insert(groups_.at(replica.unit).node_of(replica));
  }
  if (replicas_.empty()) replacing_.reset();
  for (const Instance gateway : gateways_) {
    links_.post(gateway.node, report_ ? Message{*report_} : Message{TimeOnly{}});
  }
  return now + period_cycles * config_.cycle_length;
}

std::optional<Datagram> SpareMonitor::transmit(LocalTime now) { return links_.transmit(now); }

HostId SpareMonitor::host_of(NodeId replica) const {
  return links_.assignment(replica.unit).hosts[replica.index];
}

HostId SpareMonitor::zone_of(HostId host) const {
  return host < config_.zones.size() ? config_.zones[host] : no_host;
}

// Whether the spare is in the zone of one of the unit's other replicas.
bool SpareMonitor::is_in_used_zone(HostId spare, NodeId replica) const {
  return std::ranges::any_of(links_.assignment(replica.unit).hosts, [&](HostId host) {
    return host != host_of(replica) && host != spare && zone_of(host) == zone_of(spare);
  });
}

std::ptrdiff_t SpareMonitor::clashes_of(HostId spare, const std::vector<NodeId>& replicas) const {
  return std::ranges::count_if(replicas,
                               [&](NodeId replica) { return is_in_used_zone(spare, replica); });
}

// Each spare waits a little longer than the one before, so that the first usually wins. The first
// is the one whose zone the fewest of these units use. All of a host's replicas get the same order,
// or one dead host would use up several spares.
Duration SpareMonitor::delay_for(const std::vector<NodeId>& replicas_of_host) const {
  std::vector<HostId> order = config_.spares;
  std::ranges::stable_sort(order, {},
                           [&](HostId spare) { return clashes_of(spare, replicas_of_host); });
  const auto rank = std::ranges::find(order, config_.host) - order.begin();
  return config_.spare_after + rank * delay_per_spare;
}

std::map<HostId, SpareMonitor::HostEvidence> SpareMonitor::assess_hosts() const {
  std::map<HostId, HostEvidence> hosts;
  if (reports_.empty()) return hosts;
  std::map<HostId, std::vector<NodeId>> replicas_on;
  for (const Instance& each : initial_instances_)
    replicas_on[host_of(each.node)].push_back(each.node);
  replicas_on.erase(config_.host);
  for (const auto& [host, replicas] : replicas_on) {
    hosts[host].delay = delay_for(replicas);
    for (const HostId spare : config_.spares)
      hosts[host].has_better_spare |=
          clashes_of(spare, replicas) < clashes_of(config_.host, replicas);
    for (const NodeId replica : replicas) assess(replica, hosts[host]);
  }
  return hosts;
}

void SpareMonitor::assess(NodeId replica, HostEvidence& state) const {
  int silent_to = 0;
  int overdue_for = 0;
  bool wants_spare = false;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const auto report = reports_.find({replica.unit, index});
    if (report == reports_.end()) continue;
    const MissingReplicas& missing = report->second.missing;
    const std::uint32_t silence = missing.silent_cycles[replica.index];
    if (silence >= limits::missing_after_cycles) ++silent_to;
    if (silence * config_.cycle_length >= state.delay) ++overdue_for;
    state.drained = state.drained || missing.drained == replica.index;
    wants_spare = wants_spare || (missing.wants_spare && missing.drained == replica.index);
  }
  if (wants_spare) state.to_evacuate.push_back(replica);
  ++state.replicas;
  if (silent_to > 0) ++state.silent_replicas;
  if (overdue_for == 2) state.overdue.push_back(replica);
}

// Whether many hosts look dead, or all of a zone that has several. A quarter of a host's replicas
// silent is enough for that: the more hosts fail, the fewer survivors there are to report them.
// A drained host may have been switched off, so its silence shows nothing.
bool SpareMonitor::is_wide_outage(const std::map<HostId, HostEvidence>& hosts) const {
  std::multiset<HostId> dead_by_zone;
  std::set<HostId> live_zones;
  for (const auto& [host, state] : hosts) {
    if (4 * state.silent_replicas < state.replicas) {
      live_zones.insert(zone_of(host));
    } else if (!state.drained) {
      dead_by_zone.insert(zone_of(host));
    }
  }
  return std::ssize(dead_by_zone) > most_dead_hosts ||
         std::ranges::any_of(dead_by_zone, [&](HostId zone) {
           return dead_by_zone.count(zone) > 1 && !live_zones.contains(zone);
         });
}

// A healthy site sends an idle spare nothing. So it cannot tell whether it was cut off, and has
// missed a wide outage. It therefore counts only the silence that it has been told of all along.
void SpareMonitor::time_silences(const std::map<HostId, HostEvidence>& hosts, LocalTime now) {
  std::map<HostId, LocalTime> silent;
  for (const auto& [host, state] : hosts) {
    if (state.silent_replicas == 0) continue;
    const LocalTime began = now - first_report_cycles * config_.cycle_length;
    silent[host] = silent_since_.try_emplace(host, began).first->second;
  }
  silent_since_ = std::move(silent);
}

// Half of its replicas must be silent. The hosts of a wide outage return one by one, so the wait
// begins anew when that ends.
bool SpareMonitor::is_to_be_replaced(HostId host, const HostEvidence& state, LocalTime now) const {
  if (abs(now - wide_outage_seen_) < state.delay) return false;
  return state.looks_dead() && !state.overdue.empty() &&
         abs(now - silent_since_.at(host)) >= state.delay;
}

void SpareMonitor::time_drains(const std::map<HostId, HostEvidence>& hosts, LocalTime now) {
  std::map<HostId, LocalTime> drained;
  for (const auto& [host, state] : hosts) {
    if (state.wants_spare()) drained[host] = drained_since_.try_emplace(host, now).first->second;
  }
  drained_since_ = std::move(drained);
}

// The spares take the same turns as for a dead host, but the first does not wait. Once another has
// some of the host's replicas, it is to have them all. A better spare may still have the candidates
// of the last drain, and is given the time to end them.
bool SpareMonitor::is_to_be_evacuated(HostId host, const HostEvidence& state, LocalTime now) const {
  const auto is_on_another_spare = [&](const Instance& first) {
    const HostId present = host_of(first.node);
    return first.host == host && present != config_.host &&
           std::ranges::count(config_.spares, present) > 0;
  };
  const Duration delay = state.delay - config_.spare_after +
                         (state.has_better_spare ? candidacy + delay_per_spare : 0ns);
  return state.wants_spare() && abs(now - drained_since_.at(host)) >= delay &&
         std::ranges::none_of(initial_instances_, is_on_another_spare);
}

// Whether no unit has taken a candidate, though they have had the time.
bool SpareMonitor::has_offered_in_vain(LocalTime now) const {
  const auto is_assigned = [&](NodeId replica) { return host_of(replica) == config_.host; };
  const auto chosen = chosen_at_.find(replacing_.value_or(no_host));
  return unheard_.empty() && std::ranges::none_of(replicas_, is_assigned) &&
         (chosen == chosen_at_.end() || abs(now - chosen->second) >= longest_fruitless_candidacy);
}

// A spare has room for one host's replicas. It may have got some before a restart, and the rest may
// be on another spare, so it goes by their planned host. Folders that were left over count only
// while no replica is assigned here.
bool SpareMonitor::has_room_for(HostId host, const HostEvidence& state) const {
  if (replicas_.empty() || replacing_ == host) return true;
  const auto is_assigned = [&](NodeId replica) { return host_of(replica) == config_.host; };
  const bool has_assigned = std::ranges::any_of(replicas_, is_assigned);
  std::set<HostId> homes;
  for (const NodeId replica : replicas_) {
    const bool counts = planned_hosts_.contains(replica) && (is_assigned(replica) || !has_assigned);
    if (counts) homes.insert(planned_hosts_.at(replica));
  }
  return std::ranges::any_of(
      state.to_take(), [&](NodeId replica) { return homes.contains(planned_hosts_.at(replica)); });
}

// A unit may be unable to move its replica, and must not keep the spare from another host. Those
// candidates are then left to lapse, and the host that has waited longest for a turn is next. While
// any host looks dead, the spare is kept for that one.
std::optional<HostId> SpareMonitor::choose(const std::map<HostId, HostEvidence>& hosts,
                                           LocalTime now) const {
  const bool may_evacuate =
      std::ranges::none_of(hosts, [](const auto& each) { return each.second.looks_dead(); });
  std::vector<HostId> needy;
  for (const auto& [host, state] : hosts) {
    if (is_to_be_replaced(host, state, now) ||
        (may_evacuate && is_to_be_evacuated(host, state, now)))
      needy.push_back(host);
  }
  if (!replicas_.empty() && needy.size() > 1 && has_offered_in_vain(now)) return std::nullopt;
  std::erase_if(needy, [&](HostId host) { return !has_room_for(host, hosts.at(host)); });
  if (needy.empty()) return std::nullopt;
  return std::ranges::min(needy, {}, [&](HostId host) {
    return std::pair{host != replacing_,
                     chosen_at_.contains(host) ? chosen_at_.at(host) : LocalTime::min()};
  });
}

}  // namespace tidal
