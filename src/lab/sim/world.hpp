// A whole array in virtual time, on which a director can play a scenario.
#pragma once

#include <deque>

#include "lab/scenario/executor.hpp"
#include "lab/sim/control_room.hpp"
#include "lab/sim/replica_process.hpp"
#include "lab/sim/turbine_process.hpp"

namespace tidal::lab::sim {

class World final : public Executor {
 public:
  // Every process starts within the next few cycles.
  explicit World(Stage& stage);

  // Ends every process, which writes its last records.
  void finish();

  [[nodiscard]] TrueTime now() override { return stage_.now(); }
  [[nodiscard]] std::optional<Seat> leader_of(TurbineId turbine) override;
  void record(const Entry& fault) override { stage_.record(fault); }

  void kill(const Nodes& nodes) override { each(nodes, &Process::kill); }
  void start(const Nodes& nodes, DiskFate disk) override { each(nodes, &Process::start, disk); }
  void pause(const Nodes& nodes) override { each(nodes, &Process::pause); }
  void pause_before_send(const Nodes& nodes) override { each(nodes, &Process::pause_before_send); }
  void resume(const Nodes& nodes) override { each(nodes, &Process::resume); }
  void install(const Nodes& nodes, Formats build) override { each(nodes, &Process::install, build); }
  void flip_state_bit(NodeId node, std::size_t bit, bool anywhere) override {
    replica(node).flip_state_bit(bit, anywhere);
  }

  void set_links(const LinkTable& links) override { stage_.network.set_links(links); }
  void step_clock(NodeId node, Duration step) override { process(node).step_clock(step); }
  void set_drift(NodeId node, double drift_ppm) override { process(node).set_drift(drift_ppm); }
  void set_disk(NodeId node, const DiskTrouble& disk) override { replica(node).set_disk(disk); }
  void set_sensor(TurbineId turbine, SensorFault fault) override {
    turbines_[turbine].set_sensor(fault);
  }
  void set_hog(NodeId node, std::optional<verb::CpuHog> hog) override {
    process(node).set_hog(hog.has_value());
  }
  void set_garbage(NodeId node, double per_s) override { stage_.network.set_garbage(node, per_s); }

  void request(const OperatorRequest& request) override { control_room_.request(request); }
  void restart_turbine(TurbineId turbine) override { control_room_.restart_turbine(turbine); }
  void reform(TurbineId turbine) override { control_room_.reform(turbine); }
  void set_drained(HostId host, bool drained) override { control_room_.set_drained(host, drained); }
  void raise_format() override { control_room_.raise_format(); }

 private:
  ReplicaProcess& replica(NodeId node) {
    return replicas_[node.unit * replicas_per_unit + node.seat];
  }
  Process& process(NodeId node);

  void each(const Nodes& nodes, auto action, auto... arguments) {
    for (const NodeId node : nodes) (process(node).*action)(arguments...);
  }

  Stage& stage_;
  Nodes everyone_;
  std::deque<ReplicaProcess> replicas_;
  std::deque<TurbineProcess> turbines_;
  std::deque<GatewayProcess> gateways_;
  ControlRoom control_room_;
};

}  // namespace tidal::lab::sim
