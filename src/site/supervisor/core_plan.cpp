#include "site/supervisor/core_plan.hpp"

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "core/link/lane_schedule.hpp"

namespace tidal {
namespace {

constexpr std::size_t fewest_cores_to_divide = replicas_per_unit + 2;
constexpr std::size_t cores_per_housekeeping_core = 5;
constexpr std::size_t cores_per_plant_core = 8;

// Waking an idle core is expensive, so replicas share one until it is busy a seventh of the time.
constexpr std::size_t replicas_worth_a_core = 24;

// About how much CPU each takes in a cycle; see journal/scale.md. A station's is for its datagrams.
constexpr Duration replica_work = 45us;
constexpr Duration turbine_work = 20us;
constexpr Duration station_work = 35us;
constexpr Duration grouped_turbine_work = 14us;
// For each replica or turbine whose records are written, and each turbine that a gateway watches.
constexpr Duration recording_work = 1us;
constexpr Duration watching_work = 4us;

// How many cores a machine's turbines, its replicas and its housekeeping would keep busy.
struct CoreDemand {
  double turbines = 0;
  double replicas = 0;
  double housekeeping = 0;
};

struct CoreDivision {
  std::span<const os::Core> housekeeping;
  std::span<const os::Core> turbines;
  std::span<const os::Core> replicas;
};

CoreDivision divide(std::span<const os::Core> cores, CoreDemand demand, std::size_t replicas,
                    std::size_t lanes) {
  if (cores.size() < fewest_cores_to_divide) return {cores, cores, cores};
  // The first cores do the housekeeping, because they tend to take the machine's interrupts.
  // Large groups make the rest so cheap that it can need more than its usual share.
  const double all = demand.turbines + demand.replicas + demand.housekeeping;
  const double fair_share =
      all > 0 ? static_cast<double>(cores.size()) * demand.housekeeping / all : 0;
  const std::size_t housekeeping = std::clamp(
      static_cast<std::size_t>(std::ceil(std::min(fair_share, 1.5 * demand.housekeeping))),
      cores.size() / cores_per_housekeeping_core, cores.size() / 3);
  const auto rest = cores.subspan(housekeeping);
  // A supervisor that runs part of an array may share its machine with others. If each packed its
  // threads tightly, all would choose the same cores.
  if (demand.turbines == 0 || replicas == 0) return {cores.first(housekeeping), rest, rest};

  // A late turbine costs a cycle, where a late replica is masked. So turbines get up to their share
  // of all, until their cores are only a third busy.
  const double share =
      static_cast<double>(rest.size()) * demand.turbines / (demand.turbines + demand.replicas);
  const auto wanted = static_cast<std::size_t>(std::min(std::round(share), 3 * demand.turbines));
  const std::size_t turbines =
      std::max({cores.size() / cores_per_plant_core, wanted, std::size_t{1}});
  const std::size_t needed =
      std::max<std::size_t>(std::min(replicas / replicas_worth_a_core, lanes), replicas_per_unit);
  const auto used = rest.last(std::min(turbines + needed, rest.size()));
  return {cores.first(cores.size() - used.size()), used.first(turbines), used.subspan(turbines)};
}

struct PlannedLane {
  Address address;
  std::vector<TurbineId> units;
  std::set<Duration> phases;
  bool is_on_spare = false;
};

// The lanes on one core.
struct CoreLoad {
  std::size_t lanes = 0;
  std::set<TurbineId> units;
  std::multiset<Duration> phases;

