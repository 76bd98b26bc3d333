// Runs a share of an array as real processes, and collects their records.
//
// A host runs the replicas that the plan gives it, and while a stage is in progress those that it
// had before. A spare runs a monitor, and the replicas that the monitor asks for.
//
// A process is named by an instance that it runs: a replica, a gateway, or any turbine of a plant.
// Children die with the supervisor however it ends. Any thread may call anything here.
#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <thread>

#include "os/demo_mailbox.hpp"
#include "site/supervisor/core_plan.hpp"
#include "site/supervisor/launch_plan.hpp"

namespace tidal {

class Supervisor {
 public:
  // Starts every process of the share. Throws InputError, with nothing left running, if a port is
  // taken, a folder is unusable or a program is missing.
  explicit Supervisor(const LaunchPlan& launch);
  ~Supervisor();

  // Stops plants first, so that no turbine sees its controllers go. The records are then complete.
  void stop();

  // Puts a new plan or new keys in force. Processes are started and ended to match, and the rest
  // are given their new briefs as they run. The keyring must hold every link of the share. Throws
  // InputError, with nothing changed, for what would also have kept a supervisor from starting.
  void reload(Schedule schedule, Share share, Keyring keyring);

  // Never blocks. Does nothing to a process that is not running. A monitor counts as a process.
  void signal(Instance node, int number);

  // Where the dead are restarted, this one stays dead for `span` first.
  void kill_for(Instance node, Duration span);

  // Returns at once. The process starts as soon as any killed predecessor has gone, and `prepare`
  // is called in between, on another thread. Does nothing to a process that has not been killed.
  void restart(Instance node, std::function<void()> prepare = {});

  // One instance for each process that is meant to be running.
  [[nodiscard]] std::vector<Instance> processes() const;
  [[nodiscard]] std::optional<pid_t> pid_of(Instance node) const;
  [[nodiscard]] std::map<Instance, Duration> cpu_times() const;  // of all that have ever run
  [[nodiscard]] std::filesystem::path store_file(Instance replica) const;

  // These are empty without the right to real-time priority, when nothing is pinned. All instances
  // of a seat have the same cores.
  [[nodiscard]] std::optional<os::Core> core_of(NodeId node) const;  // of a replica or a turbine
  [[nodiscard]] std::optional<os::Core> fallback_of(NodeId node) const;
  [[nodiscard]] std::vector<os::Core> housekeeping_cores() const;  // for everything else

  // Of replicas between their two cores, in order. Only for a drill, once it has stopped.
  [[nodiscard]] const std::deque<CoreMove>& moves() const;

  // When the last of its first turbines took its first command, or woke to a latched stop.
  [[nodiscard]] std::optional<TrueTime> all_commanded_at() const;

  // Of its first processes. Such a one has said why, and is not started again.
  [[nodiscard]] bool any_refused_to_start() const;

  [[nodiscard]] std::uint64_t records_dropped() const;

 private:
  struct SupervisorState;
  std::unique_ptr<SupervisorState> state_;
};

// Plays the faults that a demo array's gateways ask for, with real signals, and undoes each.

class DemoFaultInjector {
 public:
  // Both must outlive it.
  DemoFaultInjector(const os::DemoMailbox& block, Supervisor& supervisor);

 private:
  void inject(const os::DemoFault& fault, const std::stop_token& stop);
  void signal_host(HostId host, int number);
  void sleep_for(Duration span, const std::stop_token& stop);

  Supervisor& supervisor_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

}  // namespace tidal
