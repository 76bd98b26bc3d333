#include "core/schedule/loopback.hpp"

#include <algorithm>
#include <set>

#include "core/schedule/address.hpp"
#include "core/schedule/plan.hpp"

namespace tidal {
namespace {

constexpr std::size_t turbines_per_plant = 500;

// All below the ports that Linux hands out by itself, from 32768.
constexpr std::uint16_t udp_port = 20'000;
constexpr std::uint16_t http_port = 8'080;
static_assert(udp_port + limits::turbines < 32'768);

// The third byte of the first address of each kind.
enum class Block : std::uint8_t { hosts = 0, plants = 100, gateways = 200 };

PortRange machine(std::uint8_t network, Block block, std::size_t index) {
  const std::uint32_t first =
      127U << 24U | std::uint32_t{network} << 16U | static_cast<std::uint32_t>(block) << 8U | 1U;
  return {format_ip(first + static_cast<std::uint32_t>(index)), udp_port};
}

}  // namespace

ArrayConfig loopback_config(std::size_t turbines, std::size_t hosts, std::size_t zones,
                            std::size_t gateways, std::uint8_t network) {
  require_count("turbines", turbines, 1, limits::turbines);
  require_count("hosts", hosts, replicas_per_unit, limits::hosts);
  if (zones != 0) require_count("zones", zones, replicas_per_unit, hosts);
  require_count("gateways", gateways, 0, limits::gateways);

  ArrayConfig config{.turbines = static_cast<TurbineId>(turbines)};
  for (std::size_t host = 0; host < hosts; ++host) {
    config.hosts.push_back(
        {machine(network, Block::hosts, host), zones == 0 ? "" : std::to_string(host % zones)});
  }
  for (std::size_t plant = 0; plant * turbines_per_plant < turbines; ++plant) {
    config.plants.push_back({machine(network, Block::plants, plant)});
  }
  for (std::size_t gateway = 0; gateway < gateways; ++gateway) {
    const PortRange ports = machine(network, Block::gateways, gateway);
    config.gateways.push_back({ports, ports.address, http_port});
  }
  return config;
}

std::vector<HostConfig> more_loopback_hosts(const ArrayConfig& config, std::size_t count,
                                            HostRole role) {
  require_count("hosts", config.hosts.size() + count, replicas_per_unit, limits::hosts);
  const std::uint32_t first = parse_ip(config.hosts.front().ports.address).value_or(0);
  std::set<std::string> zones;
  for (const HostConfig& host : config.hosts) zones.insert(host.zone);
  std::vector<HostConfig> more;
  for (std::size_t host = config.hosts.size(); more.size() < count; ++host) {
    more.push_back({machine(static_cast<std::uint8_t>(first >> 16U), Block::hosts, host),
                    config.hosts[host % zones.size()].zone, role});
  }
  return more;
}

ArrayConfig with_loopback_spares(ArrayConfig config, std::size_t spares) {
  require_count("spares", spares, 0, limits::spares);
  std::ranges::copy(more_loopback_hosts(config, spares, HostRole::spare),
                    std::back_inserter(config.hosts));
  return config;
}

}  // namespace tidal
