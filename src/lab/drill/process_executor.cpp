#include "lab/drill/process_executor.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <utility>

namespace tidal::lab {
namespace {

// Waits for a process that is a few instructions from stopping itself, even if its core has
// stalled.
void await_stop(pid_t process) {
  const TrueTime deadline = os::true_now() + 100ms;
  siginfo_t stop{};
  while (::waitid(P_PID, static_cast<id_t>(process), &stop, WSTOPPED | WNOHANG | WNOWAIT) == 0 &&
         stop.si_pid == 0 && os::true_now() < deadline) {
    os::sleep_until(os::true_now() + 20us);
  }
}

}  // namespace

std::optional<ReplicaIndex> ProcessExecutor::leader_of(TurbineId turbine) {
  const UnitHosts hosts = hosts_of_unit(turbine);
  const TurbineId first = parts_.last_plan.units[turbine].group.first;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Instance replica{{first, index}, hosts[index]};
    const os::FaultControls& controls = parts_.lab.controls(replica);
    const bool halted =
        controls.held_by != 0 || (armed_.contains(replica) && !controls.stop_before_command);
    if ((controls.units_led >> (turbine - first) & 1U) != 0 && !halted) return index;
  }
  return std::nullopt;
}

// While a group moves, this names the host that its first units have moved to.
UnitHosts ProcessExecutor::hosts_of_unit(TurbineId turbine) {
  UnitHosts hosts{};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const HostId first = parts_.last_plan.units[turbine].replicas[index].first_host;
    const auto rank = [&](Instance each) {
      return std::pair{parts_.lab.controls(each).assigned_since.load(), each.host == first};
    };
    const NodeId node = parts_.last_plan.node_of(NodeId{turbine, index});
    const std::span instances{std::ranges::lower_bound(parts_.everyone, node, {}, &Instance::node),
                              std::ranges::upper_bound(parts_.everyone, node, {}, &Instance::node)};
    hosts[index] = std::ranges::max(instances, {}, rank).host;
  }
  return hosts;
}

void ProcessExecutor::signal(const Instances& instances, int number) {
  pool_.for_each(instances, [&](Instance each) {
    parts_.lab.controls(each).held_by = number == SIGCONT ? 0 : number;
    parts_.supervisor.signal(each, number);
  });
}

// A plant that is warned ends by itself. It is told first, so that it sees no replica die.
void ProcessExecutor::kill(const Instances& instances, bool warning) {
  const TrueTime time = now();
  Instances unwarned;
  for (const Instance each : instances) {
    if (!warning || !each.node.is_turbine()) {
      unwarned.push_back(each);
      continue;
    }
    parts_.lab.controls(each).held_by = SIGKILL;
    for (const int number : {SIGPWR, SIGCONT}) parts_.supervisor.signal(each, number);
  }
  signal(unwarned, SIGKILL);
  for (const Instance each : instances) {
    killed_at_[each] = time;
    armed_.erase(each);
    parts_.lab.controls(each).stop_before_command = false;
  }
}

void ProcessExecutor::start(const Instances& instances, DiskFate disk) {
  const Instances processes = as_set(parts_.supervisor.processes());
  pool_.for_each(instances, [&](Instance each) {
    parts_.lab.controls(each).held_by = 0;
    // A plant is started through its first group, so that its disk is damaged only once.
    if (each.node.is_turbine() && !contains(processes, each)) return;
    if (!each.node.is_replica() && !each.node.is_turbine()) return parts_.supervisor.restart(each);
    parts_.lab.controls(each).leading = false;
    parts_.lab.controls(each).units_led = 0;
    parts_.supervisor.restart(each, [&disks = parts_.disks, &supervisor = parts_.supervisor, each,
                                     disk, killed_at = killed_at_.at(each)] {
      disks.apply(each, supervisor.store_file(each), disk, killed_at);
      if (disk != DiskFate::keep) supervisor.erase_retained_memory(each);
    });
  });
  for (const Instance each : instances) killed_at_.erase(each);
}

void ProcessExecutor::pause(const Instances& instances) { signal(instances, SIGSTOP); }

void ProcessExecutor::pause_before_send(const Instances& instances) {
  for (const Instance replica : instances) parts_.lab.controls(replica).stop_before_command = true;
  armed_.insert(instances.begin(), instances.end());
}

void ProcessExecutor::resume(const Instances& instances) {
  for (const Instance each : instances) {
    if (armed_.erase(each) != 0) disarm(each);
  }
  signal(instances, SIGCONT);
}

// A replica that has already read the flag is about to stop itself. A SIGCONT that came before that
// would be lost, and the replica would stay stopped.
void ProcessExecutor::disarm(Instance replica) {
  if (parts_.lab.controls(replica).stop_before_command.exchange(false)) return;
  if (const auto process = parts_.supervisor.pid_of(replica)) await_stop(*process);
}

void ProcessExecutor::flip_state_bit(Instance controller, TurbineId unit, std::size_t bit,
                                     bool anywhere) {
  os::FaultControls& controls = parts_.lab.controls(controller);
  controls.flipped_unit = unit;
  controls.flipped_bit = static_cast<std::uint32_t>(bit);
  controls.flips_anywhere = anywhere;
  ++controls.flips;
  ++controls.changes;
}

void ProcessExecutor::step_clock(Instance instance, Duration step) {
  os::FaultControls& controls = parts_.lab.controls(instance);
  controls.clock_stepped = controls.clock_stepped.load() + step;
  ++controls.changes;
}

void ProcessExecutor::set_drift(Instance instance, double drift_ppm) {
  os::FaultControls& controls = parts_.lab.controls(instance);
  controls.drift_ppm = drift_ppm;
  controls.drift_forced = true;
  ++controls.changes;
}

void ProcessExecutor::set_disk(Instance instance, const DiskTrouble& trouble) {
  os::FaultControls& controls = parts_.lab.controls(instance);
  controls.disk_delay = trouble.delay;
  controls.disk_fault = trouble.full      ? os::DiskFault::full
                        : trouble.failing ? os::DiskFault::failing
                                          : os::DiskFault::none;
}

void ProcessExecutor::set_sensor(TurbineId turbine, SensorFault fault) {
  const TurbineId first = parts_.last_plan.units[turbine].group.first;
  parts_.lab.controls({NodeId::turbine(first)}).sensor_faults.at(turbine - first) = fault;
}

// The hog takes the node's home core.
void ProcessExecutor::set_hog(Instance instance, std::optional<verb::CpuHog> hog) {
  if (const auto earlier = hogged_.extract(instance)) hogs_.set(earlier.mapped(), std::nullopt);
  if (hog) hogs_.set(hogged_[instance] = parts_.supervisor.core_of(instance), hog);
}

}  // namespace tidal::lab
