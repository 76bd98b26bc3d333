#include "os/supervisor/loopback_lease.hpp"

#include "core/schedule/array_config.hpp"
#include "os/socket_address.hpp"

namespace tidal::os {
namespace {

// 127.0.0.0/16 is everyone's, and the next few are left for configs written by hand.
constexpr std::uint32_t first_network = 16;
constexpr std::uint32_t last_network = 254;

constexpr std::uint32_t on_network(std::uint32_t network, std::uint32_t ip) {
  return (ip & 0xff00ffffU) | network << 16U;
}

// Whoever has bound this address of a network has the lease on all of it.
constexpr Address deed{0x7f00fffeU, 19'999};

std::uint32_t lease_network(const Descriptor& socket) {
  for (std::uint32_t network = first_network; network <= last_network; ++network) {
    if (try_to_bind(socket, {on_network(network, deed.ip), deed.port})) return network;
  }
  fail_to("find a free loopback network", "stop some of the arrays on this machine");
}

void move_to(std::uint32_t network, PortRange& ports) {
  ports.address = format_ip(on_network(network, parse_ip(ports.address).value_or(0)));
}

}  // namespace

LoopbackLease::LoopbackLease(ArrayConfig config) : config_(std::move(config)) {
  const std::uint32_t network =
      lease_network(held_.emplace_back(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)));
  for (HostConfig& host : config_.hosts) move_to(network, host.ports);
  for (PlantConfig& plant : config_.plants) move_to(network, plant.ports);
  for (GatewayConfig& gateway : config_.gateways) {
    move_to(network, gateway.ports);
    gateway.http_address = format_ip(INADDR_LOOPBACK);
    for (std::uint16_t* port : {&gateway.http_port, &gateway.modbus.port}) {
      *port = bound_address(held_.emplace_back(reserve_tcp({INADDR_LOOPBACK, 0}))).port;
    }
  }
}

std::vector<std::string> gateway_urls(const ArrayConfig& config) {
  std::vector<std::string> urls;
  urls.reserve(config.gateways.size());
  for (const GatewayConfig& gateway : config.gateways) {
    urls.push_back(url_of(gateway));
  }
  return urls;
}

}  // namespace tidal::os
