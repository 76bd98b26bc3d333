// The numbers that name things. A cycle, epoch, revision or incarnation of zero means "none yet".
#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace tidal {

// A number that only ever grows.
template <typename Tag>
struct Ordinal {
  std::uint64_t value = 0;

  friend constexpr auto operator<=>(Ordinal, Ordinal) = default;
  friend constexpr Ordinal operator+(Ordinal from, std::int64_t steps) {
    return {from.value + static_cast<std::uint64_t>(steps)};
  }
  friend constexpr Ordinal operator-(Ordinal from, std::int64_t steps) {
    return {from.value - static_cast<std::uint64_t>(steps)};
  }
  friend constexpr std::int64_t operator-(Ordinal later, Ordinal earlier) {
    return static_cast<std::int64_t>(later.value - earlier.value);
  }
};

using Cycle = Ordinal<struct CycleTag>;
using Epoch = Ordinal<struct EpochTag>;        // one reign of one leader
using Revision = Ordinal<struct RevisionTag>;  // counts a turbine's setpoint changes

enum class Hash : std::uint64_t {};
enum class Incarnation : std::uint64_t {};  // one life of one node, drawn at random
enum class RequestId : std::uint64_t {};
enum class StopId : std::uint32_t {};  // an operator's stop of one turbine; zero for none

using TurbineId = std::uint16_t;
using HostId = std::uint16_t;
inline constexpr HostId no_host = UINT16_MAX;

// A place in a unit: 0, 1 and 2 are its replicas, 3 is its turbine.
using ReplicaIndex = std::uint8_t;
inline constexpr ReplicaIndex replicas_per_unit = 3;
inline constexpr ReplicaIndex turbine_node_index = 3;
inline constexpr ReplicaIndex gateway_node_index = 4;
inline constexpr ReplicaIndex monitor_node_index = 5;  // of a spare host's SpareMonitor

using UnitHosts = std::array<HostId, replicas_per_unit>;  // by seat

// Anything that sends frames.
struct NodeId {
  std::uint16_t unit = 0;  // the turbine's number; for a gateway its own, for a monitor its host's
  ReplicaIndex index = 0;

  static constexpr NodeId replica(TurbineId id, ReplicaIndex place) { return {id, place}; }
  static constexpr NodeId turbine(TurbineId id) { return {id, turbine_node_index}; }
  static constexpr NodeId gateway(std::uint16_t index) { return {index, gateway_node_index}; }
  static constexpr NodeId monitor(HostId spare) { return {spare, monitor_node_index}; }

  [[nodiscard]] constexpr bool is_replica() const { return index < replicas_per_unit; }
  [[nodiscard]] constexpr bool is_turbine() const { return index == turbine_node_index; }
  [[nodiscard]] constexpr bool is_gateway() const { return index == gateway_node_index; }
  [[nodiscard]] constexpr bool is_monitor() const { return index == monitor_node_index; }

  friend constexpr auto operator<=>(NodeId, NodeId) = default;
};

// A node on one host. While a seat moves, it has an instance on each of two hosts. Turbines and
// gateways never move, and have no host.
struct Instance {
  NodeId node;
  HostId host = no_host;

  friend constexpr auto operator<=>(Instance, Instance) = default;
};

// Each epoch belongs to one replica, so two can never lead under the same one.
constexpr ReplicaIndex owner_of(Epoch epoch) {
  return static_cast<ReplicaIndex>(epoch.value % replicas_per_unit);
}

// An epoch is no lower than ten times the cycle in which it was claimed. Cycles never go back, so
// neither do epochs, even when everyone who knew the last one has restarted.
constexpr Epoch epoch_floor(Cycle cycle) { return {cycle.value * 10}; }
constexpr Cycle claimed_in(Epoch epoch) { return {epoch.value / 10}; }

// No epoch this high is claimed until the turbine has gone past `cycle`. One that turns up earlier
// comes from a fault, and to believe it would shut out every leader until time had caught up.
constexpr Epoch epoch_ceiling(Cycle cycle) { return epoch_floor(cycle + 2); }

}  // namespace tidal
