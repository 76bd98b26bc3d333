#include "core/schedule/plan.hpp"

#include <fmt/format.h>

#include <deque>
#include <set>
#include <utility>

#include "core/base/errors.hpp"
#include "core/base/hash.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/distant_peers.hpp"
#include "core/schedule/link_rates.hpp"
#include "core/schedule/placement.hpp"
#include "core/schedule/stage.hpp"

namespace tidal {
namespace {

std::uint32_t ip_of(const std::string& address) {
  if (const auto ip = parse_ip(address)) return *ip;
  throw InputError{fmt::format("\"{}\" is not an IPv4 address: write it like 10.0.0.7", address)};
}

// Allocates one machine's free ports, lowest first.
class PortAllocator {
 public:
  explicit PortAllocator(const PortRange& range)
      : ip_(ip_of(range.address)), port_(range.first_port) {}

  void reserve(Address address) { reserved_.insert(address.port); }

  // Returns the first of `count` consecutive ports. It does not skip reserved ones.
  Address take_range(std::uint32_t count) {
    if (port_ + count - 1 > UINT16_MAX) {
      throw InputError{fmt::format("{} runs out of ports: lower its first_port", format_ip(ip_))};
    }
    return {ip_, static_cast<std::uint16_t>(std::exchange(port_, port_ + count))};
  }

  Address take() {
    while (reserved_.contains(port_)) ++port_;
    return take_range(1);
  }

