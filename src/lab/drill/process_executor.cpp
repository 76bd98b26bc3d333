#include "lab/drill/process_executor.hpp"

#include <sys/wait.h>

#include <csignal>
#include <utility>

namespace tidal::lab {
namespace {

// For a process that is a few instructions from stopping itself, even if its core has stalled.
void await_stop(pid_t process) {
  const TrueTime deadline = os::true_now() + 100ms;
  siginfo_t stop{};
  while (::waitid(P_PID, static_cast<id_t>(process), &stop, WSTOPPED | WNOHANG | WNOWAIT) == 0 &&
         stop.si_pid == 0 && os::true_now() < deadline) {
    os::sleep_until(os::true_now() + 20us);
  }
}

}  // namespace

std::optional<Seat> ProcessExecutor::leader_of(TurbineId turbine) {
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    const NodeId replica = NodeId::replica(turbine, seat);
    const os::LabPanel& panel = rig_.lab.panel(replica);
    const bool halted = killed_at_.contains(replica) || paused_.contains(replica) ||
                        (armed_.contains(replica) && !panel.stop_before_command);
    if (panel.leading && !halted) return seat;
  }
  return std::nullopt;
}

void ProcessExecutor::signal(const Nodes& nodes, int number) {
  crew_.for_each(nodes, [&](NodeId node) { rig_.supervisor.signal(node, number); });
}

void ProcessExecutor::kill(const Nodes& nodes) {
  const TrueTime time = now();
  signal(nodes, SIGKILL);
  for (const NodeId node : nodes) {
    killed_at_[node] = time;
    paused_.erase(node);
    armed_.erase(node);
    rig_.lab.panel(node).stop_before_command = false;
  }
}

void ProcessExecutor::start(const Nodes& nodes, DiskFate disk) {
  crew_.for_each(nodes, [&](NodeId node) {
    if (!node.is_replica()) return rig_.supervisor.restart(node);
    rig_.lab.panel(node).leading = false;
    rig_.supervisor.restart(
        node, [&disks = rig_.disks, file = rig_.supervisor.store_file(node), node, disk,
               killed_at = killed_at_.at(node)] { disks.spoil(node, file, disk, killed_at); });
  });
  for (const NodeId node : nodes) killed_at_.erase(node);
}

void ProcessExecutor::pause(const Nodes& nodes) {
  signal(nodes, SIGSTOP);
  paused_.insert(nodes.begin(), nodes.end());
}

void ProcessExecutor::pause_before_send(const Nodes& replicas) {
  for (const NodeId replica : replicas) rig_.lab.panel(replica).stop_before_command = true;
  armed_.insert(replicas.begin(), replicas.end());
}

void ProcessExecutor::resume(const Nodes& nodes) {
  for (const NodeId node : nodes) {
    if (armed_.erase(node) != 0) disarm(node);
  }
  signal(nodes, SIGCONT);
  for (const NodeId node : nodes) paused_.erase(node);
}

// A replica that has already read the order is about to stop itself. A SIGCONT that came before
// that would be lost, and it would stay stopped.
void ProcessExecutor::disarm(NodeId replica) {
  if (rig_.lab.panel(replica).stop_before_command.exchange(false)) return;
  if (const auto process = rig_.supervisor.pid_of(replica)) await_stop(*process);
}

void ProcessExecutor::install(const Nodes& nodes, Formats build) {
  for (const NodeId node : nodes) rig_.lab.panel(node).older_build = build == older_build;
}

void ProcessExecutor::flip_state_bit(NodeId replica, std::size_t bit, bool anywhere) {
  os::LabPanel& panel = rig_.lab.panel(replica);
  panel.flipped_bit = static_cast<std::uint32_t>(bit);
  panel.flips_anywhere = anywhere;
  ++panel.flips;
  ++panel.changes;
}

void ProcessExecutor::step_clock(NodeId node, Duration step) {
  os::LabPanel& panel = rig_.lab.panel(node);
  panel.clock_stepped = panel.clock_stepped.load() + step;
  ++panel.changes;
}

void ProcessExecutor::set_drift(NodeId node, double drift_ppm) {
  os::LabPanel& panel = rig_.lab.panel(node);
  panel.drift_ppm = drift_ppm;
  panel.drift_forced = true;
  ++panel.changes;
}

void ProcessExecutor::set_disk(NodeId replica, const DiskTrouble& trouble) {
  os::LabPanel& panel = rig_.lab.panel(replica);
  panel.disk_delay = trouble.delay;
  panel.disk_fault = trouble.full      ? os::DiskFault::full
                     : trouble.failing ? os::DiskFault::failing
                                       : os::DiskFault::none;
}

void ProcessExecutor::set_sensor(TurbineId turbine, SensorFault fault) {
  rig_.lab.panel(NodeId::turbine(turbine)).sensor_fault = fault;
}

// An ordinary hog is on every core that the node can use. A thief makes just one core slow.
void ProcessExecutor::set_hog(NodeId node, std::optional<verb::CpuHog> hog) {
  auto& cores = hogged_[node];
  for (const auto core : std::exchange(cores, {})) hogs_.set(core, std::nullopt);
  if (!hog) return;
  cores.push_back(rig_.supervisor.core_of(node));
  const auto refuge = rig_.supervisor.refuge_of(node);
  if (refuge && hog->steal_percent == 0) cores.push_back(refuge);
  for (const auto core : cores) hogs_.set(core, hog);
}

}  // namespace tidal::lab
