// The whole array at one instant, computed once for the alarms, the history, the stream and the
// metrics.
//
// Silence proves little, since it may be this gateway that is cut off. So a replica counts as down
// only on the evidence of its own unit, and without such evidence its health is unknown. A host
// with no replicas has no unit to give evidence, and counts as lost if this gateway receives from
// other hosts but not from it.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/link/export_controller.hpp"
#include "gateway/monitoring/network_health.hpp"

namespace tidal::gateway {

enum class ReplicaHealth : std::uint8_t {
  unknown,         // no replica of its unit reports
  down,            // its unit goes on without it, or reports while it does not
  unsynchronized,  // its unit goes on without it, and it reports that its clock is the reason
  waiting,         // it reports, but its unit decides nothing
  serving,
};

enum class HostHealth : std::uint8_t { up, degraded, lost, unknown, last = unknown };

struct HostSnapshot {
  HostRole role = HostRole::active;
  std::vector<TurbineId> turbines;      // whose units have a replica on it
  std::vector<ReplicaHealth> replicas;  // in the same order
  std::set<HostId> standing_in_for;     // as a spare
  std::set<HostId> replaced_by;         // the spares that run replicas which the plan gives to it
  int replaced_replicas = 0;            // how many those are, unless a drain explains them
  int evacuated_replicas = 0;  // how many of those it has given up for the drain that is in force
  int reintegrated_replicas = 0;
  int healthy_replicas = 0;        // reintegrated, and with a working disk
  int drained_replicas = 0;        // with the evacuated ones
  bool is_drained_unused = false;  // a unit that has no replica there keeps its drain
  int planned_leaders = 0;         // that the schedule wants to lead
  int leaders = 0;                 // that their units have decided on
  int unsynchronized_clocks = 0;
  int failing_disks = 0;
  bool is_losing_records = false;
  std::optional<CpuLoad> worst_load;    // each figure is the highest that any replica reports
  std::optional<Duration> clock_bound;  // the widest among its synchronized replicas
  std::set<Build> builds;               // of the replicas that report
  HostHealth state = HostHealth::unknown;
  std::optional<Build> spare_build;  // of an idle spare's supervisor
  bool lacks_format = false;  // it is an idle spare that no unit in the array's format would take

  [[nodiscard]] std::ptrdiff_t own_replicas() const {
    return std::ssize(replicas) + evacuated_replicas;
  }
  [[nodiscard]] bool is_idle_spare() const { return role == HostRole::spare && replicas.empty(); }

  [[nodiscard]] bool is_shedding() const { return worst_load && worst_load->shed_units > 0; }

  // A host needs spare time, to catch up after a pause.
  [[nodiscard]] bool lacks_headroom() const {
    return is_shedding() || (worst_load && worst_load->busy_percent >= 80);
  }

  // It runs, but lacks the array's format or a law in service, or cannot save.
  [[nodiscard]] bool is_unfit_spare() const {
    return is_idle_spare() && state == HostHealth::degraded;
  }
};

struct Snapshot {
  ClockReadings clocks;
  Summary summary;
  std::vector<TurbineView> turbines;
  std::vector<std::array<ReplicaHealth, replicas_per_unit>> health;  // by turbine
  std::vector<UnitHosts> replica_hosts;                              // by turbine
  std::vector<HostSnapshot> hosts;
  std::set<Build> healthy_builds;         // of all healthy replicas
  std::set<Format> turbine_formats;       // the newest that each turbine's interface speaks
  std::optional<std::int64_t> flow_mm_s;  // the mean over the turbines that are measured
  ExportStatus export_limit;
  std::vector<NetworkHealth> networks;

  // Whether a unit that reports bears out `clocks.cycle`. Otherwise that is only counted on from
  // old reports, and the array's may have leapt since.
  [[nodiscard]] bool is_cycle_confirmed() const;
};

// As Gateway::is_reachable.
using IsReachable = std::function<bool(Instance)>;

// As IdleHostProber::is_running. If it is empty, no host is probed.
using IsRunning = std::function<std::optional<bool>(HostId)>;

Snapshot take_snapshot(
    const ArrayView& array, const Schedule& schedule, LocalTime now, UtcTime utc,
    const IsReachable& is_reachable = [](Instance) { return false; },
    const IsRunning& is_running = {});

// The gateways, as one of them sees them.
struct GatewayStates {
  std::uint16_t self = 0;
  std::vector<bool> is_up;
  bool is_webhook_failing = false;
  bool is_catching_up = false;  // with their ledgers
  bool is_own_disk_failing = false;
};

// The machines behind the turbines, as JSON: which hosts serve, how much redundancy is left, and
// how far apart the clocks are.
class ClusterView {
 public:
  explicit ClusterView(const Schedule& schedule);

  // From a synchronized replica. The gateway's own clock is not synchronized, but it is one
  // reference for all of them, so the reports' timestamps show the skew at no extra cost in
  // datagrams.
  void observe_time(NodeId replica, ArrayTime sent, LocalTime arrived);

  [[nodiscard]] std::string json(const Snapshot& snapshot, const GatewayStates& gateways) const;

 private:
  struct ClockReading {
    Duration offset{};
    LocalTime arrived = LocalTime::min();
  };

  const Schedule& schedule_;
  std::vector<std::array<ClockReading, replicas_per_unit>> readings_;  // by turbine
};

}  // namespace tidal::gateway
