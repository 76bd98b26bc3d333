#include "site/supervisor/core_plan.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <utility>

namespace tidal {
namespace {

constexpr std::size_t fewest_cores_to_divide = replicas_per_unit + 2;
constexpr std::size_t cores_per_housekeeping_core = 5;
constexpr std::size_t cores_per_plant_core = 8;

// Waking an idle core is expensive, so replicas share one until it is busy a seventh of the time.
constexpr std::size_t replicas_worth_a_core = 24;

struct CoreDivision {
  std::span<const os::Core> housekeeping;
  std::span<const os::Core> turbines;
  std::span<const os::Core> replicas;
};

CoreDivision divide(std::span<const os::Core> cores, bool any_turbines, std::size_t replicas) {
  if (cores.size() < fewest_cores_to_divide) return {cores, cores, cores};
  // The first cores do the housekeeping, because they tend to take the machine's interrupts.
  const std::size_t housekeeping = cores.size() / cores_per_housekeeping_core;
  const auto rest = cores.subspan(housekeeping);
  // A supervisor that runs part of an array may share its machine with others. If each packed its
  // threads tightly, all would choose the same cores.
  if (!any_turbines || replicas == 0) return {cores.first(housekeeping), rest, rest};

  const std::size_t turbines = std::max<std::size_t>(cores.size() / cores_per_plant_core, 1);
  const std::size_t needed =
      std::max<std::size_t>(replicas / replicas_worth_a_core, replicas_per_unit);
  const auto used = rest.last(std::min(turbines + needed, rest.size()));
  return {cores.first(cores.size() - used.size()), used.first(turbines), used.subspan(turbines)};
}

// For each replica index, a core number modulo 3.
using Thirds = std::array<int, replicas_per_unit>;

// Divides cores into thirds by their numbers modulo 3. Gives a unit's replicas different thirds,
// and each host about equally many of each. Every supervisor computes the same result, because it
// depends only on the schedule, and no later stage changes it.
std::vector<Thirds> assign_thirds(const Schedule& schedule) {
  std::map<std::pair<HostId, int>, int> assigned;
  std::vector<Thirds> all;
  for (const UnitPlan& unit : schedule.units) {
    const auto load = [&](const Thirds& thirds) {
      int sum = 0;
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        sum += assigned[{unit.replicas[index].first_host, thirds[index]}];
      }
      return sum;
    };
    const auto best = std::min<Thirds>({{0, 1, 2}, {1, 2, 0}, {2, 0, 1}},
                                       [&](auto a, auto b) { return load(a) < load(b); });
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      ++assigned[{unit.replicas[index].first_host, best[index]}];
    }
    all.push_back(best);
  }
  return all;
}

// Other supervisors on this machine may run a unit's other replicas, on overlapping sets of cores.
// Keeping each replica to its third separates them without any coordination.
std::map<NodeId, os::Core> place_by_thirds(const Schedule& schedule,
                                           std::span<const NodeId> replicas,
                                           std::span<const os::Core> cores) {
  const std::vector<Thirds> thirds = assign_thirds(schedule);
  std::map<NodeId, os::Core> core_of;
  std::map<os::Core, int> replicas_on;
  for (const NodeId node : replicas) {
    // Each host starts at a different core of the third, or all would put their leftovers on one.
    const HostId host = schedule.units[node.unit].replicas[node.index].host;
    const os::Core best = std::ranges::min(cores, {}, [&](os::Core core) {
      return std::tuple{core % replicas_per_unit != thirds[node.unit][node.index],
                        replicas_on[core],
                        (core / replicas_per_unit + host) % (cores.size() / replicas_per_unit + 1)};
    });
    core_of[node] = best;
    ++replicas_on[best];
  }
  return core_of;
}

// A fallback core is one that the rest of the unit never uses. The replicas of one core get
// different fallbacks, so that they overload none. Housekeeping cores are the last resort, because
// process starts and disks delay them.
void choose_fallbacks(CorePlan& plan, const CoreDivision& division, bool by_thirds) {
  std::vector<os::Core> choice{division.replicas.begin(), division.replicas.end()};
  if (choice.size() < 2 * std::size_t{replicas_per_unit}) {
    choice.insert(choice.end(), division.housekeeping.begin(), division.housekeeping.end());
  }
  std::set<std::pair<TurbineId, os::Core>> taken;
  for (const auto& [node, home] : plan.core_of) taken.emplace(node.unit, home);
  std::map<std::pair<os::Core, os::Core>, int> fallbacks_between;
  for (const auto& [node, home] : plan.core_of) {
    if (!node.is_replica()) continue;
    // Prefer the replica's own third. A small host may have no other core there, and any will do.
    const auto cost = [&, from = home](os::Core core) {
      const bool leaves_third = by_thirds && core % replicas_per_unit != from % replicas_per_unit;
      return std::pair{leaves_third, fallbacks_between[{from, core}]};
    };
    std::optional<os::Core> best;
    for (const os::Core core : choice) {
      if (taken.contains({node.unit, core})) continue;
      if (!best || cost(core) < cost(*best)) best = core;
    }
    if (!best) continue;
    plan.fallback_of[node] = *best;
    taken.emplace(node.unit, *best);
    ++fallbacks_between[{home, *best}];
  }
}

}  // namespace

CorePlan plan_cores(const Schedule& schedule, std::vector<NodeId> nodes,
                    const std::vector<os::Core>& cores) {
  const auto replicas = static_cast<std::size_t>(std::ranges::count_if(nodes, &NodeId::is_replica));
  const CoreDivision division = divide(cores, replicas < nodes.size(), replicas);
  const std::size_t replica_stride =
      std::max<std::size_t>(division.replicas.size() / replicas_per_unit, 1);
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    return std::tuple{schedule.units[node.unit].phase, node};
  });

  CorePlan plan{.housekeeping = {division.housekeeping.begin(), division.housekeeping.end()}};
  if (replicas == nodes.size()) {
    plan.core_of = place_by_thirds(schedule, nodes, division.replicas);
    choose_fallbacks(plan, division, true);
    return plan;
  }
  std::size_t turn = 0;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const NodeId node = nodes[i];
    if (i > 0 && nodes[i - 1].unit != node.unit) ++turn;
    const auto choice = node.is_turbine() ? division.turbines : division.replicas;
    plan.core_of[node] = choice[(turn + node.index * replica_stride) % choice.size()];
  }
  choose_fallbacks(plan, division, false);
  return plan;
}

}  // namespace tidal
