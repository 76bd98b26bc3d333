// Identifiers and counters, each with its own type so that they cannot be mixed up. A cycle, epoch,
// revision or incarnation of zero means "none yet".
#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace tidal {

// A number that never decreases.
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

using Cycle = Ordinal<struct CycleTag>;        // one TDMA round; see core/schedule/tdma.hpp
using Epoch = Ordinal<struct EpochTag>;        // one leader's term
using Place = Ordinal<struct PlaceTag>;        // counts the entries of one run of a unit's log
using Revision = Ordinal<struct RevisionTag>;  // counts a turbine's setpoint changes
using ExportOrder = Ordinal<struct ExportOrderTag>;  // ranks the orders of an export limit
using Mark = Ordinal<struct MarkTag>;                // see core/unit/seal.hpp
using TestNumber = Ordinal<struct TestNumberTag>;    // orders the proof tests of one turbine

enum class Hash : std::uint64_t {};
enum class Incarnation : std::uint64_t {};  // one run of one node, drawn at random
// Names one generation of a unit, from one cold start to the next. Old disks can take cycles and
// revisions back, so that their numbers repeat. This is drawn at random, and does not.
enum class GenerationId : std::uint32_t {};
enum class RequestId : std::uint64_t {};
enum class LockId : std::uint64_t {};  // stands for the holder of a maintenance lock; zero for none
enum class StopId : std::uint32_t {};  // an operator's stop of one turbine; zero for none

using TurbineId = std::uint16_t;
using GatewayIndex = std::uint8_t;
using HostId = std::uint16_t;
inline constexpr HostId no_host = UINT16_MAX;

// A node's number within its unit: 0, 1 and 2 are the replicas, and 3 is the turbine. The higher
// values mark nodes that belong to no unit.
using ReplicaIndex = std::uint8_t;
inline constexpr ReplicaIndex replicas_per_unit = 3;
inline constexpr ReplicaIndex turbine_node_index = 3;
inline constexpr ReplicaIndex gateway_node_index = 4;
inline constexpr ReplicaIndex monitor_node_index = 5;  // of a spare host's SpareMonitor

// Whom a turbine sends its samples to: the three replicas by their indices, and then a learner.
using Seat = std::uint8_t;
inline constexpr Seat learner_seat = replicas_per_unit;
inline constexpr Seat seats = learner_seat + 1;

using UnitHosts = std::array<HostId, replicas_per_unit>;  // by replica index

// Anything that sends frames.
struct NodeId {
  std::uint16_t unit = 0;  // the turbine's number, the gateway's, or a monitor's host
  ReplicaIndex index = 0;

  static constexpr NodeId replica(TurbineId id, ReplicaIndex index) { return {id, index}; }
  static constexpr NodeId turbine(TurbineId id) { return {id, turbine_node_index}; }
  static constexpr NodeId gateway(std::uint16_t number) { return {number, gateway_node_index}; }
  static constexpr NodeId monitor(HostId spare) { return {spare, monitor_node_index}; }

  [[nodiscard]] constexpr bool is_replica() const { return index < replicas_per_unit; }
  [[nodiscard]] constexpr bool is_turbine() const { return index == turbine_node_index; }
  [[nodiscard]] constexpr bool is_in_unit() const { return index <= turbine_node_index; }
  [[nodiscard]] constexpr bool is_gateway() const { return index == gateway_node_index; }
  [[nodiscard]] constexpr bool is_monitor() const { return index == monitor_node_index; }

  friend constexpr auto operator<=>(NodeId, NodeId) = default;
};

// A node on a particular host. While a replica moves, it has an instance on each of two hosts.
// Turbines and gateways never move, and have no host.
struct Instance {
  NodeId node;
  HostId host = no_host;

  friend constexpr auto operator<=>(Instance, Instance) = default;
};

// Each epoch belongs to one replica, so two replicas can never lead in the same epoch.
constexpr ReplicaIndex owner_of(Epoch epoch) {
  return static_cast<ReplicaIndex>(epoch.value % replicas_per_unit);
}

// An epoch is at least ten times the cycle in which it began. Cycles never go back, so neither do
// epochs, even if all that knew the last have restarted.
constexpr Epoch epoch_floor(Cycle cycle) { return {cycle.value * 10}; }
constexpr Cycle prepared_in(Epoch epoch) { return {epoch.value / 10}; }

// No epoch this high begins until the turbine has gone past `cycle`. One that appears earlier
// comes from a fault, and accepting it would fence out every leader until time had caught up.
constexpr Epoch epoch_ceiling(Cycle cycle) { return epoch_floor(cycle + 2); }

}  // namespace tidal
