// A group is a run of consecutive units that share their three hosts and their phase. It has four
// nodes: a controller on each of those hosts, and its station. A node has the NodeId that it would
// have for the group's first unit, so a group of one is named as its unit is.
#pragma once

#include <cstdint>

#include "core/base/bounded.hpp"
#include "core/base/ids.hpp"
#include "core/base/limits.hpp"

namespace tidal {

struct Group {
  TurbineId first = 0;        // it names the group, even after that unit is retired
  TurbineId size = 1;         // including retired units
  std::uint64_t retired = 0;  // bit n is for unit `first` + n
  static_assert(limits::units_per_group <= 64);

  [[nodiscard]] constexpr bool serves(TurbineId unit) const {
    return unit >= first && unit - first < size && (retired >> (unit - first) & 1U) == 0;
  }

  // The units in service, in order.
  [[nodiscard]] Bounded<TurbineId, limits::units_per_group> units() const {
    Bounded<TurbineId, limits::units_per_group> all;
    for (TurbineId unit = first; unit < first + size; ++unit) {
      if (serves(unit)) all.push_back(unit);
    }
    return all;
  }

  // The node that runs this replica or turbine. Gateways and monitors are nodes themselves.
  [[nodiscard]] constexpr NodeId node_of(NodeId part) const {
    return part.is_in_unit() ? NodeId{first, part.index} : part;
  }
  [[nodiscard]] constexpr Instance node_of(Instance part) const {
    return {node_of(part.node), part.host};
  }

  friend constexpr bool operator==(const Group&, const Group&) = default;
};

// The most that one direction of a link may carry in a cycle, on each network. Zero is no limit.
struct LinkBudget {
  std::uint32_t bytes = 0;
  std::uint16_t datagrams = 0;

  friend constexpr bool operator==(LinkBudget, LinkBudget) = default;
};

}  // namespace tidal
