#include "lab/sim/world.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration start_spread = 100ms;
constexpr Duration traffic_period = 1s;

}  // namespace

World::World(Stage& stage) : stage_(stage), control_room_(stage, gateways_) {
  for (const Instance instance : all_instances(stage.schedule)) {
    Process* added = processes_[instance] = &add_process(instance);
    if (instance != stage.schedule.planned(instance.node)) continue;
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

std::optional<Seat> World::leader_of(TurbineId turbine) {
  std::optional<Seat> leader;
  std::optional<Epoch> latest;
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    const auto reign = replica({{turbine, seat}, holders_of(turbine)[seat]}).reign();
    if (reign <= latest) continue;
    latest = reign;
    leader = seat;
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

void World::every(Duration period, void (Process::*action)()) {
  stage_.agenda.every(period, [this, action] {
    for (const auto& [instance, process] : processes_) (process->*action)();
  });
}

}  // namespace tidal::lab::sim