  // A batch may run on into the next slot, so neighbouring phases clash too, by half.
  [[nodiscard]] std::size_t clashes_with(const PlannedLane& lane, const Timing& timing) const {
    std::size_t clashes = 0;
    for (const Duration own : lane.phases) {
      for (const Duration apart : {0ns, 0ns, timing.slot, timing.cycle - timing.slot})
        clashes += phases.count((own + apart) % timing.cycle);
    }
    return clashes;
  }
  [[nodiscard]] auto units_shared_with(const PlannedLane& lane) const {
    return std::ranges::count_if(lane.units, [&](TurbineId unit) { return units.contains(unit); });
  }
};

// Those on spares come last, because they usually stand empty.
std::vector<PlannedLane> lanes_of(const Schedule& schedule, const std::vector<Instance>& nodes) {
  std::map<std::pair<bool, Address>, std::vector<TurbineId>> units;
  for (const Instance each : nodes) {
    if (!each.node.is_replica()) continue;
    units[{schedule.is_spare(each.host), schedule.address_of(each)}].push_back(each.node.unit);
  }
  std::vector<PlannedLane> lanes;
  lanes.reserve(units.size());
  for (const auto& [key, own] : units) {
    lanes.push_back({key.second, own, {}, key.first});
    for (const TurbineId unit : own) lanes.back().phases.insert(schedule.units[unit].phase);
  }
  return lanes;
}

// Other supervisors may run other hosts on the same cores. Each begins where those before it would
// have ended, which spreads them without any coordination.
std::size_t lanes_before(Address first, const Schedule& schedule) {
  std::set<Address> before;
  for (const UnitPlan& unit : schedule.units) {
    for (const ReplicaPlan& replica : unit.replicas) {
      if (replica.address < first) before.insert(replica.address);
    }
  }
  return before.size();
}

std::vector<os::Core> rotated(std::span<const os::Core> cores, std::size_t by) {
  std::vector<os::Core> turned;
  turned.reserve(cores.size());
  for (std::size_t i = 0; i < cores.size(); ++i) turned.push_back(cores[(i + by) % cores.size()]);
  return turned;
}

// The lanes of one core get different fallbacks, so that they overload none. Housekeeping cores are
// the last resort, because process starts and disks delay them.
//
// No supervisor knows of another's lanes. So each begins its choice at a distance from its first
// home core that grows with every lap of lanes round the cores, or all would fall back to one core.
void choose_fallbacks(CorePlan& plan, const std::vector<PlannedLane>& lanes,
                      const CoreDivision& division, std::size_t earlier_lanes,
                      std::map<os::Core, CoreLoad> loads) {
  const std::size_t laps = earlier_lanes / division.replicas.size();
  const std::size_t distance = 1 + laps % std::max<std::size_t>(division.replicas.size() - 1, 1);
  std::vector<os::Core> choice = rotated(division.replicas, earlier_lanes + distance);
  if (choice.size() < 2 * std::size_t{replicas_per_unit}) {
    choice.insert(choice.end(), division.housekeeping.begin(), division.housekeeping.end());
  }
  std::map<std::pair<os::Core, os::Core>, int> fallbacks_between;
  for (const PlannedLane& lane : lanes) {
    const os::Core home = plan.core_of.at(lane.address);
    const os::Core best = std::ranges::min(choice, {}, [&](os::Core core) {
      return std::tuple{core == home, loads[core].units_shared_with(lane),
                        fallbacks_between[{home, core}], loads[core].lanes};
    });
    if (best == home) continue;
    plan.fallback_of[lane.address] = best;
    ++fallbacks_between[{home, best}];
    ++loads[best].lanes;
  }
}

void place_lanes(CorePlan& plan, const Schedule& schedule, const std::vector<PlannedLane>& lanes,
                 const CoreDivision& division) {
  const std::size_t earlier_lanes = lanes_before(lanes.front().address, schedule);
  const std::vector<os::Core> cores = rotated(division.replicas, earlier_lanes);
  plan.relief = rotated(plan.relief, earlier_lanes);
  std::map<os::Core, CoreLoad> loads;
  for (const PlannedLane& lane : lanes) {
    const os::Core best = std::ranges::min(cores, {}, [&](os::Core core) {
      return std::tuple{loads[core].lanes, loads[core].units_shared_with(lane),
                        loads[core].clashes_with(lane, schedule.config.timing)};
    });
    plan.core_of[lane.address] = best;
    ++loads[best].lanes;
    loads[best].phases.insert(lane.phases.begin(), lane.phases.end());
    loads[best].units.insert(lane.units.begin(), lane.units.end());
  }
  choose_fallbacks(plan, lanes, division, earlier_lanes, loads);
}

// Another supervisor may run lanes or stations on a gateway's machine, but then at its address.
bool is_only_for_gateways(const Schedule& schedule, const std::vector<Instance>& nodes) {
  std::set<std::uint32_t> real_time_ips;
  for (const UnitPlan& unit : schedule.units) {
    real_time_ips.insert(unit.turbine_address.ip);
    for (const ReplicaPlan& replica : unit.replicas) real_time_ips.insert(replica.address.ip);
  }
  return !nodes.empty() && std::ranges::all_of(nodes, [&](Instance each) {
    return each.node.is_gateway() && !real_time_ips.contains(schedule.address_of(each).ip);
  });
}

}  // namespace

CorePlan plan_cores(const Schedule& schedule, const std::vector<Instance>& nodes,
                    const std::vector<os::Core>& cores) {
  if (is_only_for_gateways(schedule, nodes)) return {.housekeeping = cores};
  std::set<NodeId> controllers;
  Duration of_turbines{};
  Duration of_housekeeping{};
  std::set<std::pair<Duration, Address>> stations;
  for (const Instance each : nodes) {
    if (each.node.is_replica()) controllers.insert(each.node);
    if (each.node.is_gateway()) of_housekeeping += std::ssize(schedule.units) * watching_work;
    if (!each.node.is_in_unit() || schedule.is_spare(each.host)) continue;
    const auto units = std::ssize(schedule.units[each.node.unit].group.units());
    of_housekeeping += units * recording_work;
    if (!each.node.is_turbine()) continue;
    of_turbines += turbine_work + (units - 1) * grouped_turbine_work;
    stations.emplace(schedule.units[each.node.unit].phase, schedule.address_of(each));
  }
  const std::vector<PlannedLane> lanes = lanes_of(schedule, nodes);
  std::size_t replicas = 0;  // or as many single ones as would take the same time
  for (const NodeId each : controllers)
    replicas += wake_weight(schedule.units[each.unit].group.size);
  const double cycle_s = in_s(schedule.config.timing.cycle);
  const CoreDemand demand{in_s(of_turbines + std::ssize(stations) * station_work) / cycle_s,
                          in_s(static_cast<std::int64_t>(replicas) * replica_work) / cycle_s,
                          in_s(of_housekeeping) / cycle_s};
  const CoreDivision division = divide(cores, demand, replicas, lanes.size());

  CorePlan plan{.housekeeping = {division.housekeeping.begin(), division.housekeeping.end()}};
  if (cores.size() >= fewest_cores_to_divide) {
    const auto relief = division.housekeeping.last(division.housekeeping.size() / 2);
    plan.relief.assign(relief.begin(), relief.end());
  }
  for (std::size_t turn = 0; const auto& [phase, address] : stations) {
    plan.core_of[address] = division.turbines[turn++ % division.turbines.size()];
  }
  if (!lanes.empty()) place_lanes(plan, schedule, lanes, division);
  return plan;
}

}  // namespace tidal
