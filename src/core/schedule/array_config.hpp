// What a site engineer specifies about an array: its turbines, machines and timing. The planner
// (plan.hpp) turns this into a Schedule, and config/config.hpp reads it from the site's file.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/ids.hpp"
#include "core/base/limits.hpp"
#include "core/schedule/tdma.hpp"
#include "core/schedule/turbine_type.hpp"

namespace tidal {

// A site has one network, or two that fail independently, like the two channels of TTP/C.
using NetworkIndex = std::uint8_t;
inline constexpr NetworkIndex most_networks = 2;

// A machine's addresses, and the first of the consecutive UDP ports that Tidal uses at each.
struct PortRange {
  std::string address;  // on network 0; it also names the machine
  std::uint16_t first_port = 0;

  // On network 1; empty if the machine is not on it. Gain: the loss of either network costs no
  // cycle, where 0.6 s without the only one latches every turbine. Off, because it takes a second
  // port and a second set of switches. Give it wherever they exist. See journal/two-networks.md.
  std::string second_address{};
};

enum class HostRole : std::uint8_t {
  active,
  spare,    // runs nothing until it replaces a dead host
  retired,  // stays in the list, so that no other host's number changes
  last = retired,
};

constexpr std::string_view name_of(HostRole role) {
  return std::array{"active", "spare", "retired"}.at(static_cast<std::size_t>(role));
}

struct HostConfig {
  PortRange ports;   // one for each controller
  std::string zone;  // empty if zones are not used

  // No host is a spare unless the site says so. Gain: a dead host's units get their third replica
  // back with no engineer, 5.3 s after a power cut with `spare_after` at 5 s. Off, because it takes
  // a machine that otherwise stands idle. Add one if a dead host may wait long for its repair.
  // See journal/reconfiguration.md.
  HostRole role = HostRole::active;
};

struct PlantConfig {
  PortRange ports;  // one for each group; plants divide the turbines equally
};

struct ModbusConfig {
  std::string address = "127.0.0.1";

  // Zero if Modbus is not served. Gain: SCADA that speaks nothing else can read the array, in
  // 0.3 ms (median) at 400 turbines. Off, because Modbus has no passwords, and hostile clients
  // raised a gateway's load from 0.20 cores to 0.53. Set it if such a system must connect, and only
  // it can reach the address. See journal/modbus.md.
  std::uint16_t port = 0;

  // The name in the audit trail; empty if writes are refused. Gain: that system can also give
  // orders, which was not measured. Off, because anyone who reaches the port could then start a
  // turbine. Set it only if orders must come that way, on a closed network. See journal/modbus.md.
  std::string writes_as;
};

struct GatewayConfig {
  PortRange ports;  // one port
  std::string http_address;
  std::uint16_t http_port = 0;
  std::string http_name;  // the name in its URL; empty if people use the address
  ModbusConfig modbus;
  std::vector<std::string> trusted_proxies;  // addresses whose X-Forwarded-For is believed
};

// What was in service before a later stage changed it. See stage.hpp.
struct EarlierStage {
  TurbineId turbines = 0;
  std::vector<TurbineId> retired_turbines;
  std::vector<HostRole> roles;  // of the hosts that existed then
  std::size_t plants = 0;
  int worst_pair = 0;

  friend bool operator==(const EarlierStage&, const EarlierStage&) = default;
};

// The array as of its last stage.
struct ArrayConfig {
  TurbineId turbines = 0;  // including retired ones, whose numbers are not reused
  Timing timing;
  std::vector<HostConfig> hosts;
  std::vector<PlantConfig> plants;
  std::vector<GatewayConfig> gateways;
  TurbineTypes types{};
  Duration spare_after = 20s;  // how long a host must be dead before a spare replaces it

  // How many turbines share one I/O station, and so its datagrams. Gain: on three hosts, stations
  // of 50 cut the datagrams of a turbine-cycle from 7.1 to 1.8, and the plant's CPU by two thirds.
  // Off, because a real turbine is often a device of its own. Raise it if several are wired to one
  // device. See journal/placement-and-packing.md.
  TurbineId turbines_per_station = 1;

  std::vector<TurbineId> retired_turbines;  // sorted
  int worst_pair = 0;                       // as in the last Stage
  std::vector<EarlierStage> earlier_stages;
  bool stage_in_progress = false;  // replicas may still be on their previous hosts

  // The size of a group (core/base/group.hpp). A larger station has several groups. Gain: its
  // units share their processes, clocks and datagrams. Off, because a site cannot change it once it
  // has stores, and a group needs a station at least as large. Raise it for a new site whose
  // stations serve several turbines. See journal/placing-groups.md.
  TurbineId turbines_per_controller = 1;
  // Each machine's rate in each direction on each network, if the site has stated it.
  std::optional<double> link_mbit_s{};

  [[nodiscard]] bool in_service(TurbineId turbine) const;
  [[nodiscard]] std::vector<TurbineId> turbines_in_service() const;
  [[nodiscard]] std::vector<HostId> hosts_that_are(HostRole role) const;
  [[nodiscard]] std::vector<PortRange> all_ports() const;  // of hosts, plants and gateways
  [[nodiscard]] NetworkIndex networks() const;  // two, if any machine has a second address
};

// Throws InputError unless `count` is from `min` to `max`. `things` names what is counted.
void require_count(std::string_view things, std::size_t count, std::size_t min, std::size_t max);

// ---- Addresses ----

// An IPv4 address and UDP port, in host byte order.
struct Address {
  std::uint32_t ip = 0;
  std::uint16_t port = 0;

  friend constexpr auto operator<=>(Address, Address) = default;
};

std::optional<std::uint32_t> parse_ip(std::string_view dotted);
std::string format_ip(std::uint32_t ip);  // "10.0.0.7"
std::string to_string(Address address);   // "10.0.0.7:20003"

// A gateway serves only TLS, unless it listens on a loopback address.
bool needs_tls(const GatewayConfig& gateway);

std::string http_host_of(const GatewayConfig& gateway);  // the name or address in its URL
std::string url_of(const GatewayConfig& gateway);        // "https://10.0.8.1:8443"

// ---- An array on one machine, where each host, plant and gateway has its own loopback address
// ----

// All addresses lie in 127.`subnet`.0.0/16, so arrays in different subnets can run side by side.
// Host h is in zone h % `zones`, if there are zones. Throws InputError for an impossible size.
ArrayConfig loopback_config(std::size_t turbines, std::size_t hosts, std::size_t zones = 0,
                            std::size_t gateways = 2, std::uint8_t subnet = 1);

// Gives every machine of such a config a second address, in the same subnet.
ArrayConfig with_second_loopback_network(ArrayConfig config);

// The next `count` hosts for such a config, on its networks and in its zones.
std::vector<HostConfig> more_loopback_hosts(const ArrayConfig& config, std::size_t count,
                                            HostRole role = HostRole::active);

// Adds that many spares, numbered after the other hosts.
ArrayConfig with_loopback_spares(ArrayConfig config, std::size_t spares);

}  // namespace tidal
