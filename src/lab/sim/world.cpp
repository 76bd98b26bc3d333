#include "lab/sim/world.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration start_spread = 100ms;
constexpr Duration traffic_period = 1s;

}  // namespace

World::World(Stage& stage)
    : stage_(stage),
      control_room_(stage, gateways_),
      rollout_(stage, control_room_, gateways_, std::bind_front(&World::install, this)) {
  for (const Schedule& each : rollout_.plans()) stage.assignments.add_units_of(each);
  const Schedule& first = rollout_.plans().front();
  const Instances at_first = all_instances(first);
  for (const Instance instance : all_instances(stage.scenario, first)) {
    Process* added = processes_[instance] = &add_process(instance);
    added->set_plan(first);
    if (stage.scenario.array.older_build) added->install(older_build);
    if (!contains(at_first, instance) || instance != first.planned(instance.node)) continue;
    stage.agenda.after(draw_between(stage.random, 0ms, start_spread),
                       [added] { added->set_wanted(true); });
  }
  every(clock_probe_period, &Process::record_clock);
  every(traffic_period, &Process::record_traffic);
}

void World::finish() {
  control_room_.finish();
  for (const auto& [instance, process] : processes_) process->kill();
}

std::optional<ReplicaIndex> World::leader_of(TurbineId turbine) {
  std::optional<ReplicaIndex> leader;
  std::optional<Epoch> latest;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const auto reign = replica({{turbine, index}, holders_of(turbine)[index]}).reign();
    if (reign <= latest) continue;
    latest = reign;
    leader = index;
  }
  return leader;
}

Process& World::add_process(Instance instance) {
  if (instance.node.is_turbine()) return turbines_.emplace_back(stage_, instance);
  if (instance.node.is_gateway()) return gateways_.emplace_back(stage_, instance);
  if (instance.node.is_replica()) {
    return replicas_.try_emplace(instance, stage_, instance).first->second;
  }
  return monitors_.emplace_back(
      stage_, instance, [this](Instance place) -> auto& { return replica(place); });
}

// A spare's monitor says which of its replicas run. Any other machine runs all that is planned.
void World::install(const Instances& machine, const Schedule& schedule) {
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

void World::every(Duration period, void (Process::*action)()) {
  stage_.agenda.every(period, [this, action] {
    for (const auto& [instance, process] : processes_) (process->*action)();
  });
}

}  // namespace tidal::lab::sim
