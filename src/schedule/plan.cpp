#include "schedule/plan.hpp"

#include <fmt/format.h>

#include "base/errors.hpp"
#include "base/hash.hpp"
#include "schedule/address.hpp"
#include "schedule/distant_peers.hpp"
#include "schedule/leaders.hpp"
#include "schedule/placement.hpp"
#include "schedule/verify.hpp"

namespace tidal {
namespace {

// Hands out one machine's ports in order.
class Ports {
 public:
  explicit Ports(const PortRange& range) : port_(range.first_port) {
    const auto ip = parse_ip(range.address);
    if (!ip) {
      throw InputError{
          fmt::format("\"{}\" is not an IPv4 address: write it like 10.0.0.7", range.address)};
    }
    ip_ = *ip;
  }

  Address take() {
    if (port_ > UINT16_MAX) {
      throw InputError{fmt::format("{} runs out of ports: lower its first_port", format_ip(ip_))};
    }
    return {ip_, static_cast<std::uint16_t>(port_++)};
  }

 private:
  std::uint32_t ip_ = 0;
  std::uint32_t port_;
};

std::vector<Ports> ports_of(const auto& machines) {
  std::vector<Ports> ports;
  ports.reserve(machines.size());
  for (const auto& machine : machines) ports.emplace_back(machine.ports);
  return ports;
}

void require_sizes(const ArrayConfig& config) {
  require_count("turbines", config.turbines, 1, limits::turbines);
  require_count("hosts", config.hosts.size(), replicas_per_unit, limits::hosts);
  require_count("plants", config.plants.size(), 1, config.turbines);
  require_count("gateways", config.gateways.size(), 0, limits::gateways);
}

std::vector<UnitPlan> lay_out_units(const ArrayConfig& config, const Placement& placement) {
  std::vector<Ports> host_ports = ports_of(config.hosts);
  std::vector<Ports> plant_ports = ports_of(config.plants);
  std::vector<UnitPlan> units(placement.size());
  for (std::size_t turbine = 0; turbine < units.size(); ++turbine) {
    UnitPlan& unit = units[turbine];
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      const HostId host = placement[turbine][seat];
      unit.replicas[seat] = {.host = host, .address = host_ports[host].take()};
    }
    unit.plant = static_cast<std::uint16_t>(turbine * config.plants.size() / units.size());
    unit.turbine_address = plant_ports[unit.plant].take();
    unit.phase = config.timing.cycle * static_cast<int>(phase_of(turbine)) / int{phases};
  }
  return units;
}

// Covers all that nodes must agree on: the timing, and who sits where and talks to whom. Addresses
// are left out, so that a machine can be replaced by one with another while the rest run.
Hash fingerprint_of(const Schedule& schedule) {
  Hash hash = hash_of(schedule.config.timing);
  for (UnitPlan unit : schedule.units) {
    unit.turbine_address = {};
    for (ReplicaPlan& replica : unit.replicas) replica.address = {};
    hash = hash_of(std::array{hash, hash_of(unit)});
  }
  return hash_of(std::array{hash, hash_of(schedule.gateways.size())});
}

}  // namespace

void require_count(std::string_view things, std::size_t count, std::size_t least,
                   std::size_t most) {
  if (count >= least && count <= most) return;
  throw InputError{
      fmt::format("cannot have {} {}: give from {} to {}", count, things, least, most)};
}

Schedule plan(const ArrayConfig& config) {
  require_sizes(config);
  const Random random{0};       // the same on every host, as they must all reach the same schedule
  ArrayConfig active = config;  // spares are listed last
  std::erase_if(active.hosts, [](const HostConfig& host) { return host.role == HostRole::spare; });
  Placement placement = place_units(active, random.stream(1));
  choose_leaders(placement, active.hosts.size(), random.stream(2));

  Schedule schedule{.config = config, .units = lay_out_units(config, placement)};
  link_distant_peers(schedule.units, random.stream(3));
  for (Ports& ports : ports_of(config.gateways)) schedule.gateways.push_back(ports.take());
  for (auto host = static_cast<HostId>(active.hosts.size()); host < config.hosts.size(); ++host) {
    schedule.spares.push_back({host, Ports{config.hosts[host].ports}.take()});
  }
  schedule.fingerprint = fingerprint_of(schedule);
  schedule.timing_fingerprint = hash_of(config.timing);

  verify(schedule);
  return schedule;
}

}  // namespace tidal
