// The processes and spare monitors that a supervisor currently has. Any thread may look one up
// while another changes the set, and a lookup never waits for a process to start or end.
#pragma once

#include <map>
#include <memory>
#include <shared_mutex>

#include "site/supervisor/child_monitor.hpp"
#include "site/supervisor/launch_plan.hpp"
#include "site/supervisor/spare_monitor_thread.hpp"

namespace tidal {

struct ChildProcess {
  explicit ChildProcess(const ProcessSpec& first) : spec(first), shared_args(first.units.size()) {}

  ProcessSpec spec;  // only for the thread that changes the set
  os::SharedArgs shared_args;
  std::optional<os::RetainedMemory> retained;  // of a plant
  PinnedMaps maps;                             // of a real plant
  std::optional<ChildMonitor> child;           // set before the process enters the table
};

using Processes = std::vector<std::shared_ptr<ChildProcess>>;

class ProcessTable {
 public:
  // Call again whenever the nodes of the process's spec change.
  void insert(const std::shared_ptr<ChildProcess>& process);
  void insert(HostId spare, std::shared_ptr<SpareMonitorThread> monitor);

  // Sends SIGTERM, waits a while, kills the remaining processes, and removes all from the table.
  void end(const Processes& processes);

  // Removes and returns the monitors of all other hosts. Their threads run until they are
  // destroyed.
  std::vector<std::shared_ptr<SpareMonitorThread>> keep_monitors(const std::vector<HostId>& spares);

  // Null if there is none.
  [[nodiscard]] std::shared_ptr<ChildProcess> find(Instance node) const;
  [[nodiscard]] std::shared_ptr<ChildProcess> find(const ProcessSpec& spec) const;
  [[nodiscard]] std::shared_ptr<SpareMonitorThread> find_monitor(HostId spare) const;

  [[nodiscard]] Processes where(const std::function<bool(const ProcessSpec&)>& chosen) const;
  [[nodiscard]] std::vector<Instance> names() const;
  [[nodiscard]] std::map<Instance, Duration> cpu_times() const;
  [[nodiscard]] bool any_refused_to_start() const;

 private:
  struct ProcessRow {
    Instance name;
    std::shared_ptr<ChildProcess> process;
  };

  mutable std::shared_mutex mutex_;
  std::map<std::string, ProcessRow> by_title_;
  std::map<Instance, std::weak_ptr<ChildProcess>> by_node_;
  std::map<Instance, Duration> cpu_of_ended_;
  std::map<HostId, std::shared_ptr<SpareMonitorThread>> monitors_;  // destroyed first
};

}  // namespace tidal
