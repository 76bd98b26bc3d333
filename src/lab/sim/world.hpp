// A whole array in virtual time, on which a director can play a scenario.
#pragma once

#include <deque>
#include <map>

#include "lab/scenario/executor.hpp"
#include "lab/sim/control_room.hpp"
#include "lab/sim/monitor_process.hpp"
#include "lab/sim/replica_process.hpp"
#include "lab/sim/rollout.hpp"
#include "lab/sim/turbine_process.hpp"

namespace tidal::lab::sim {

class World final : public Executor {
 public:
  // Every process starts within the next few cycles.
  explicit World(Stage& stage);

  // Ends every process, which writes its last records.
  void finish();

  [[nodiscard]] const Rollout& rollout() const { return rollout_; }

  [[nodiscard]] TrueTime now() override { return stage_.now(); }
  [[nodiscard]] std::optional<ReplicaIndex> leader_of(TurbineId turbine) override;
  [[nodiscard]] UnitHosts holders_of(TurbineId turbine) override {
    return stage_.assignments.holders_of(turbine);
  }
  void record(const Entry& fault) override { stage_.record(fault); }

  void kill(const Instances& instances) override { each(instances, &Process::kill); }
  void start(const Instances& instances, DiskFate disk) override {
    each(instances, &Process::start, disk);
  }
  void pause(const Instances& instances) override { each(instances, &Process::pause); }
  void pause_before_send(const Instances& instances) override {
    each(instances, &Process::pause_before_send);
  }
  void resume(const Instances& instances) override { each(instances, &Process::resume); }
  void set_build(Instance instance, Formats build) override { process(instance).install(build); }
  void flip_state_bit(Instance instance, std::size_t bit, bool anywhere) override {
    replica(instance).flip_state_bit(bit, anywhere);
  }

  void set_links(const LinkTable& links) override { stage_.network.set_links(links); }
  void step_clock(Instance instance, Duration step) override { process(instance).step_clock(step); }
  void set_drift(Instance instance, double drift_ppm) override {
    process(instance).set_drift(drift_ppm);
  }
  void set_disk(Instance instance, const DiskTrouble& disk) override {
    replica(instance).set_disk(disk);
  }
  void set_sensor(TurbineId turbine, SensorFault fault) override {
    turbines_[turbine].set_sensor(fault);
  }
  void set_hog(Instance instance, std::optional<verb::CpuHog> hog) override {
    process(instance).set_hog(hog.has_value());
  }
  void set_garbage(Instance instance, double per_s) override {
    stage_.network.set_garbage(instance, per_s);
  }

  void request(const OperatorRequest& request) override { control_room_.request(request); }
  void restart_turbine(TurbineId turbine) override { control_room_.restart_turbine(turbine); }
  void reform(TurbineId turbine) override { control_room_.reform(turbine); }
  void set_law(const std::vector<TurbineId>& turbines, std::string_view law) override {
    control_room_.set_law(turbines, law);
  }
  void set_drained(HostId host, bool drained) override { control_room_.set_drained(host, drained); }
  void hand_back(const std::vector<HostId>& hosts) override { control_room_.hand_back(hosts); }
  void raise_format() override { control_room_.raise_format(); }
  void begin_stage() override { rollout_.ask_for_stage(); }

 private:
  ReplicaProcess& replica(Instance instance) { return replicas_.at(instance); }
  Process& process(Instance instance) { return *processes_.at(instance); }
  Process& add_process(Instance instance);
  void install(const Instances& machine, const Schedule& schedule);

  void each(const Instances& instances, auto action, auto... arguments) {
    for (const Instance instance : instances) (process(instance).*action)(arguments...);
  }
  void every(Duration period, void (Process::*action)());

  Stage& stage_;
  std::map<Instance, Process*> processes_;
  std::map<Instance, ReplicaProcess> replicas_;
  std::deque<MonitorProcess> monitors_;
  std::deque<TurbineProcess> turbines_;
  std::deque<GatewayProcess> gateways_;
  ControlRoom control_room_;
  Rollout rollout_;
};

}  // namespace tidal::lab::sim
