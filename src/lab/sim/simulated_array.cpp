#include "lab/sim/simulated_array.hpp"

#include <numeric>

namespace tidal::lab::sim {
namespace {

constexpr Duration start_spread = 100ms;

}  // namespace

SimulatedArray::SimulatedArray(Environment& env)
    : env_(env),
      oracle_(env.scenario.array.whole_gateways ? std::make_unique<Oracle>(env, gateways_)
                                                : nullptr),
      operators_(env, gateways_, oracle_.get()),
      stages_(env, operators_, gateways_, std::bind_front(&SimulatedArray::install, this)) {
  for (const Schedule& each : stages_.plans()) env.assignments.add_units_of(each);
  const Schedule& first = stages_.plans().front();
  const Instances at_first = all_instances(first);
  for (const Instance instance : all_instances(env.scenario, first)) {
    SimulatedProcess* added = processes_[instance] = &add_process(instance);
    added->set_plan(first);
    if (!contains(at_first, instance) || instance != first.planned(instance.node)) continue;
    env.queue.after(draw_between(env.random, 0ms, start_spread),
                    [added] { added->set_wanted(true); });
  }
  share_cores();
  every(clock_probe_period, &SimulatedProcess::record_clock);
  every(clock_probe_period, &SimulatedProcess::record_traffic);
}

// The first plan's active hosts share the cores, in as many equal pools as they can form. So each
// has its own, if the cores divide among them. A controller that starts elsewhere has a core to
// itself.
void SimulatedArray::share_cores() {
  const std::size_t cores = env_.scenario.cores.count;
  if (cores == 0) return;
  const Schedule& first = stages_.plans().front();
  const std::vector<HostId> hosts = first.config.hosts_that_are(HostRole::active);
  const std::size_t pools = std::gcd(cores, hosts.size());
  while (pools_.size() < pools) pools_.emplace_back(env_.queue, cores / pools);
  for (std::size_t nth = 0; nth < hosts.size(); ++nth) {
    for (const NodeId node : first.controllers_on(hosts[nth])) {
      controller({node, hosts[nth]})
          .share(pools_[nth * pools / hosts.size()], pressures_[hosts[nth]]);
    }
  }
}

Duration SimulatedArray::core_time() const {
  Duration total{};
  for (const CorePool& pool : pools_) total += pool.busy();
  return total;
}

void SimulatedArray::finish() {
  operators_.finish();
  for (const auto& [instance, process] : processes_) process->kill();
}

void SimulatedArray::kill(const Instances& instances, bool warning) {
  for (const Instance instance : instances) {
    if (warning && process(instance).is_alive()) process(instance).warn_of_power_failure();
    process(instance).kill();
  }
}

void SimulatedArray::start(const Instances& instances, DiskFate disk) {
  for (const Instance instance : instances) {
    if (oracle_ && destroys(disk)) destroy_disk(instance, disk);
    chosen_copies_.erase(instance);
    process(instance).start(disk);
  }
}

// A controller or a station changes its own disks as it boots. A gateway has no disk of two seconds
// ago and no flipped bits, so it finds an empty one unless a copy was chosen.
void SimulatedArray::destroy_disk(Instance instance, DiskFate fate) {
  if (instance.node.is_monitor()) return;
  std::optional<int> copy;
  if (fate == DiskFate::stale && chosen_copies_.contains(instance)) copy = chosen_copies_[instance];
  if (instance.node.is_gateway()) {
    GatewayFolder& folder = gateways_[instance.node.unit].program().folder();
    copy ? folder.put_back(*copy) : folder.empty();
  } else if (copy) {
    for (SimulatedDisk* disk : disks_of(instance)) disk->choose_copy(*copy);
  }
  for (const NodeId part : parts_of(instance)) oracle_->on_disk_destroyed(part, copy);
}

void SimulatedArray::copy_disk(Instance instance, int copy) {
  const NodeId node = instance.node;
  if (node.is_monitor()) return;
  for (const NodeId part : parts_of(instance)) oracle_->witness.on_disk_copied(part, copy);
  if (node.is_gateway()) return gateways_[node.unit].program().folder().take_copy(copy);
  for (SimulatedDisk* disk : disks_of(instance)) disk->take_copy(copy);
}

void SimulatedArray::set_disk(Instance instance, const DiskTrouble& trouble) {
  if (instance.node.is_gateway()) {
    return gateways_[instance.node.unit].program().set_disk_delay(trouble.delay);
  }
  for (SimulatedDisk* disk : disks_of(instance)) disk->set_trouble(trouble);
}

Nodes SimulatedArray::parts_of(Instance instance) const {
  Nodes parts;
  for (const Instance part : GroupTable{last_plan()}.parts_of({instance})) {
    parts.push_back(part.node);
  }
  return parts;
}

// A controller has one file, and a station has one for each turbine.
std::vector<SimulatedDisk*> SimulatedArray::disks_of(Instance instance) {
  if (instance.node.is_replica()) return {&controller(instance).disk()};
  std::vector<SimulatedDisk*> disks;
  for (const NodeId part : parts_of(instance)) {
    disks.push_back(&station_of(part.unit).disk_of(part.unit));
  }
  return disks;
}

std::optional<ReplicaIndex> SimulatedArray::leader_of(TurbineId turbine) {
  std::optional<ReplicaIndex> leader;
  std::optional<Epoch> latest;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance replica{{turbine, index}, hosts_of_unit(turbine)[index]};
    const auto leader_epoch = controller(last_plan().node_of(replica)).leader_epoch(turbine);
    if (leader_epoch <= latest) continue;
    latest = leader_epoch;
    leader = index;
  }
  return leader;
}

SimulatedProcess& SimulatedArray::add_process(Instance instance) {
  if (instance.node.is_gateway()) return gateways_.emplace_back(env_, instance);
  if (instance.node.is_monitor()) {
    return monitors_.emplace_back(
        env_, instance, [this](Instance place) -> auto& { return controller(place); });
  }
  const Group& group = last_plan().units[instance.node.unit].group;
  if (instance.node.is_turbine()) {
    return stations_.try_emplace(group.first, env_, instance, group).first->second;
  }
  return controllers_.try_emplace(instance, env_, instance, group).first->second;
}

// A spare's monitor decides which of its controllers run. Any other machine runs all that are
// planned.
void SimulatedArray::install(const Instances& machine, const Schedule& schedule) {
  const Instances planned = all_instances(schedule);
  for (const Instance instance : machine) {
    const bool is_replica = instance.node.is_replica();
    process(instance).set_plan(schedule);
    if (!contains(planned, instance)) {
      is_replica ? controller(instance).remove() : process(instance).set_wanted(false);
    } else if (!is_replica || !schedule.is_spare(instance.host)) {
      process(instance).set_wanted(true);
    }
  }
}

void SimulatedArray::every(Duration period, void (SimulatedProcess::*action)()) {
  env_.queue.every(period, [this, action] {
    for (const auto& [instance, process] : processes_) (process->*action)();
  });
}

}  // namespace tidal::lab::sim
