#include "site/supervisor/core_plan.hpp"

#include <algorithm>
#include <cmath>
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
constexpr std::size_t replicas_on_a_home_core = 50;  // at most, if the host has enough cores

// As how many single replicas a controller counts. Most of the time of one that has a single unit
// goes to the switch between processes and to cold caches.
constexpr std::size_t wake_weight(std::size_t units) { return 1 + (units - 1) / 4; }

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
                    std::size_t homes) {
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
      std::max<std::size_t>(std::min(replicas / replicas_worth_a_core, homes), replicas_per_unit);
  const auto used = rest.last(std::min(turbines + needed, rest.size()));
  return {cores.first(cores.size() - used.size()), used.first(turbines), used.subspan(turbines)};
}

// The controllers whose home is one core.
struct CoreLoad {
  std::size_t weight = 0;
  std::set<TurbineId> groups;
  std::multiset<Duration> phases;

  // A wake may run on into the next slot, so neighbouring phases clash too, by half.
  [[nodiscard]] std::size_t clashes_with(Duration phase, const Timing& timing) const {
    std::size_t clashes = 0;
    for (const Duration apart : {0ns, 0ns, timing.slot, timing.cycle - timing.slot})
      clashes += phases.count((phase + apart) % timing.cycle);
    return clashes;
  }
};

std::size_t homes_for(const std::vector<NodeId>& controllers, const Schedule& schedule) {
  std::size_t weight = 0;
  for (const NodeId each : controllers) weight += wake_weight(schedule.units[each.unit].group.size);
  return (weight + replicas_on_a_home_core - 1) / replicas_on_a_home_core;
}

// Other supervisors may run other hosts on the same cores. So each takes only as many as it needs,
// and begins where those before it would have ended, which spreads them without any coordination.
std::vector<os::Core> homes_of(const std::vector<Instance>& controllers, const Schedule& schedule,
                               std::span<const os::Core> cores) {
  std::map<HostId, std::vector<NodeId>> by_host;
  for (const Instance each : controllers) by_host[each.host].push_back(each.node);
  std::size_t first = 0;
  for (HostId host = 0; host < by_host.begin()->first; ++host) {
    first += homes_for(schedule.controllers_on(host), schedule);
  }
  std::size_t count = 0;
  for (const auto& [host, own] : by_host) count += homes_for(own, schedule);
  if (by_host.size() >= replicas_per_unit) count = cores.size();
  std::vector<os::Core> homes;
  while (homes.size() < std::min(count, cores.size())) {
    homes.push_back(cores[(first + homes.size()) % cores.size()]);
  }
  return homes;
}

// Controllers of one phase are dealt out in runs, since a wake that follows another on its core
// finds the kernel's code in the cache. Those on spares come last, because they usually do not run.
void place_controllers(CorePlan& plan, const Schedule& schedule, std::vector<Instance> controllers,
                       std::span<const os::Core> cores) {
  std::ranges::sort(controllers, {}, [&](Instance each) {
    return std::tuple{schedule.is_spare(each.host), schedule.units[each.node.unit].phase,
                      each.node.index, each};
  });
  constexpr std::size_t weight_of_a_run = 12;  // which takes most of a slot
  std::size_t run_weight = weight_of_a_run;
  Duration run_phase{};
  os::Core best = 0;
  const std::vector<os::Core> homes = homes_of(controllers, schedule, cores);
  std::map<os::Core, CoreLoad> loads;
  for (const Instance each : controllers) {
    if (plan.core_of.contains(schedule.address_of(each))) continue;
    const UnitPlan& unit = schedule.units[each.node.unit];
    run_weight += wake_weight(unit.group.size);
    if (std::exchange(run_phase, unit.phase) != unit.phase || run_weight > weight_of_a_run ||
        loads[best].groups.contains(each.node.unit)) {
      run_weight = wake_weight(unit.group.size);
      best = std::ranges::min(homes, {}, [&](os::Core core) {
        const CoreLoad& load = loads[core];
        return std::tuple{load.groups.contains(each.node.unit), load.weight,
                          load.clashes_with(unit.phase, schedule.config.timing)};
      });
    }
    plan.core_of[schedule.address_of(each)] = best;
    loads[best].weight += wake_weight(unit.group.size);
    loads[best].phases.insert(unit.phase);
    loads[best].groups.insert(each.node.unit);
  }
}

// Another supervisor may run controllers or stations on a gateway's machine, but then at its
// address.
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
  std::size_t replicas = 0;  // or as many single ones as would take the same time
  for (const NodeId each : controllers)
    replicas += wake_weight(schedule.units[each.unit].group.size);
  const double cycle_s = in_s(schedule.config.timing.cycle);
  const CoreDemand demand{in_s(of_turbines + std::ssize(stations) * station_work) / cycle_s,
                          in_s(static_cast<std::int64_t>(replicas) * replica_work) / cycle_s,
                          in_s(of_housekeeping) / cycle_s};
  const CoreDivision division = divide(cores, demand, replicas, controllers.size());

  CorePlan plan{.housekeeping = {division.housekeeping.begin(), division.housekeeping.end()}};
  plan.roaming.assign(division.replicas.begin(), division.replicas.end());
  if (cores.size() >= fewest_cores_to_divide) {
    const auto spare = division.housekeeping.last(division.housekeeping.size() / 2);
    plan.roaming.insert(plan.roaming.begin(), spare.begin(), spare.end());
  }
  for (std::size_t turn = 0; const auto& [phase, address] : stations) {
    plan.core_of[address] = division.turbines[turn++ % division.turbines.size()];
  }
  std::vector<Instance> instances = nodes;
  std::erase_if(instances, [](Instance each) { return !each.node.is_replica(); });
  if (!instances.empty()) place_controllers(plan, schedule, instances, division.replicas);
  return plan;
}

}  // namespace tidal
