#include "lab/sim/world.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration start_spread = 100ms;
constexpr Duration traffic_period = 1s;

}  // namespace

World::World(Stage& stage)
    : stage_(stage), everyone_(all_nodes(stage.schedule)), control_room_(stage, gateways_) {
  for (const NodeId node : everyone_) {
    if (node.is_replica()) replicas_.emplace_back(stage, node);
    if (node.is_turbine()) turbines_.emplace_back(stage, node);
    if (node.is_gateway()) gateways_.emplace_back(stage, node);
    stage.agenda.after(draw_between(stage.random, 0ms, start_spread),
                       [this, node] { process(node).start(DiskFate::keep); });
  }
  if (stage.scenario.array.older_build) install(everyone_, older_build);
  stage.agenda.every(clock_probe_period, [this] { each(everyone_, &Process::record_clock); });
  stage.agenda.every(traffic_period, [this] { each(everyone_, &Process::record_traffic); });
}

void World::finish() {
  control_room_.finish();
  for (const NodeId node : everyone_) {
    if (process(node).is_alive()) process(node).kill();
  }
}

std::optional<Seat> World::leader_of(TurbineId turbine) {
  std::optional<Seat> leader;
  std::optional<Epoch> latest;
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    const auto reign = replica(NodeId::replica(turbine, seat)).reign();
    if (reign <= latest) continue;
    latest = reign;
    leader = seat;
  }
  return leader;
}

Process& World::process(NodeId node) {
  if (node.is_turbine()) return turbines_[node.unit];
  if (node.is_gateway()) return gateways_[node.unit];
  return replica(node);
}

}  // namespace tidal::lab::sim
