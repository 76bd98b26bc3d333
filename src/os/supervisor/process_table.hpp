// The processes and monitors that a supervisor has just now. Any thread may look one up while
// another changes the set, and a lookup never waits for a start or an end.
#pragma once

#include <map>
#include <memory>
#include <shared_mutex>

#include "os/supervisor/keeper.hpp"
#include "os/supervisor/monitor_thread.hpp"
#include "os/supervisor/roster.hpp"

namespace tidal::os {

struct Process {
  explicit Process(const Post& first) : post(first), board(first.nodes.size()) {}

  Post post;  // only for the thread that changes the set
  BriefBoard board;
  std::optional<Keeper> keeper;  // there before it enters the table
};

using Processes = std::vector<std::shared_ptr<Process>>;

class ProcessTable {
 public:
  // Again whenever the nodes of its post change.
  void enter(const std::shared_ptr<Process>& process);
  void enter(HostId spare, std::shared_ptr<MonitorThread> monitor);

  // Asks them to end, waits a while, kills what is left, and takes them out.
  void end(const Processes& processes);

  // Takes out the monitors of all but these hosts. Their threads run until they are let go of.
  std::vector<std::shared_ptr<MonitorThread>> keep_monitors(const std::vector<HostId>& spares);

  // Null if there is none.
  [[nodiscard]] std::shared_ptr<Process> find(Instance node) const;
  [[nodiscard]] std::shared_ptr<Process> find(const Post& post) const;
  [[nodiscard]] std::shared_ptr<MonitorThread> find_monitor(HostId spare) const;

  [[nodiscard]] Processes where(const std::function<bool(const Post&)>& chosen) const;
  [[nodiscard]] std::vector<Instance> names() const;
  [[nodiscard]] std::map<Instance, Duration> cpu_times() const;
  [[nodiscard]] bool any_refused_to_start() const;

 private:
  struct Row {
    Instance name;
    std::shared_ptr<Process> process;
  };

  mutable std::shared_mutex mutex_;
  std::map<std::string, Row> by_title_;
  std::map<Instance, std::weak_ptr<Process>> by_node_;
  std::map<Instance, Duration> cpu_of_the_ended_;
  std::map<HostId, std::shared_ptr<MonitorThread>> monitors_;  // last, as they use the rest
};

}  // namespace tidal::os
