#include "core/schedule/plan.hpp"

#include <fmt/format.h>

#include <deque>
#include <set>
#include <utility>

#include "core/base/errors.hpp"
#include "core/base/hash.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/distant_peers.hpp"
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
}

Placement first_placement(const ArrayConfig& config, const Random& random) {
  const std::vector<HostId> numbers = config.hosts_that_are(HostRole::active);
  ArrayConfig active{.turbines = config.turbines};
  for (const HostId host : numbers) active.hosts.push_back(config.hosts[host]);
  Placement placement = place_units(active, random.stream(1));
  choose_leaders(placement, numbers.size(), random.stream(2));
  for (UnitHosts& unit : placement) {
    for (HostId& host : unit) host = numbers[host];
  }
  return placement;
}

// A stage's new turbines are divided equally among its new plants or, if it has none, among all.
void add_units(std::vector<UnitPlan>& units, const ArrayConfig& config) {
  const std::size_t old_plants =
      config.earlier_stages.empty() ? 0 : config.earlier_stages.back().plants;
  const std::size_t first_plant = old_plants < config.plants.size() ? old_plants : 0;
  std::vector<PortAllocator> ports = ports_of(config.plants);
  for (const UnitPlan& unit : units) ports[unit.plant].reserve(unit.turbine_address);

  const std::size_t added = config.turbines - units.size();
  for (std::size_t nth = 0; nth < added; ++nth) {
    const std::size_t plant = first_plant + nth * (ports.size() - first_plant) / added;
    units.push_back(
        {.plant = static_cast<std::uint16_t>(plant), .turbine_address = ports[plant].take()});
  }
}

// A station never spans two plants or two stages, so no later stage changes it.
std::vector<Station> stations_of(const ArrayConfig& config, const std::vector<UnitPlan>& units) {
  std::vector<Station> stations;
  for (TurbineId turbine = 0; turbine < config.turbines; ++turbine) {
    const bool begins_stage =
        std::ranges::binary_search(config.earlier_stages, turbine, {}, &EarlierStage::turbines);
    if (stations.empty() || begins_stage || stations.back().plant != units[turbine].plant ||
        stations.back().turbines == config.turbines_per_station) {
      stations.push_back({.plant = units[turbine].plant, .first = turbine});
    }
    ++stations.back().turbines;
  }
  return stations;
}

// The placement ignores stations, so that a site can adopt them without moving a replica.
void assign_phases(std::vector<UnitPlan>& units, const ArrayConfig& config) {
  for (std::size_t index = 0; const Station& station : stations_of(config, units)) {
    const auto phase = static_cast<int>(phase_of(index++));
    for (UnitPlan& unit : std::span{units}.subspan(station.first, station.turbines)) {
      unit.phase = config.timing.cycle * phase / int{phases};
    }
  }
}

// The replicas of one host during a stage, each with its unit's phase.
struct HostReplicas {
  std::vector<std::pair<Address, Duration>> before;  // including those that are leaving
  std::vector<std::pair<ReplicaPlan*, Duration>> added;
};

// A host has as few lanes as its replicas fit in. Each lane gets whole batches of neighbouring
// turbines, each of another phase. Hosts with the same units choose alike, and so a batch's frames
// have few destinations: one station, and one lane on each other host.
void assign_lanes(HostReplicas replicas, const PortRange& range) {
  std::vector<std::multiset<Duration>> lanes(
      lanes_for(replicas.before.size() + replicas.added.size()));
  for (const auto& [address, phase] : replicas.before) {
    const auto lane = static_cast<std::size_t>(address.port - range.first_port);
    lanes.resize(std::max(lanes.size(), lane + 1));
    lanes[lane].insert(phase);
  }
  const Address first = PortAllocator{range}.take_range(static_cast<std::uint32_t>(lanes.size()));
  std::ranges::stable_sort(replicas.added, {}, [](const auto& each) { return each.second; });
  for (const auto& [replica, phase] : replicas.added) {
    const auto lane = std::ranges::min_element(lanes, {}, [own = phase](const auto& each) {
      const std::size_t alike = each.count(own);
      return std::tuple{each.size() == replicas_per_lane, alike % replicas_per_batch == 0, alike,
                        each.size()};
    });
    lane->insert(phase);
    replica->address = {first.ip, static_cast<std::uint16_t>(first.port + (lane - lanes.begin()))};
  }
}

