// The interface between a scenario and the array that it runs on. The simulator and the drill
// implement it, and differ only in how they carry out a fault.
//
// Every Instance here is a node: a group's controller or station, a gateway or a monitor. What
// concerns one unit of a group names that unit too. It may be retired, or not yet built.
//
// Overlapping faults are already resolved: only live instances are killed, only dead ones started,
// only running ones paused and only paused ones resumed. A paused instance may be killed. Turbines
// are killed, paused and given disk faults only all together, as the plant. Clocks, disks, sensors,
// hogs and garbage belong to a node's environment: they may change while it is dead, and outlast
// its restart.
//
// A spare host runs only some of its instances, and the caller does not know which. So a killed
// instance stays down until it is started, and then runs only if its host needs it. A paused
// instance that its host starts meanwhile stays stopped until it is resumed.
#pragma once

#include <optional>

#include "lab/scenario/network_faults.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/scenario/workload.hpp"

namespace tidal::lab {

struct DiskTrouble {
  Duration delay{};      // added to each save
  bool full = false;     // saves fail, and write nothing
  bool failing = false;  // saves fail, and may have written anything
  friend bool operator==(const DiskTrouble&, const DiskTrouble&) = default;
};

// A stale disk has its contents of at least this long before the kill, or else those of the
// scenario's start.
inline constexpr Duration stale_disk_age = 2s;

// What a scenario's operators do. Each action goes through a gateway, and none waits for its
// result.
class OperatorActions {
 public:
  virtual ~OperatorActions() = default;

  virtual void request(OperatorRequest request) = 0;
  // A restart or a forced cold start has no effect on a running turbine.
  virtual void restart_turbine(TurbineId turbine) = 0;
  virtual void force_cold_start(TurbineId turbine) = 0;

  // Asks once. No limit lifts it, and no ramp rate keeps the last one.
  virtual void set_export_limit(std::optional<std::int64_t> limit_w,
                                std::optional<std::int64_t> ramp_w_s) = 0;

  // Different hosts use different gateways, so that two drains at once race. Either may be refused.
  virtual void set_drained(HostId host, bool drained, bool in_place) = 0;
  // Asks a gateway, once, to move back to these hosts every replica that the plan puts there.
  virtual void hand_back(const std::vector<HostId>& hosts) = 0;

  // Asks once. A unit that lacks a replica may fail to switch.
  virtual void set_law(const std::vector<TurbineId>& turbines, std::string_view law) = 0;
  // Refused unless every replica runs the newer build.
  virtual void raise_format() = 0;

  // Only for whole gateways, which a drill refuses. Each is asked once.
  virtual void confirm_locks(TurbineId /*turbine*/, const verb::ConfirmLocks& /*order*/) {}
  virtual void write_logbook() {}
};

class Executor {
 public:
  virtual ~Executor() = default;

  [[nodiscard]] virtual TrueTime now() = 0;
  // A live replica that believes it is the leader; the more likely one if there are two.
  [[nodiscard]] virtual std::optional<ReplicaIndex> leader_of(TurbineId turbine) = 0;
  // The host of each replica, as last announced.
  [[nodiscard]] virtual UnitHosts hosts_of_unit(TurbineId turbine) = 0;
  virtual void record(const Entry& fault) = 0;

  // With `warning`, turbines first write their power-fail record, even if they are paused.
  virtual void kill(const Instances& instances, bool warning) = 0;
  virtual void start(const Instances& instances, DiskFate disk) = 0;
  virtual void pause(const Instances& instances) = 0;
  // Each replica runs on until it is about to send a command. `pause` or `resume` may be called
  // before that.
  virtual void pause_before_send(const Instances& replicas) = 0;
  virtual void resume(const Instances& instances) = 0;
  virtual void set_build(Instance instance, Formats build) = 0;  // from its next start
  virtual void flip_state_bit(Instance controller, TurbineId unit, std::size_t bit,
                              bool anywhere) = 0;
  // Only for the simulator.
  virtual void set_row_loss(Instance /*node*/, TurbineId /*unit*/, double /*percent*/) {}

  virtual void set_links(const LinkTable& links) = 0;
  // Only replicas and turbines have these clocks. A change of drift does not make one jump.
  virtual void step_clock(Instance instance, Duration step) = 0;
  virtual void set_drift(Instance instance, double drift_ppm) = 0;
  virtual void set_disk(Instance instance, const DiskTrouble& trouble) = 0;
  virtual void set_sensor(TurbineId turbine, SensorFault fault) = 0;
  virtual void set_hog(Instance instance, std::optional<verb::CpuHog> hog) = 0;  // on its core
  virtual void set_garbage(Instance instance, GarbageRates per_s) = 0;

  // Only for whole gateways. The copy that is chosen is what a stale disk holds at the instance's
  // next start.
  virtual void copy_disk(Instance /*instance*/, int /*copy*/) {}
  virtual void choose_copy(Instance /*instance*/, int /*copy*/) {}

  virtual OperatorActions& operators() = 0;
  // Begins the next of `stage_configs`, as soon as the previous stage is finished.
  virtual void begin_stage() = 0;
};

}  // namespace tidal::lab
