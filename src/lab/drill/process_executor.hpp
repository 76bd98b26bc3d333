// The drill's Executor. It applies faults to real processes by signals where it can, and otherwise
// through shared memory. Nothing here waits for a disk or for a process to start, so one event does
// not delay the next.
#pragma once

#include <map>
#include <set>

#include "lab/drill/disk_faults.hpp"
#include "lab/drill/http_operators.hpp"
#include "lab/drill/link_faults.hpp"
#include "lab/drill/stage_runner.hpp"
#include "lab/drill/threads.hpp"
#include "lab/scenario/executor.hpp"
#include "os/clocks.hpp"

namespace tidal::lab {

// The parts of a drill that its executor acts on.
struct DrillParts {
  const Schedule& last_plan;
  const Instances& everyone;
  const os::LabMemory& lab;
  Supervisor& supervisor;
  LinkFaults& link_faults;
  DiskFaults& disks;
  HttpOperators& operators;
  StageRunner& stages;
  RecordBuffer& records;
};

class ProcessExecutor final : public Executor {
 public:
  explicit ProcessExecutor(const DrillParts& parts)
      : parts_(parts), pool_(parts.supervisor.housekeeping_cores()) {}

  TrueTime now() override { return os::true_now(); }
  std::optional<ReplicaIndex> leader_of(TurbineId turbine) override;
  UnitHosts hosts_of_unit(TurbineId turbine) override;
  void record(const Entry& fault) override { parts_.records.add(fault); }

  void kill(const Instances& instances, bool warning) override;
  void start(const Instances& instances, DiskFate disk) override;
  void pause(const Instances& instances) override;
  void pause_before_send(const Instances& instances) override;
  void resume(const Instances& instances) override;
  void set_build(Instance instance, Formats build) override {
    parts_.lab.controls(instance).next_build = build == next_build;
  }
  void flip_state_bit(Instance controller, TurbineId unit, std::size_t bit, bool anywhere) override;

  void set_links(const LinkTable& links) override { parts_.link_faults.set_links(links, pool_); }
  void step_clock(Instance instance, Duration step) override;
  void set_drift(Instance instance, double drift_ppm) override;
  void set_disk(Instance instance, const DiskTrouble& trouble) override;
  void set_sensor(TurbineId turbine, SensorFault fault) override;
  void set_hog(Instance instance, std::optional<verb::CpuHog> hog) override;
  void set_garbage(Instance instance, GarbageRates per_s) override {
    parts_.link_faults.set_garbage(instance, per_s);
  }

  OperatorActions& operators() override { return parts_.operators; }
  void begin_stage() override { parts_.stages.ask_for_stage(); }

 private:
  void signal(const Instances& instances, int number);
  void disarm(Instance replica);

  DrillParts parts_;
  WorkerPool pool_;
  CpuHogs hogs_;
  std::map<Instance, TrueTime> killed_at_;  // of those that are dead now
  std::set<Instance> armed_;                // told to stop before their next command
  std::map<Instance, std::optional<os::Core>> hogged_;
};

}  // namespace tidal::lab
