// The simulator's Executor: every process of an array, in virtual time.
#pragma once

#include <deque>
#include <map>

#include "lab/scenario/executor.hpp"
#include "lab/sim/node_processes.hpp"
#include "lab/sim/operators.hpp"
#include "lab/sim/stage_runner.hpp"

namespace tidal::lab::sim {

class SimulatedArray final : public Executor {
 public:
  // Every process starts within the next few cycles.
  explicit SimulatedArray(Environment& env);

  // Ends every process, so that each writes its last records.
  void finish();

  // The time for which the shared cores have been busy, all together.
  [[nodiscard]] Duration core_time() const;

  [[nodiscard]] Oracle* oracle() { return oracle_.get(); }  // only with whole gateways
  [[nodiscard]] const SimulatedStageRunner& stages() const { return stages_; }
  [[nodiscard]] const std::vector<ExportPeriod>& export_periods() const {
    return operators_.export_periods();
  }

  [[nodiscard]] TrueTime now() override { return env_.now(); }
  [[nodiscard]] std::optional<ReplicaIndex> leader_of(TurbineId turbine) override;
  [[nodiscard]] UnitHosts hosts_of_unit(TurbineId turbine) override {
    return env_.assignments.hosts_of_unit(turbine);
  }
  void record(const Entry& fault) override { env_.record(fault); }

  void kill(const Instances& instances, bool warning) override;
  void start(const Instances& instances, DiskFate disk) override;
  void pause(const Instances& instances) override { each(instances, &SimulatedProcess::pause); }
  void pause_before_send(const Instances& instances) override {
    each(instances, &SimulatedProcess::pause_before_send);
  }
  void resume(const Instances& instances) override { each(instances, &SimulatedProcess::resume); }
  void set_build(Instance instance, Formats build) override { process(instance).install(build); }
  void flip_state_bit(Instance node, TurbineId unit, std::size_t bit, bool anywhere) override {
    controller(node).flip_state_bit(unit, bit, anywhere);
  }
  void set_row_loss(Instance node, TurbineId unit, double percent) override {
    process(node).set_row_loss(unit, percent);
  }

  void set_links(const LinkTable& links) override { env_.network.set_links(links); }
  void step_clock(Instance instance, Duration step) override { process(instance).step_clock(step); }
  void set_drift(Instance instance, double drift_ppm) override {
    process(instance).set_drift(drift_ppm);
  }
  void set_disk(Instance instance, const DiskTrouble& trouble) override;
  void copy_disk(Instance instance, int copy) override;
  void choose_copy(Instance instance, int copy) override { chosen_copies_[instance] = copy; }
  void set_sensor(TurbineId turbine, SensorFault fault) override {
    station_of(turbine).set_sensor(turbine, fault);
  }
  void set_hog(Instance instance, std::optional<verb::CpuHog> hog) override {
    process(instance).set_hog(hog);
  }
  void set_garbage(Instance instance, GarbageRates per_s) override {
    env_.network.set_garbage(instance, per_s);
  }

  OperatorActions& operators() override { return operators_; }
  void begin_stage() override { stages_.ask_for_stage(); }

 private:
  ControllerProcess& controller(Instance instance) { return controllers_.at(instance); }
  StationProcess& station_of(TurbineId turbine) {
    return stations_.at(last_plan().units[turbine].group.first);
  }
  [[nodiscard]] const Schedule& last_plan() const { return stages_.plans().back(); }
  [[nodiscard]] Nodes parts_of(Instance instance) const;
  SimulatedProcess& process(Instance instance) { return *processes_.at(instance); }
  SimulatedProcess& add_process(Instance instance);
  std::vector<SimulatedDisk*> disks_of(Instance instance);
  void destroy_disk(Instance instance, DiskFate fate);
  void share_cores();
  void install(const Instances& machine, const Schedule& schedule);

  void each(const Instances& instances, auto action, auto... arguments) {
    for (const Instance instance : instances) (process(instance).*action)(arguments...);
  }
  void every(Duration period, void (SimulatedProcess::*action)());

  Environment& env_;
  std::deque<CorePool> pools_;
  std::map<HostId, HostPressure<>> pressures_;
  std::map<Instance, SimulatedProcess*> processes_;
  std::map<Instance, ControllerProcess> controllers_;
  std::deque<MonitorProcess> monitors_;
  std::map<TurbineId, StationProcess> stations_;  // by their first units
  std::deque<GatewayProcess> gateways_;
  std::map<Instance, int> chosen_copies_;
  std::unique_ptr<Oracle> oracle_;
  SimulatedOperators operators_;
  SimulatedStageRunner stages_;
};

}  // namespace tidal::lab::sim
