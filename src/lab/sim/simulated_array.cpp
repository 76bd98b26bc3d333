#include "lab/sim/simulated_array.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration start_spread = 100ms;
constexpr Duration traffic_period = 1s;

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
  every(traffic_period, &SimulatedProcess::record_traffic);
}

// Consecutive lanes of the first plan share a core. A replica that starts elsewhere has its own.
void SimulatedArray::share_cores() {
  const std::size_t count = env_.scenario.cores.count;
  if (count == 0) return;
  while (cores_.size() < count) cores_.emplace_back(env_.queue);
  const Schedule& first = stages_.plans().front();
  std::map<Address, Instances> by_lane;
  for (const NodeId node : all_nodes(first)) {
    if (node.is_replica()) by_lane[first.address_of(node)].push_back(first.planned(node));
  }
  for (const auto& [address, instances] : by_lane) {
    SharedCore& core = cores_[lanes_.size() * count / by_lane.size()];
    SimulatedLane& lane = lanes_.emplace_back(env_.queue, first.config.timing, core);
    for (const Instance instance : instances) replica(instance).join(lane);
  }
}

Duration SimulatedArray::core_time() const {
  Duration total{};
  for (const SharedCore& core : cores_) total += core.busy();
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

// A replica or a turbine changes its own disk as it boots. A gateway has no disk of two seconds ago
// and no flipped bits, so it finds an empty one unless a copy was chosen.
void SimulatedArray::destroy_disk(Instance instance, DiskFate fate) {
  if (instance.node.is_monitor()) return;
  std::optional<int> copy;
  if (fate == DiskFate::stale && chosen_copies_.contains(instance)) copy = chosen_copies_[instance];
  if (instance.node.is_gateway()) {
    GatewayFolder& folder = gateways_[instance.node.unit].program().folder();
    copy ? folder.put_back(*copy) : folder.empty();
  } else if (copy) {
    disk_of(instance).choose_copy(*copy);
  }
  oracle_->on_disk_destroyed(instance.node, copy);
}

void SimulatedArray::copy_disk(Instance instance, int copy) {
  const NodeId node = instance.node;
  if (node.is_monitor()) return;
  oracle_->witness.on_disk_copied(node, copy);
  if (node.is_gateway()) return gateways_[node.unit].program().folder().take_copy(copy);
  disk_of(instance).take_copy(copy);
}

void SimulatedArray::set_disk(Instance instance, const DiskTrouble& trouble) {
  if (!instance.node.is_gateway()) return disk_of(instance).set_trouble(trouble);
  gateways_[instance.node.unit].program().set_disk_delay(trouble.delay);
}

SimulatedDisk& SimulatedArray::disk_of(Instance instance) {
  return instance.node.is_turbine() ? turbines_[instance.node.unit].disk()
                                    : replica(instance).disk();
}

std::optional<ReplicaIndex> SimulatedArray::leader_of(TurbineId turbine) {
  std::optional<ReplicaIndex> leader;
  std::optional<Epoch> latest;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const auto leader_epoch =
        replica({{turbine, index}, hosts_of_unit(turbine)[index]}).leader_epoch();
    if (leader_epoch <= latest) continue;
    latest = leader_epoch;
    leader = index;
  }
  return leader;
}

SimulatedProcess& SimulatedArray::add_process(Instance instance) {
  if (instance.node.is_turbine()) return turbines_.emplace_back(env_, instance);
  if (instance.node.is_gateway()) return gateways_.emplace_back(env_, instance);
  if (instance.node.is_replica()) {
    return replicas_.try_emplace(instance, env_, instance).first->second;
  }
  return monitors_.emplace_back(
      env_, instance, [this](Instance place) -> auto& { return replica(place); });
}

// A spare's monitor decides which of its replicas run. Any other machine runs all that are planned.
void SimulatedArray::install(const Instances& machine, const Schedule& schedule) {
  const Instances planned = all_instances(schedule);
  for (const Instance instance : machine) {
    const bool is_replica = instance.node.is_replica();
    process(instance).set_plan(schedule);
    if (!contains(planned, instance)) {
      is_replica ? replica(instance).remove() : process(instance).set_wanted(false);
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
