// All that differs between the simulator and a drill: how a fault is done, never what it means.
//
// The director has dealt with overlaps already. It kills only the living, starts only the dead,
// pauses only the running and resumes only the paused; a paused node may be killed. Turbines are
// killed and paused only all together, as the plant. Clocks, disks, sensors, hogs and garbage are
// settings of a node's surroundings: they may change while it is dead, and outlive its restart.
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
  [[nodiscard]] virtual std::optional<Seat> leader_of(TurbineId turbine) = 0;
  virtual void record(const Entry& fault) = 0;

  virtual void kill(const Nodes& nodes) = 0;
  virtual void start(const Nodes& nodes, DiskFate disk) = 0;
  virtual void pause(const Nodes& nodes) = 0;
  // Each runs on until it is about to send a command. `pause` and `resume` may come before that.
  virtual void pause_before_send(const Nodes& replicas) = 0;
  virtual void resume(const Nodes& nodes) = 0;
  virtual void install(const Nodes& nodes, Formats build) = 0;  // for their next start
  virtual void flip_state_bit(NodeId replica, std::size_t bit, bool anywhere) = 0;

  virtual void set_links(const LinkTable& links) = 0;
  virtual void step_clock(NodeId node, Duration step) = 0;    // never of a gateway
  virtual void set_drift(NodeId node, double drift_ppm) = 0;  // likewise; the clock does not jump
  virtual void set_disk(NodeId replica, const DiskTrouble& trouble) = 0;
  virtual void set_sensor(TurbineId turbine, SensorFault fault) = 0;
  virtual void set_hog(NodeId node, std::optional<verb::CpuHog> hog) = 0;  // on its core
  virtual void set_garbage(NodeId node, double per_s) = 0;

  // Through a gateway, as an operator would. A restart or a reform leaves a running turbine alone.
  virtual void request(const OperatorRequest& request) = 0;
  virtual void restart_turbine(TurbineId turbine) = 0;
  virtual void reform(TurbineId turbine) = 0;

  // Hosts take turns at the gateways, so that two drains at once race. Either may be refused.
  virtual void set_drained(HostId host, bool drained) = 0;
  virtual void raise_format() = 0;  // refused unless every replica runs the newer build
};

}  // namespace tidal::lab
