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
#include "lab/drill/switchboard.hpp"
#include "lab/scenario/executor.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {

// What an executor works with.
struct Rig {
  const os::LabBlock& lab;
  os::Supervisor& supervisor;
  Switchboard& switchboard;
  Disks& disks;
  ControlRoom& control_room;
  Logbook& logbook;
};

class ProcessExecutor final : public Executor {
 public:
  explicit ProcessExecutor(const Rig& rig) : rig_(rig), crew_(rig.supervisor.spare_cores()) {}

  TrueTime now() override { return os::true_now(); }
  std::optional<Seat> leader_of(TurbineId turbine) override;
  void record(const Entry& fault) override { rig_.logbook.add(fault); }

  void kill(const Nodes& nodes) override;
  void start(const Nodes& nodes, DiskFate disk) override;
  void pause(const Nodes& nodes) override;
  void pause_before_send(const Nodes& replicas) override;
  void resume(const Nodes& nodes) override;
  void install(const Nodes& nodes, Formats build) override;
  void flip_state_bit(NodeId replica, std::size_t bit, bool anywhere) override;

  void set_links(const LinkTable& links) override { rig_.switchboard.set_links(links, crew_); }
  void step_clock(NodeId node, Duration step) override;
  void set_drift(NodeId node, double drift_ppm) override;
  void set_disk(NodeId replica, const DiskTrouble& trouble) override;
  void set_sensor(TurbineId turbine, SensorFault fault) override;
  void set_hog(NodeId node, std::optional<verb::CpuHog> hog) override;
  void set_garbage(NodeId node, double per_s) override {
    rig_.switchboard.set_garbage(node, per_s);
  }

  void request(const OperatorRequest& request) override { rig_.control_room.request(request); }
  void restart_turbine(TurbineId turbine) override { rig_.control_room.restart(turbine); }
  void reform(TurbineId turbine) override { rig_.control_room.reform(turbine); }
  void set_drained(HostId host, bool drained) override {
    rig_.control_room.set_drained(host, drained);
  }
  void raise_format() override { rig_.control_room.raise_format(); }

 private:
  void signal(const Nodes& nodes, int number);
  void disarm(NodeId replica);

  Rig rig_;
  Crew crew_;
  Hogs hogs_;
  std::map<NodeId, TrueTime> killed_at_;  // of the dead
  std::set<NodeId> paused_;
  std::set<NodeId> armed_;  // told to stop before their next command
  std::map<NodeId, std::vector<std::optional<os::Core>>> hogged_;
};

}  // namespace tidal::lab
