// Does a scenario's faults to real processes: by signals where it can, and otherwise through the
// memory that it shares with them. Nothing here waits for a disk or for a process to start, so one
// event does not make the next late.
#pragma once

#include <map>
#include <set>

#include "lab/drill/control_room.hpp"
#include "lab/drill/crew.hpp"
#include "lab/drill/disks.hpp"
#include "lab/drill/hogs.hpp"
#include "lab/drill/stage_runner.hpp"
#include "lab/drill/switchboard.hpp"
#include "lab/scenario/executor.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {

// What an executor works with.
struct Rig {
  const Schedule& last_plan;
  const Instances& everyone;
  const os::LabBlock& lab;
  os::Supervisor& supervisor;
  Switchboard& switchboard;
  Disks& disks;
  ControlRoom& control_room;
  StageRunner& stages;
  Logbook& logbook;
};

class ProcessExecutor final : public Executor {
 public:
  explicit ProcessExecutor(const Rig& rig) : rig_(rig), crew_(rig.supervisor.spare_cores()) {}

  TrueTime now() override { return os::true_now(); }
  std::optional<ReplicaIndex> leader_of(TurbineId turbine) override;
  UnitHosts holders_of(TurbineId turbine) override;
  void record(const Entry& fault) override { rig_.logbook.add(fault); }

  void kill(const Instances& instances) override;
  void start(const Instances& instances, DiskFate disk) override;
  void pause(const Instances& instances) override;
  void pause_before_send(const Instances& instances) override;
  void resume(const Instances& instances) override;
  void set_build(Instance instance, Formats build) override {
    rig_.lab.panel(instance).older_build = build == older_build;
  }
  void flip_state_bit(Instance instance, std::size_t bit, bool anywhere) override;

  void set_links(const LinkTable& links) override { rig_.switchboard.set_links(links, crew_); }
  void step_clock(Instance instance, Duration step) override;
  void set_drift(Instance instance, double drift_ppm) override;
  void set_disk(Instance instance, const DiskTrouble& trouble) override;
  void set_sensor(TurbineId turbine, SensorFault fault) override;
  void set_hog(Instance instance, std::optional<verb::CpuHog> hog) override;
  void set_garbage(Instance instance, double per_s) override {
    rig_.switchboard.set_garbage(instance, per_s);
  }

  void request(const OperatorRequest& request) override { rig_.control_room.request(request); }
  void restart_turbine(TurbineId turbine) override { rig_.control_room.restart(turbine); }
  void reform(TurbineId turbine) override { rig_.control_room.reform(turbine); }
  void set_law(const std::vector<TurbineId>& turbines, std::string_view law) override {
    rig_.control_room.set_law(turbines, law);
  }
  void set_drained(HostId host, bool drained) override {
    rig_.control_room.set_drained(host, drained);
  }
  void hand_back(const std::vector<HostId>& hosts) override {
    for (const HostId host : hosts) rig_.control_room.hand_back(host);
  }
  void raise_format() override { rig_.control_room.raise_format(); }
  void begin_stage() override { rig_.stages.ask_for_stage(); }

 private:
  void signal(const Instances& instances, int number);
  void disarm(Instance replica);

  Rig rig_;
  Crew crew_;
  Hogs hogs_;
  std::map<Instance, TrueTime> killed_at_;  // of the dead
  std::set<Instance> armed_;                // told to stop before their next command
  std::map<Instance, std::vector<std::optional<os::Core>>> hogged_;
};

}  // namespace tidal::lab
