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

using NetworkAddresses = Bounded<Address, most_networks>;  // of one port, by network

struct Location {
  HostId host = 0;
  Address address;
};

struct ReplicaPlan {
  HostId host = 0;
  Address address;                                       // of its controller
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
  std::uint16_t group_number =
      0;  // counting from 0 in the order of the turbines, with retired ones
};

// An I/O station: consecutive turbines of one plant. They share a phase and an address.
struct StationPlan {
  std::uint16_t plant = 0;
  TurbineId first = 0;
  TurbineId turbines = 0;  // including retired ones
};

struct Schedule {
  ArrayConfig config;
  std::vector<UnitPlan> units;
  std::vector<Address> gateways;
  // The address of each spare's monitor. A port for each group follows it, by `group_number`.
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
  [[nodiscard]] NetworkIndex networks_of(NodeId node) const {
    return second_ip_of(address_of(node)) != 0 ? 2 : 1;
  }
  [[nodiscard]] std::uint32_t second_ip_of(Address address) const {
    return on_network(address, 1).value_or(Address{}).ip;
  }

  // Where the node's frames are sent. Only the nodes of one I/O station share an address.
  [[nodiscard]] Address address_of(Instance instance) const;
  [[nodiscard]] Address address_of(NodeId node) const { return address_of(planned(node)); }
};

}  // namespace tidal
