// All that differs between the simulator and a drill: how a fault is done, never what it means.
//
// The director has dealt with overlaps already. It kills only the living, starts only the dead,
// pauses only the running and resumes only the paused; a paused node may be killed. Turbines are
// killed and paused only all together, as the plant. Clocks, disks, sensors, hogs and garbage are
// settings of a node's surroundings: they may change while it is dead, and outlive its restart.
//
// A spare runs only some of its instances, and which ones changes. The director does not ask. So an
// instance that is killed is not run until it is started, and then only if its host has a use for
// it. One that is paused, and that its host starts meanwhile, stands still until it is resumed.
#pragma once

#include <optional>

#include "lab/scenario/links.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/scenario/workload.hpp"

namespace tidal::lab {

struct DiskTrouble {
  Duration delay{};      // added to each save
  bool full = false;     // saves fail, and write nothing
  bool failing = false;  // saves fail, and may have written anything
  friend bool operator==(const DiskTrouble&, const DiskTrouble&) = default;
};

// A stale disk is as it was at least this long before the kill, or else as the scenario began.
inline constexpr Duration stale_disk_age = 2s;

class Executor {
 public:
  virtual ~Executor() = default;

  [[nodiscard]] virtual TrueTime now() = 0;
  // A live replica that takes itself for the leader, the likeliest if there are two.
  [[nodiscard]] virtual std::optional<ReplicaIndex> leader_of(TurbineId turbine) = 0;
  // As last announced.
  [[nodiscard]] virtual UnitHosts holders_of(TurbineId turbine) = 0;
  virtual void record(const Entry& fault) = 0;

  virtual void kill(const Instances& instances) = 0;
  virtual void start(const Instances& instances, DiskFate disk) = 0;
  virtual void pause(const Instances& instances) = 0;
  // Each runs on until it is about to send a command. `pause` and `resume` may come before that.
  virtual void pause_before_send(const Instances& replicas) = 0;
  virtual void resume(const Instances& instances) = 0;
  virtual void set_build(Instance instance, Formats build) = 0;  // from its next start
  virtual void flip_state_bit(Instance replica, std::size_t bit, bool anywhere) = 0;

  virtual void set_links(const LinkTable& links) = 0;
  virtual void step_clock(Instance instance, Duration step) = 0;  // a replica or a turbine
  virtual void set_drift(Instance instance,
                         double drift_ppm) = 0;  // likewise; the clock does not jump
  virtual void set_disk(Instance replica, const DiskTrouble& trouble) = 0;
  virtual void set_sensor(TurbineId turbine, SensorFault fault) = 0;
  virtual void set_hog(Instance instance, std::optional<verb::CpuHog> hog) = 0;  // on its core
  virtual void set_garbage(Instance instance, double per_s) = 0;

  // Through a gateway, as an operator would. A restart or a reform leaves a running turbine alone.
  virtual void request(const OperatorRequest& request) = 0;
  virtual void restart_turbine(TurbineId turbine) = 0;
  virtual void reform(TurbineId turbine) = 0;

  // Hosts take turns at the gateways, so that two drains at once race. Either may be refused.
  virtual void set_drained(HostId host, bool drained) = 0;
  // Asks a gateway, once, to move to these hosts all seats that the plan gives them.
  virtual void hand_back(const std::vector<HostId>& hosts) = 0;
  // The next of `stage_configs`, as soon as the one before it is finished.
  virtual void begin_stage() = 0;

  // Asked once. A unit that lacks a replica may not switch.
  virtual void set_law(const std::vector<TurbineId>& turbines, std::string_view law) = 0;
  // Refused unless every replica runs the newer build.
  virtual void raise_format() = 0;
};

}  // namespace tidal::lab
