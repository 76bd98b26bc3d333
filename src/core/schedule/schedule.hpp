// The static schedule of an array: which hosts run each unit, at which addresses and in which
// phase, and whose clocks each replica reads. Together with the slots of tdma.hpp, it plays the
// part of TTP's message descriptor list. plan.hpp computes it.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/base/bounded.hpp"
#include "core/base/group.hpp"
#include "core/schedule/array_config.hpp"

namespace tidal {

// A lane is a UDP port of a host, the controllers behind it, and the thread that serves them. Their
// groups have at most this many units together, retired ones included.
inline constexpr std::size_t replicas_per_lane = 50;
// A lane wakes this many together. They take about a slot, and their frames fill a few datagrams.
inline constexpr std::size_t replicas_per_batch = 25;
constexpr std::uint32_t lanes_for(std::size_t replicas) {
  return static_cast<std::uint32_t>((replicas + replicas_per_lane - 1) / replicas_per_lane);
}

using NetworkAddresses = Bounded<Address, most_networks>;  // of one port, by network

struct Location {
  HostId host = 0;
  Address address;
};

struct ReplicaPlan {
  HostId host = 0;
  Address address;                                       // of its lane
  Bounded<NodeId, limits::distant_peers> distant_peers;  // mutual: each of them lists this one
  std::optional<Location> previous;  // where it ran before the stage that is in progress
  HostId first_host = 0;             // where it was first planned; no later stage changes this
};

struct UnitPlan {
  std::array<ReplicaPlan, replicas_per_unit> replicas;  // replica 0 is the preferred leader
  std::uint16_t plant = 0;
  Address turbine_address;
  Duration phase{};      // see Timetable
  bool retired = false;  // if so, none of its nodes runs, and the rest says where they last ran
  // All the units of a group have the same plan, apart from `retired`.
  Group group{};
  std::uint16_t spare_lane = 0;  // which of a spare's lanes runs the group's controllers
};

// An I/O station: consecutive turbines of one plant. They share a phase, so that their frames can
// share datagrams.
struct StationPlan {
  std::uint16_t plant = 0;
  TurbineId first = 0;
  TurbineId turbines = 0;  // including retired ones
};

struct Schedule {
  ArrayConfig config;
  std::vector<UnitPlan> units;
  std::vector<Address> gateways;
  // The address of each spare's monitor. The spare's lanes follow it, in the order of the turbines.
  std::vector<Location> spares;
  Hash fingerprint{};  // of the entire plan
  // Of the timing and the sizes of stations and groups, which cannot change while the array runs.
  // Every frame carries it. Neither fingerprint covers the turbines' types.
  Hash timing_fingerprint{};
  std::vector<StationPlan> stations{};                  // in the order of their turbines
  std::map<std::uint32_t, std::uint32_t> second_ips{};  // by the machine's IP on network 0

  [[nodiscard]] Timetable timetable(TurbineId turbine) const {
    return {config.timing, units[turbine].phase};
  }

  [[nodiscard]] bool is_spare(HostId host) const {
    return host < config.hosts.size() && config.hosts[host].role == HostRole::spare;
  }

  [[nodiscard]] std::vector<NodeId> replicas_on(HostId host) const;

  // Those that have a unit in service, in order.
  [[nodiscard]] std::vector<Group> groups() const;
  // The nodes that this plan puts on the host.
  [[nodiscard]] std::vector<NodeId> controllers_on(HostId host) const;
  // The node that runs this replica or turbine. A node's own id is returned as it is.
  [[nodiscard]] NodeId node_of(NodeId part) const {
    return part.is_in_unit() ? units[part.unit].group.node_of(part) : part;
  }
  [[nodiscard]] Instance node_of(Instance part) const { return {node_of(part.node), part.host}; }

  // The node on the host that this plan gives it.
  [[nodiscard]] Instance planned(NodeId node) const {
    if (node.is_replica()) return {node, units[node.unit].replicas[node.index].host};
    return {node, node.is_monitor() ? node.unit : no_host};
  }

  // The instance that is assigned until its unit has decided on a move.
  [[nodiscard]] Instance initial_instance(NodeId node) const;

  // Every instance that the node may have, with the planned one first.
  [[nodiscard]] Bounded<Instance, limits::hosts_per_replica> instances_of(NodeId node) const;

  // An index into `stations`.
  [[nodiscard]] std::uint16_t station_of(TurbineId turbine) const;

  // Every address in the schedule is on network 0. This gives the same port of the same machine on
  // either network, or nothing if the machine is not on that network.
  [[nodiscard]] std::optional<Address> on_network(Address address, NetworkIndex network) const;

  [[nodiscard]] NetworkAddresses on_each_network(Address address) const;
  [[nodiscard]] std::uint32_t second_ip_of(Address address) const {
    return on_network(address, 1).value_or(Address{}).ip;
  }

  // Where the node's frames are sent. It shares that address with the rest of its lane or station.
  [[nodiscard]] Address address_of(Instance instance) const;
  [[nodiscard]] Address address_of(NodeId node) const { return address_of(planned(node)); }
};

}  // namespace tidal
