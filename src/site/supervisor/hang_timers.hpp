// Tell when a process has hung, and when a lack of CPU is worth a warning. ControllerWatch polls
// them.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>

#include "core/base/time.hpp"

namespace tidal {

// Counts polls and not time, so that a supervisor that was itself paused blames nobody.
class HangTimer {
 public:
  static constexpr Duration poll_period = 250ms;
  // Ten seconds: longer than any stall that passes by itself, such as a live migration.
  static constexpr int polls_to_hang = 40;

  // `task` identifies what the process is working on, if anything. Returns true once for each hang.
  bool has_hung(std::optional<std::uint64_t> task) {
    polls_ = task && task == task_ ? polls_ + 1 : 0;
    task_ = task;
    return polls_ == polls_to_hang;
  }

 private:
  std::optional<std::uint64_t> task_;
  int polls_ = 0;
};

struct ProcessActivity {
  bool needs_cpu_or_disk = false;  // its first thread is using one, or waits for it
  Duration cpu_time{};
  bool needs_cpu = false;
  bool is_stopped = false;  // by a signal
  int core = -1;            // on which that thread last ran, or is waiting to
};

ProcessActivity activity_of(pid_t process);

// Times each process from its start to its first progress. Among a thousand others, or on a slow
// disk, that may take any time. So a start has hung only once it has slept for ten seconds, or has
// computed for as long. The next then gets twice that, so that any start which can end does.
class StartTimer {
 public:
  using Probe = std::function<ProcessActivity(pid_t)>;

  // Call this at every poll. `process` is zero while none runs.
  bool is_starting(pid_t process, std::uint64_t progress);

  // Call this at each poll at which a starting process has work. Returns true once for each hang.
  bool has_hung(const Probe& probe = activity_of);

 private:
  pid_t process_ = 0;
  std::optional<std::uint64_t> progress_at_start_;  // until there is more
  int sleeping_polls_ = 0;
  int allowed_polls_ = HangTimer::polls_to_hang;
  bool has_rung_ = false;
};

// Only a load that lasts through several measurements is worth a warning.
class LoadWarningTimer {
 public:
  bool is_due(int busy_percent);

 private:
  int busy_polls_ = 0;
  int polls_until_next_ = 0;
};

}  // namespace tidal
