#include "site/machines.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "core/schedule/array_config.hpp"
#include "os/sockets.hpp"

namespace tidal {
namespace {

// Other programs use 127.0.0.0/16, and the next few networks are left for hand-written configs.
constexpr std::uint32_t first_network = 16;
constexpr std::uint32_t last_network = 254;

constexpr std::uint32_t on_network(std::uint32_t network, std::uint32_t ip) {
  return (ip & 0xff00ffffU) | network << 16U;
}

// The process that has bound this address within a network holds the lease on that network.
constexpr Address lease_address{0x7f00fffeU, 19'999};

std::uint32_t lease_network(const os::Descriptor& socket) {
  for (std::uint32_t network = first_network; network <= last_network; ++network) {
    if (os::try_to_bind(socket, {on_network(network, lease_address.ip), lease_address.port})) {
      return network;
    }
  }
  os::fail_to("find a free loopback network", "stop some of the arrays on this machine");
}

void move_to(std::uint32_t network, PortRange& ports) {
  for (std::string* address : {&ports.address, &ports.second_address}) {
    if (const auto ip = parse_ip(*address)) *address = format_ip(on_network(network, *ip));
  }
}

std::vector<std::uint16_t> indexes_below(std::size_t count) {
  std::vector<std::uint16_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), std::uint16_t{0});
  return indexes;
}

ArrayPart part_at(std::string kind, std::uint16_t number, const PortRange& ports,
                  std::vector<Instance> nodes) {
  const Address probe_address{parse_ip(ports.address).value_or(0),
                              static_cast<std::uint16_t>(ports.first_port - 1)};
  return {std::move(kind), number, probe_address, std::move(nodes)};
}

}  // namespace

Share Share::entire(const ArrayConfig& config) {
  return {indexes_below(config.hosts.size()), indexes_below(config.plants.size()),
          indexes_below(config.gateways.size())};
}

Share Share::at(const ArrayConfig& config, std::string_view address) {
  Share share = entire(config);
  const auto keep_own = [&](std::vector<std::uint16_t>& indexes, const auto& machines) {
    std::erase_if(indexes, [&](auto index) { return machines[index].ports.address != address; });
  };
  keep_own(share.hosts, config.hosts);
  keep_own(share.plants, config.plants);
  keep_own(share.gateways, config.gateways);
  return share;
}

std::vector<NodeId> Share::nodes(const Schedule& schedule) const {
  std::vector<NodeId> nodes;
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    const UnitPlan& unit = schedule.units[turbine];
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (std::ranges::count(hosts, unit.replicas[index].host) > 0) {
        nodes.push_back({turbine, index});
      }
    }
    if (std::ranges::count(plants, unit.plant) > 0) nodes.push_back(NodeId::turbine(turbine));
  }
  for (const std::uint16_t gateway : gateways) nodes.push_back(NodeId::gateway(gateway));
  return nodes;
}

std::vector<Instance> Share::instances(const Schedule& schedule) const {
  const std::set<HostId> here{hosts.begin(), hosts.end()};
  std::vector<Instance> instances;
  const std::vector<Group> groups = schedule.groups();
  for (const Group& group : groups) {
    if (std::ranges::count(plants, schedule.units[group.first].plant) == 0) continue;
    instances.push_back({NodeId::turbine(group.first)});
  }
  for (const std::uint16_t gateway : gateways) instances.push_back({NodeId::gateway(gateway)});
  for (const Group& group : groups) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      for (const Instance instance : schedule.instances_of({group.first, index})) {
        if (here.contains(instance.host)) instances.push_back(instance);
      }
    }
  }
  for (const Location& spare : schedule.spares) {
    if (here.contains(spare.host)) instances.push_back({NodeId::monitor(spare.host), spare.host});
  }
  return instances;
}

std::string ArrayPart::name() const { return fmt::format("{} {}", kind, number); }

std::vector<ArrayPart> parts_of(const Schedule& schedule, const Share& share) {
  const ArrayConfig& config = schedule.config;
  std::map<HostId, std::vector<Instance>> on_host;
  for (const Instance each : Share{share.hosts}.instances(schedule)) {
    if (each.node.is_monitor() || !schedule.is_spare(each.host)) on_host[each.host].push_back(each);
  }
  std::vector<ArrayPart> parts;
  for (const std::uint16_t host : share.hosts) {
    parts.push_back(part_at("host", host, config.hosts.at(host).ports, on_host[host]));
  }
  for (const std::uint16_t plant : share.plants) {
    parts.push_back(part_at("plant", plant, config.plants.at(plant).ports,
                            Share{.plants = {plant}}.instances(schedule)));
  }
  for (const std::uint16_t gateway : share.gateways) {
    parts.push_back(part_at("gateway", gateway, config.gateways.at(gateway).ports,
                            {{NodeId::gateway(gateway)}}));
  }
  return parts;
}

HostConfig parse_machine(const std::string& typed) {
  const auto checked = [](std::string address) {
    if (parse_ip(address)) return address;
    throw InputError(
        fmt::format("\"{}\" is not an IPv4 address: write it like 10.0.0.7, or 10.0.0.7+10.1.0.7 "
                    "on two networks",
                    address));
  };
  const std::size_t colon = typed.find(':');
  const std::string addresses = typed.substr(0, colon);
  const std::size_t plus = addresses.find('+');
  return {{.address = checked(addresses.substr(0, plus)),
           .second_address = plus == std::string::npos ? "" : checked(addresses.substr(plus + 1))},
          colon == std::string::npos ? "" : typed.substr(colon + 1)};
}

std::vector<std::string> machine_addresses(const ArrayConfig& config) {
  std::set<std::string> addresses;
  for (const HostConfig& host : config.hosts) addresses.insert(host.ports.address);
  for (const PlantConfig& plant : config.plants) addresses.insert(plant.ports.address);
  for (const GatewayConfig& gateway : config.gateways) addresses.insert(gateway.ports.address);
  return {addresses.begin(), addresses.end()};
}

LoopbackLease::LoopbackLease(ArrayConfig config, std::vector<GatewayConfig> before)
    : config_(std::move(config)) {
  const std::uint32_t network =
      lease_network(held_.emplace_back(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)));
  for (HostConfig& host : config_.hosts) move_to(network, host.ports);
  for (PlantConfig& plant : config_.plants) move_to(network, plant.ports);
  const auto reserve = [&](std::uint16_t wanted) {
    try {
      held_.push_back(os::reserve_tcp({INADDR_LOOPBACK, wanted}));
    } catch (const InputError&) {
      held_.push_back(os::reserve_tcp({INADDR_LOOPBACK, 0}));
    }
    return os::bound_address(held_.back()).port;
  };
  before.resize(config_.gateways.size());
  for (auto last = before.begin(); GatewayConfig & gateway : config_.gateways) {
    move_to(network, gateway.ports);
    gateway.http_address = format_ip(INADDR_LOOPBACK);
    gateway.http_port = reserve(last->http_port);
    gateway.modbus.port = reserve(last->modbus.port);
    ++last;
  }
}

std::vector<std::string> gateway_urls(const ArrayConfig& config) {
  std::vector<std::string> urls;
  urls.reserve(config.gateways.size());
  for (const GatewayConfig& gateway : config.gateways) urls.push_back(url_of(gateway));
  return urls;
}

}  // namespace tidal
