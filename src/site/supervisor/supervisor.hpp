// Runs a share of an array as real processes, and collects their records.
//
// A host runs the replicas that the plan gives it, and during a stage also those that it had
// before. A spare runs a monitor, and the replicas that the monitor asks for.
//
// A process is identified by any node that it runs: a controller, a gateway, or a station of a
// plant. Children die with the supervisor,
// however it ends. All methods are thread-safe.
#pragma once

#include <sys/types.h>

#include <condition_variable>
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

  // Stops plants first, so that no turbine sees its controllers disappear. The records are then
  // complete. False if a gateway could not hand its records over to those that stay.
  bool stop();

  // Applies a new plan, keys or names. Processes are started and ended to match, and the others get
  // new launch arguments while they run. The keyring must hold every link of the share. Throws
  // InputError, with nothing changed, for anything that would also keep a supervisor from starting.
  void reload(Schedule schedule, Share share, Keyring keyring, SiteNames names = {});

  // Never blocks. Does nothing to a process that is not running. A monitor counts as a process.
  void signal(Instance node, int number);

  // Kills a process. If dead processes are restarted, this one is restarted only after `span`.
  void kill_for(Instance node, Duration span);

  // Returns at once. The process starts as soon as any killed predecessor has gone, and `prepare`
  // is called in between, on another thread. Does nothing to a process that has not been killed.
  void restart(Instance node, std::function<void()> prepare = {});

  // Takes from a plant what a loss of power would. Call it from the `prepare` of a restart.
  void erase_retained_memory(Instance node);

  [[nodiscard]] TurbineId group_of(TurbineId unit) const;  // the first unit, which names its nodes

  // One instance for each process that is meant to be running.
  [[nodiscard]] std::vector<Instance> processes() const;
  [[nodiscard]] std::optional<pid_t> pid_of(Instance node) const;
  [[nodiscard]] std::map<Instance, Duration> cpu_times() const;  // of all that have ever run
  [[nodiscard]] std::filesystem::path store_file(Instance node) const;

  // These are empty without the right to real-time priority, because nothing is pinned then.
  [[nodiscard]] std::optional<os::Core> core_of(Instance node) const;  // its home
  [[nodiscard]] std::vector<os::Core> roaming_cores() const;       // of controllers that are late
  [[nodiscard]] std::vector<os::Core> housekeeping_cores() const;  // for everything else

  // When the last of the initial turbines accepted its first command, or started in a latched stop.
  [[nodiscard]] std::optional<TrueTime> all_commanded_at() const;

  // Whether one of the initial processes rejected its files. It has said why, and is not restarted.
  [[nodiscard]] bool any_refused_to_start() const;

  [[nodiscard]] std::uint64_t records_dropped() const;

 private:
  struct SupervisorState;
  std::unique_ptr<SupervisorState> state_;
};

// Injects the faults that a demo array's gateways ask for, with real signals, and undoes each.

class DemoFaultInjector {
 public:
  // Both arguments must outlive the injector.
  DemoFaultInjector(const os::DemoMailbox& mailbox, Supervisor& supervisor);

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