// A replica that stays on its host keeps its lane.
void assign_hosts_and_ports(std::vector<UnitPlan>& units, const ArrayConfig& config,
                            const Placement& placement) {
  std::vector<HostReplicas> on_host(config.hosts.size());
  for (const UnitPlan& unit : units) {
    if (unit.retired) continue;
    for (const ReplicaPlan& replica : unit.replicas) {
      on_host[replica.host].before.emplace_back(replica.address, unit.phase);
    }
  }
  const std::size_t old_units = units.size();
  add_units(units, config);
  assign_phases(units, config);
  for (TurbineId turbine = 0; turbine < config.turbines; ++turbine) {
    units[turbine].retired = !config.in_service(turbine);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      ReplicaPlan& replica = units[turbine].replicas[index];
      const HostId host = placement[turbine][index];
      replica.previous.reset();
      if (turbine < old_units) {
        if (host == replica.host) continue;
        if (config.stage_in_progress) replica.previous = {replica.host, replica.address};
      } else {
        replica.first_host = host;
      }
      replica.host = host;
      on_host[host].added.emplace_back(&replica, units[turbine].phase);
    }
  }
  for (std::size_t host = 0; host < on_host.size(); ++host) {
    assign_lanes(on_host[host], config.hosts[host].ports);
  }
}

// The config as it was after each of its stages, oldest first.
std::deque<ArrayConfig> stages_of(const ArrayConfig& config) {
  std::deque<ArrayConfig> stages{config};
  while (!stages.front().earlier_stages.empty()) {
    stages.push_front(before_last_stage(stages.front()));
  }
  return stages;
}

std::vector<UnitPlan> plan_units(const ArrayConfig& config) {
  std::vector<UnitPlan> units;
  Placement placement;
  DistantPeers distant_peers;
  for (const ArrayConfig& stage : stages_of(config)) {
    require_sizes(stage);
    // The seed is the same on every host, since all must reach the same schedule.
    const Random random{stage.earlier_stages.size()};
    placement = units.empty() ? first_placement(stage, random)
                              : rebalance(placement, stage, random.stream(1));
    assign_hosts_and_ports(units, stage, placement);
    distant_peers.link(units, stage, random.stream(3));
  }
  return units;
}

// Disks hold this hash. The last two ratings count only if they are not the defaults, so that a
// config from before they existed keeps its fingerprint.
Hash fingerprint_of(const Ratings& ratings) {
  struct FirstRatings {
    std::array<std::int32_t, 3> limits;
    std::array<double, 5> machine;
  };
  const auto& [power, speed, lowest, torque, rate, gear, radius, inertia, bandwidth, efficiency] =
      ratings;
  if (bandwidth != reference_model.pitch_bandwidth_hz || efficiency != reference_model.efficiency)
    return hash_of(ratings);
  return hash_of(FirstRatings{{power, speed, lowest}, {torque, rate, gear, radius, inertia}});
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
  Hash hash = hash_of(std::array{hash_of(agreed), fingerprint_of(config.ratings)});
  if (restart) hash = hash_of(std::array{hash, hash_of(*restart)});
  if (!config.signals.empty()) hash = hash_of(std::array{hash, config.signals.fingerprint()});
  if (config.turbines_per_station == 1) return hash;  // as in the turbine files of earlier releases
  return hash_of(std::array{hash, hash_of(config.turbines_per_station)});
}

// Covers everything that nodes must agree on: the timing, the placement and the links. Addresses
// are left out, so that a machine can be replaced by one with another address while the rest run.
Hash fingerprint_of(const Schedule& schedule) {
  Hash hash = timing_fingerprint_of(schedule.config);
  for (UnitPlan unit : schedule.units) {
    unit.turbine_address = {};
    for (ReplicaPlan& replica : unit.replicas) {
      replica.address = {};
      if (replica.previous) replica.previous->address = {};
    }
    hash = hash_of(std::array{hash, hash_of(unit)});
  }
  for (const Location& spare : schedule.spares)
    hash = hash_of(std::array{hash, hash_of(spare.host)});
  return hash_of(std::array{hash, hash_of(schedule.gateways.size()),
                            hash_of(config_version(schedule.config))});
}

}  // namespace

Schedule plan(const ArrayConfig& config) {
  Schedule schedule{.config = config, .units = plan_units(config)};
  for (PortAllocator& ports : ports_of(config.gateways)) schedule.gateways.push_back(ports.take());
  for (const HostId host : config.hosts_that_are(HostRole::spare)) {
    PortAllocator ports{config.hosts[host].ports};
    schedule.spares.push_back({host, ports.take_range(1 + lanes_for(config.turbines))});
  }
  for (const PortRange& ports : config.all_ports()) {
    if (ports.second_address.empty()) continue;
    schedule.second_ips.emplace(ip_of(ports.address), ip_of(ports.second_address));
  }
  schedule.stations = stations_of(config, schedule.units);
  schedule.fingerprint = fingerprint_of(schedule);
  schedule.timing_fingerprint = timing_fingerprint_of(config);

  verify(schedule);
  return schedule;
}

}  // namespace tidal
