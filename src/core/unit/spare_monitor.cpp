#include "core/unit/spare_monitor.hpp"

#include <algorithm>

namespace tidal {
namespace {

constexpr std::int64_t look_period_cycles = 5;
constexpr std::int64_t report_lifetime_cycles = 4 * limits::report_period_cycles;
constexpr Duration delay_per_spare = 400ms;

// A candidate outlasts the reports that called for it, since those cease when its seat is given.
constexpr Duration candidacy = 2s;

// Any more are likelier a fault of the network or the power, which no spare can cure.
constexpr std::ptrdiff_t most_dead_hosts = 2;

}  // namespace

MonitorNodeConfig monitor_node_config_of(HostId spare, const Schedule& schedule,
                                         const Keyring& keyring) {
  const auto rank =
      std::ranges::find(schedule.spares, spare, &Location::host) - schedule.spares.begin();
  return {.host = spare,
          .schedule = schedule.timing_fingerprint,
          .cycle_length = schedule.config.timing.cycle,
          .spare_after = schedule.config.spare_after + rank * delay_per_spare,
          .peers = peers_of(NodeId::monitor(spare), schedule, keyring)};
}

SpareMonitor::SpareMonitor(const MonitorNodeConfig& node_config, Incarnation incarnation,
                           std::span<const NodeId> on_disk, LocalTime now, Formats formats)
    : endpoint_(NodeId::monitor(node_config.host), incarnation, node_config.schedule, {}, {},
                formats),
      unheard_(on_disk.begin(), on_disk.end()) {
  relink(node_config);
  for (const NodeId place : on_disk) candidates_[place] = now + candidacy;
}

void SpareMonitor::relink(const MonitorNodeConfig& node_config) {
  node_config_ = node_config;
  endpoint_.relink(node_config.peers);
  seats_.clear();
  gateways_.clear();
  heartbeats_.clear();
  for (const Peer& peer : node_config.peers) {
    if (peer.id.is_gateway()) gateways_.push_back(peer.id);
    if (peer.id.is_replica() && peer.initially_assigned) seats_.push_back(peer.instance());
  }
}

void SpareMonitor::receive(Bytes bytes, LocalTime arrived) {
  const Delivery* frame = endpoint_.open(bytes, arrived);
  if (frame == nullptr || frame->overtaken) return;
  if (const auto* missing = std::get_if<MissingReplicas>(&frame->message)) {
    reports_[frame->from] = {*missing, arrived};
  }
}

LocalTime SpareMonitor::advance(LocalTime now) {
  std::erase_if(reports_, [&](const auto& each) {
    return abs(now - each.second.arrived) > report_lifetime_cycles * node_config_.cycle_length;
  });
  // A replica that has not been heard yet may have a disk which says that it holds its seat.
  std::erase_if(unheard_, [&](NodeId place) {
    return endpoint_.last_heard({place, node_config_.host});
  });
  std::erase_if(candidates_, [&](const auto& each) {
    return each.second < now && !unheard_.contains(each.first);
  });

  const std::map<HostId, HostState> hosts = survey();
  if (const std::optional<HostId> dead = choose(hosts)) {
    replacing_ = dead;
    for (const NodeId place : hosts.at(*dead).overdue) candidates_[place] = now + candidacy;
  }

  places_.clear();
  for (const auto& [place, initial_instance] : seats_) {
    if (holder_of(place) != node_config_.host && !candidates_.contains(place)) continue;
    // A unit's seats share one port here. The one that it holds comes first.
    const UnitHosts& holders = endpoint_.assignment(place.unit).hosts;
    const bool holds_another = holders[place.index] != node_config_.host &&
                               std::ranges::count(holders, node_config_.host) > 0;
    const bool runs_another = !places_.empty() && places_.rbegin()->unit == place.unit;
    if (holds_another || runs_another) continue;
    places_.insert(place);
    replacing_ = replacing_.value_or(initial_instance);
  }
  if (places_.empty()) replacing_.reset();
  heartbeats_ = gateways_;
  return now + look_period_cycles * node_config_.cycle_length;
}

std::optional<Datagram> SpareMonitor::transmit(LocalTime now) {
  if (auto challenge = endpoint_.next_challenge(now)) return challenge;
  if (heartbeats_.empty()) return std::nullopt;
  const NodeId gateway = heartbeats_.back();
  heartbeats_.pop_back();
  return endpoint_.seal(gateway, TimeOnly{}, now);
}

HostId SpareMonitor::holder_of(NodeId place) const {
  return endpoint_.assignment(place.unit).hosts[place.index];
}

std::map<HostId, SpareMonitor::HostState> SpareMonitor::survey() const {
  std::map<HostId, HostState> hosts;
  if (reports_.empty()) return hosts;
  for (const Instance& index : seats_) assess(index.node, hosts[holder_of(index.node)]);
  hosts.erase(node_config_.host);
  return hosts;
}

void SpareMonitor::assess(NodeId place, HostState& state) const {
  int silent_to = 0;
  int overdue_for = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const auto report = reports_.find({place.unit, index});
    if (report == reports_.end()) continue;
    const MissingReplicas& missing = report->second.missing;
    const std::uint32_t silence = missing.silent_cycles[place.index];
    if (silence >= limits::missing_after_cycles) ++silent_to;
    if (silence * node_config_.cycle_length >= node_config_.spare_after) ++overdue_for;
    state.drained = state.drained || missing.drained == place.index;
  }
  ++state.places;
  if (silent_to > 0) ++state.silent_places;
  if (overdue_for == 2) state.overdue.push_back(place);
}

// A spare has room for one host's places. It is quicker to count a host among the dead than to
// replace it, since the more hosts fail, the fewer survivors there are to report them.
std::optional<HostId> SpareMonitor::choose(const std::map<HostId, HostState>& hosts) const {
  const auto looks_dead = [](const auto& each) {
    return 4 * each.second.silent_places >= each.second.places;
  };
  if (std::ranges::count_if(hosts, looks_dead) > most_dead_hosts) return std::nullopt;
  for (const auto& [host, state] : hosts) {
    const bool is_dead = 2 * state.silent_places >= state.places && !state.overdue.empty();
    if (is_dead && !state.drained && replacing_.value_or(host) == host) return host;
  }
  return std::nullopt;
}

}  // namespace tidal
