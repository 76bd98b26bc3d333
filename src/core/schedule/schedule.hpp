// The static schedule: who runs where, at which phase, and who reads whose clock.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/base/bounded.hpp"
#include "core/base/ids.hpp"
#include "core/base/limits.hpp"
#include "core/schedule/ratings.hpp"
#include "core/schedule/timing.hpp"

namespace tidal {

// A machine's address, and the first of the consecutive UDP ports that Tidal uses there.
struct PortRange {
  std::string address;
  std::uint16_t first_port = 0;
};

enum class HostRole : std::uint8_t {
  active,
  spare,    // runs nothing until it takes the places of a dead host
  retired,  // stays in the list, so that no other host's number changes
  last = retired,
};

constexpr std::string_view name_of(HostRole role) {
  return std::array{"active", "spare", "retired"}.at(static_cast<std::size_t>(role));
}

struct HostConfig {
  PortRange ports;   // one for each replica that it runs
  std::string zone;  // empty if zones are not used
  HostRole role = HostRole::active;
};

struct PlantConfig {
  PortRange ports;  // one for each turbine; the plants share the turbines in equal runs
};

struct ModbusConfig {
  std::string address = "127.0.0.1";
  std::uint16_t port = 0;  // zero if Modbus is not served
  std::string writes_as;   // the name in the audit trail; empty if writes are refused
};

struct GatewayConfig {
  PortRange ports;  // just one
  std::string http_address;
  std::uint16_t http_port = 0;
  std::string http_name;  // the name in its URL; empty if people use the address
  ModbusConfig modbus;
};

// What was in service before a later stage changed it. See stage.hpp.
struct EarlierStage {
  TurbineId turbines = 0;
  std::vector<TurbineId> retired_turbines;
  std::vector<HostRole> roles;  // of the hosts that there were
  std::size_t plants = 0;
  int worst_pair = 0;

  friend bool operator==(const EarlierStage&, const EarlierStage&) = default;
};

// What a site engineer writes down, as of its last stage.
struct ArrayConfig {
  TurbineId turbines = 0;  // with the retired ones, whose numbers are not used again
  Timing timing;
  std::vector<HostConfig> hosts;
  std::vector<PlantConfig> plants;
  std::vector<GatewayConfig> gateways;
  Ratings ratings;
  Duration spare_after = 20s;  // how long a host must be dead before a spare takes its places

  std::vector<TurbineId> retired_turbines;  // sorted
  int worst_pair = 0;                       // as the last stage asked
  std::vector<EarlierStage> earlier_stages;
  bool stage_in_progress = false;  // seats may still be on the hosts of the stage before

  [[nodiscard]] bool in_service(TurbineId turbine) const;
  [[nodiscard]] std::vector<TurbineId> turbines_in_service() const;
  [[nodiscard]] std::vector<HostId> hosts_that_are(HostRole role) const;
};

// An IPv4 address and UDP port, in host byte order.
struct Address {
  std::uint32_t ip = 0;
  std::uint16_t port = 0;

  friend constexpr auto operator<=>(Address, Address) = default;
};

struct Location {
  HostId host = 0;
  Address address;
};

struct ReplicaPlan {
  HostId host = 0;
  Address address;
  Bounded<NodeId, limits::distant_peers> distant_peers;  // mutual: each of them lists this one
  std::optional<Location> previous;  // where the last plan had it, until the seat has moved
  HostId first_host = 0;             // which no later stage changes
};

struct UnitPlan {
  std::array<ReplicaPlan, replicas_per_unit> replicas;  // seat 0 leads when all is well
  std::uint16_t plant = 0;
  Address turbine_address;
  Duration phase{};      // how much later than those of phase zero its cycles begin
  bool retired = false;  // then none of its nodes runs, and the rest is only where they last did
};

struct Schedule {
  ArrayConfig config;
  std::vector<UnitPlan> units;
  std::vector<Address> gateways;
  // Where each one's monitor listens. A replica of turbine t there has the port t + 1 further on.
  std::vector<Location> spares;
  Hash fingerprint{};  // of the whole plan
  // Of the part that cannot change while the array runs. It is in every frame.
  Hash timing_fingerprint{};

  [[nodiscard]] Timetable timetable(TurbineId turbine) const {
    return {config.timing, units[turbine].phase};
  }

  [[nodiscard]] std::vector<NodeId> replicas_on(HostId host) const {
    std::vector<NodeId> replicas;
    for (const TurbineId turbine : config.turbines_in_service()) {
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        if (units[turbine].replicas[index].host == host) replicas.push_back({turbine, index});
      }
    }
    return replicas;
  }

  [[nodiscard]] Instance planned(NodeId node) const {
    if (node.is_replica()) return {node, units[node.unit].replicas[node.index].host};
    return {node, node.is_monitor() ? node.unit : no_host};
  }

  // Who holds a seat that has never moved.
  [[nodiscard]] Instance initial_instance(NodeId node) const {
    if (!node.is_replica()) return planned(node);
    const ReplicaPlan& replica = units[node.unit].replicas[node.index];
    return {node, replica.previous ? replica.previous->host : replica.host};
  }

  [[nodiscard]] bool is_spare(HostId host) const {
    return host < config.hosts.size() && config.hosts[host].role == HostRole::spare;
  }

  // Every instance that this node may have. The planned one is first.
  [[nodiscard]] Bounded<Instance, limits::hosts_per_replica> instances_of(NodeId node) const;

  [[nodiscard]] Address address_of(Instance instance) const;
  [[nodiscard]] Address address_of(NodeId node) const { return address_of(planned(node)); }
};

}  // namespace tidal