 private:
  std::uint32_t ip_;
  std::uint32_t port_;
  std::set<std::uint32_t> reserved_;
};

std::vector<PortAllocator> ports_of(const auto& machines) {
  std::vector<PortAllocator> ports;
  ports.reserve(machines.size());
  for (const auto& machine : machines) ports.emplace_back(machine.ports);
  return ports;
}

void require_sizes(const ArrayConfig& config) {
  require_count("turbines", config.turbines, 1, limits::turbines);
  require_count("turbines in service", config.turbines_in_service().size(), 1, limits::turbines);
  require_count("hosts", config.hosts.size(), replicas_per_unit, limits::hosts);
  require_count("active hosts", config.hosts_that_are(HostRole::active).size(), replicas_per_unit,
                limits::hosts);
  require_count("spares", config.hosts_that_are(HostRole::spare).size(), 0, limits::spares);
  require_count("plants", config.plants.size(), 1, config.turbines);
  require_count("gateways", config.gateways.size(), 0, limits::gateways);
  require_count("turbines at a station", config.turbines_per_station, 1, limits::turbines);
  require_count("turbines in a controller", config.turbines_per_controller, 1,
                limits::units_per_group);
  if (config.turbines_per_controller > config.turbines_per_station) {
    throw InputError{
        fmt::format("turbines_per_controller is {}, but a station has only {}, and a controller's "
                    "turbines must "
                    "share one: lower it, or raise turbines_per_station",
                    config.turbines_per_controller, config.turbines_per_station)};
  }
}

// One plan for each group, in order. Its distant peers are numbered by their groups' places here.
using GroupPlans = std::vector<UnitPlan>;

// Adds the stations of the config's last stage. Its new turbines are divided equally among its new
// plants or, if it has none, among all. A station never spans two plants or two stages, so no later
// stage changes it.
void add_stations(std::vector<StationPlan>& stations, const ArrayConfig& config) {
  const EarlierStage before =
      config.earlier_stages.empty() ? EarlierStage{} : config.earlier_stages.back();
  const std::size_t first_plant = before.plants < config.plants.size() ? before.plants : 0;
  const std::size_t added = config.turbines - before.turbines;
  for (std::size_t nth = 0; nth < added; ++nth) {
    const auto plant = static_cast<std::uint16_t>(
        first_plant + nth * (config.plants.size() - first_plant) / added);
    if (nth == 0 || stations.back().plant != plant ||
        stations.back().turbines == config.turbines_per_station) {
      stations.push_back({.plant = plant, .first = static_cast<TurbineId>(before.turbines + nth)});
    }
    ++stations.back().turbines;
  }
}

// Splits each station that has no groups yet. Only its last group may be short.
void add_groups(GroupPlans& groups, const std::vector<StationPlan>& stations,
                const ArrayConfig& config) {
  std::vector<PortAllocator> ports = ports_of(config.plants);
  for (const UnitPlan& plan : groups) ports[plan.plant].reserve(plan.turbine_address);
  for (std::size_t index = 0; index < stations.size(); ++index) {
    const StationPlan& station = stations[index];
    if (!groups.empty() && station.first <= groups.back().group.first) continue;
    for (int done = 0; done < station.turbines; done += config.turbines_per_controller) {
      const auto size = static_cast<TurbineId>(
          std::min<int>(config.turbines_per_controller, station.turbines - done));
      groups.push_back(
          {.plant = station.plant,
           .turbine_address = ports[station.plant].take(),
           .phase = config.timing.cycle * static_cast<int>(phase_of(index)) / int{phases},
           .group = {static_cast<TurbineId>(station.first + done), size},
           .group_number = static_cast<std::uint16_t>(groups.size())});
    }
  }
}

std::vector<Group> groups_in(const GroupPlans& plans, const ArrayConfig& config) {
  std::vector<Group> groups;
  for (const UnitPlan& plan : plans) {
    Group& group = groups.emplace_back(plan.group);
    for (const TurbineId unit : group.units()) {
      if (!config.in_service(unit)) group.retired |= std::uint64_t{1} << (unit - group.first);
    }
  }
  return groups;
}

// The placement ignores stations, so that a site with groups of one can adopt them without moving a
// replica.
Placement first_placement(const std::vector<Group>& groups, const ArrayConfig& config,
                          const Random& random) {
  const std::vector<HostId> numbers = config.hosts_that_are(HostRole::active);
  std::vector<HostConfig> active;
  active.reserve(numbers.size());
  for (const HostId host : numbers) active.push_back(config.hosts[host]);
  Placement placement = place_groups(groups.size(), active, random.stream(1));
  choose_leaders(placement, numbers.size(), random.stream(2));
  for (UnitHosts& group : placement) {
    for (HostId& host : group) host = numbers[host];
  }
  const auto [smallest, largest] = std::ranges::minmax(groups, {}, &Group::size);
  if (smallest.size == largest.size) return placement;
  return balance_by_size(placement, groups, config, random.stream(4));
}

// A controller that stays on its host keeps its port, and no other takes the port of one that is
// leaving. The first `old_groups` have hosts already.
void assign_hosts_and_ports(GroupPlans& plans, std::size_t old_groups,
                            const std::vector<Group>& groups, const Placement& placement,
                            const ArrayConfig& config) {
  std::vector<PortAllocator> ports = ports_of(config.hosts);
  std::vector<ReplicaPlan*> added;
  for (std::size_t nth = 0; nth < plans.size(); ++nth) {
    UnitPlan& plan = plans[nth];
    const bool was_running = nth < old_groups && !plan.retired;
    plan.group = groups[nth];
    plan.retired = plan.group.units().empty();
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      ReplicaPlan& replica = plan.replicas[index];
      const HostId host = placement[nth][index];
      if (was_running) ports[replica.host].reserve(replica.address);
      replica.previous.reset();
      if (nth < old_groups) {
        if (host == replica.host) continue;
        if (config.stage_in_progress) replica.previous = {replica.host, replica.address};
      } else {
        replica.first_host = host;
      }
      replica.host = host;
      added.push_back(&replica);
    }
  }
  for (ReplicaPlan* replica : added) replica->address = ports[replica->host].take();
}

// The config as it was after each of its stages, oldest first.
std::deque<ArrayConfig> stages_of(const ArrayConfig& config) {
  std::deque<ArrayConfig> stages{config};
  while (!stages.front().earlier_stages.empty()) {
    stages.push_front(before_last_stage(stages.front()));
  }
  return stages;
}

std::vector<UnitPlan> units_of(const GroupPlans& plans) {
  std::vector<UnitPlan> units;
  for (UnitPlan plan : plans) {
    for (ReplicaPlan& replica : plan.replicas) {
      for (NodeId& peer : replica.distant_peers) peer.unit = plans[peer.unit].group.first;
    }
    for (TurbineId nth = 0; nth < plan.group.size; ++nth) {
      plan.retired = !plan.group.serves(plan.group.first + nth);
      units.push_back(plan);
    }
  }
  return units;
}

void plan_stations_and_units(Schedule& schedule) {
  GroupPlans plans;
  Placement placement;
  DistantPeers distant_peers;
  for (const ArrayConfig& stage : stages_of(schedule.config)) {
    require_sizes(stage);
    const std::size_t old_groups = plans.size();
    add_stations(schedule.stations, stage);
    add_groups(plans, schedule.stations, stage);
    const std::vector<Group> groups = groups_in(plans, stage);
    // The seed is the same on every host, since all must reach the same schedule.
    const Random random{stage.earlier_stages.size()};
    placement = old_groups == 0 ? first_placement(groups, stage, random)
                                : rebalance(placement, groups, stage, random.stream(1));
    assign_hosts_and_ports(plans, old_groups, groups, placement, stage);
    distant_peers.link(plans, stage, random.stream(3));
  }
  schedule.units = units_of(plans);
}

// No node acts on the turbines' delay. It is left out, so that a config from before there was one
// keeps its fingerprint.
Hash timing_fingerprint_of(const ArrayConfig& config) {
  struct AgreedTiming {
    Duration cycle;
    Duration slot;
    Duration clock_bound;
    Duration network_delay;
    double drift_ppm;
    int horizon_cycles;
    Duration ride_through;
  };
  const auto& [cycle, slot, bound, delay, _, drift_ppm, horizon, ride_through, restart] =
      config.timing;
  const AgreedTiming agreed{cycle, slot, bound, delay, drift_ppm, horizon, ride_through};
  Hash hash = hash_of(agreed);
  if (restart) hash = hash_of(std::array{hash, hash_of(*restart)});
  // Sizes of one are left out, as in the turbine files of earlier releases.
  for (const TurbineId size : {config.turbines_per_station, config.turbines_per_controller}) {
    if (size != 1) hash = hash_of(std::array{hash, hash_of(size)});
  }
  return hash;
}

// Covers everything that nodes must agree on: the timing, the placement and the links. Addresses
// are left out, so that a machine can be replaced by one with another address while the rest run.
// So are the groups, which follow from the rest.
Hash fingerprint_of(const Schedule& schedule) {
  struct AgreedPlan {
    std::array<ReplicaPlan, replicas_per_unit> replicas;
    std::uint16_t plant;
    Address no_address;
    Duration phase;
    bool retired;
  };
  Hash hash = timing_fingerprint_of(schedule.config);
  for (const UnitPlan& unit : schedule.units) {
    AgreedPlan agreed{unit.replicas, unit.plant, {}, unit.phase, unit.retired};
    for (ReplicaPlan& replica : agreed.replicas) {
      replica.address = {};
      if (replica.previous) replica.previous->address = {};
    }
    hash = hash_of(std::array{hash, hash_of(agreed)});
  }
  for (const Location& spare : schedule.spares)
    hash = hash_of(std::array{hash, hash_of(spare.host)});
  return hash_of(std::array{hash, hash_of(schedule.gateways.size()),
                            hash_of(config_version(schedule.config))});
}

}  // namespace

Schedule plan(const ArrayConfig& config) {
  Schedule schedule{.config = config};
  plan_stations_and_units(schedule);
  for (PortAllocator& ports : ports_of(config.gateways)) schedule.gateways.push_back(ports.take());
  for (const HostId host : config.hosts_that_are(HostRole::spare)) {
    PortAllocator ports{config.hosts[host].ports};
    schedule.spares.push_back({host, ports.take_range(2U + schedule.units.back().group_number)});
  }
  for (const PortRange& ports : config.all_ports()) {
    if (ports.second_address.empty()) continue;
    schedule.second_ips.emplace(ip_of(ports.address), ip_of(ports.second_address));
  }
  schedule.fingerprint = fingerprint_of(schedule);
  schedule.timing_fingerprint = timing_fingerprint_of(config);

  verify(schedule);
  require_fast_enough_links(schedule);
  return schedule;
}

}  // namespace tidal
