// Runs one child process: starts it, waits for it to end, and restarts it.
//
// Each child has its own monitor thread. So many children start in parallel, a child that is slow
// to die delays no other, and the thread whose end would kill the child (see os::spawn) outlives
// it.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "core/base/time.hpp"
#include "os/launch_args.hpp"
#include "os/realtime.hpp"

namespace tidal {

// Spreads out a burst of starts in a running array. A start takes milliseconds of CPU on the cores
// that gateways use, so hundreds at once would leave operators unanswered. A burst the size of one
// host's controllers does not wait.
class StartRateLimiter {
 public:
  // When a process that is ready at `now` may start. Any thread may call this.
  TrueTime take_turn(TrueTime now) {
    const std::scoped_lock lock{mutex_};
    last_ = std::clamp(last_ + spacing, now - burst * spacing, now + longest_wait);
    return std::max(last_, now);
  }

 private:
  static constexpr Duration spacing = 1ms;
  static constexpr int burst = 32;
  // With a longer queue than this, too few replicas are running to serve any operator.
  static constexpr Duration longest_wait = 500ms;

  std::mutex mutex_;
  TrueTime last_ = TrueTime::min();
};

class ChildMonitor {
 public:
  struct RelaunchRules {
    bool restart_dead = false;
    // Its first start is rate-limited too, and exit status 2 counts as an ordinary death.
    bool joins_running_array = false;
    std::function<void()> before_each_start;
    std::atomic<pid_t>* shared_pid = nullptr;  // gets each pid, for threads that may not wait
    // Is told whether the process failed by itself: it crashed, or was killed because it spun.
    std::function<void(bool is_own_fault)> after_each_end{};
  };

  // Starts the process, which runs on `cores` until it pins itself.
  ChildMonitor(os::SpawnOptions options, std::vector<os::Core> cores, RelaunchRules rules,
               StartRateLimiter& start_limiter);
  ~ChildMonitor();  // kills the process

  void signal(int number);
  void kill_for(Duration span);
  // Does nothing unless the process would be restarted, or if `signal` has paused it.
  void kill_as_hung();
  void restart(std::function<void()> prepare);

  // Sends SIGTERM, and stops restarting the process.
  void retire();
  void await_end(std::chrono::steady_clock::time_point deadline);

  [[nodiscard]] std::optional<pid_t> pid() const;
  [[nodiscard]] Duration cpu_time() const;

  // Whether the first run rejected its files or arguments, in which case a restart would not help.
  [[nodiscard]] bool refused_to_start() const;

  // Whether its last run ended in some other way than by obeying SIGTERM.
  [[nodiscard]] bool has_failed() const;

 private:
  void monitor_child();
  std::string run_once(std::unique_lock<std::mutex>& lock);

  const os::SpawnOptions options_;
  const RelaunchRules rules_;
  StartRateLimiter& start_limiter_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<pid_t> pid_;  // not reaped while set, so the pid cannot be reused
  bool starting_ = true;      // from when a start is requested until there is a pid
  bool killed_ = false;
  bool is_paused_ = false;
  bool is_spinning_ = false;  // as it was killed for a hang. A process that was paused is not
  bool retired_ = false;
  bool refused_to_start_ = false;
  bool has_failed_ = false;
  std::vector<int> signals_due_;  // to be delivered once the process has started
  std::function<void()> prepare_;
  std::chrono::steady_clock::time_point dead_until_;
  Duration cpu_of_earlier_runs_{};

  std::thread thread_;
};

}  // namespace tidal
