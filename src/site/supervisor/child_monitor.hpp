// Spreads a crowd of starts in a running array. A start takes milliseconds of the cores that
// gateways run on, so hundreds at once would leave operators unanswered. One host's controllers do
// not wait.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "core/base/time.hpp"
#include "os/launch_args.hpp"
#include "os/realtime.hpp"

namespace tidal {

class StartRateLimiter {
 public:
  // When a process that could start `now` is to. Any thread may ask.
  TrueTime take_turn(TrueTime now) {
    const std::scoped_lock lock{mutex_};
    last_ = std::clamp(last_ + spacing, now - at_once * spacing, now + longest_wait);
    return std::max(last_, now);
  }

 private:
  static constexpr Duration spacing = 1ms;
  static constexpr int at_once = 32;
  static constexpr Duration longest_wait = 500ms;  // by then too few are running to serve anyone

  std::mutex mutex_;
  TrueTime last_ = TrueTime::min();
};

// Sees one process through all its lives: starts it, waits for its end, and starts it again.
//
// Each keeper is a thread that sleeps in waitid. So many children start in parallel, one that is
// slow to die holds up no other, and the thread whose end would kill a child outlives that child.

class ChildMonitor {
 public:
  struct RestartRules {
    bool restart_dead = false;
    // Added to an array that runs. It waits its turn to start, and a refusal is only a death.
    bool joins_running_array = false;
  };

  // Starts the process, on `cores` until it pins itself.
  ChildMonitor(os::SpawnOptions options, std::vector<os::Core> cores, RestartRules rules,
               StartRateLimiter& start_limiter);
  ~ChildMonitor();  // kills it

  void signal(int number);
  void kill_for(Duration span);
  void restart(std::function<void()> prepare);

  // Asks it to end, for good.
  void retire();
  void await_end(std::chrono::steady_clock::time_point deadline);

  [[nodiscard]] std::optional<pid_t> pid() const;
  [[nodiscard]] Duration cpu_time() const;

  // Whether its first life ended in a complaint about its files, which another would only repeat.
  [[nodiscard]] bool refused_to_start() const;

 private:
  void monitor_child();
  std::string run_once(std::unique_lock<std::mutex>& lock);

  const os::SpawnOptions options_;
  const RestartRules rules_;
  StartRateLimiter& start_limiter_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<pid_t> pid_;  // never reaped while it is here, so it cannot name another process
  bool starting_ = true;      // from when a start is asked for until there is a pid
  bool killed_ = false;
  bool retired_ = false;
  bool refused_to_start_ = false;
  std::vector<int> signals_due_;  // sent while it was starting
  std::function<void()> prepare_;
  std::chrono::steady_clock::time_point dead_until_;
  Duration cpu_of_earlier_runs_{};

  std::thread thread_;
};

}  // namespace tidal
