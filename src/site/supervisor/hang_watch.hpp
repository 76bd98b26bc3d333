// Kills a replica or a communication controller that has hung, so that it is started again. It also
// says in the log when a lane is running out of CPU.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "os/lane.hpp"
#include "site/supervisor/lane_guardian.hpp"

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

// A lane that has been paused reports the pause as work, in its next measurement. So only a load
// that lasts through several measurements is worth a warning.
class LoadWarningTimer {
 public:
  bool is_due(std::uint64_t turns, int busy_percent);

 private:
  std::uint64_t turns_ = 0;
  int busy_polls_ = 0;
  int polls_until_next_ = 0;
};

class HangWatch {
 public:
  // `kill` is called on the watch's own thread.
  HangWatch(std::vector<os::Core> cores, std::function<void(Instance)> kill);

  void watch_lane(Instance controller, Address lane, const os::LaneStatus& status,
                  const SharedPid& process);
  void watch_replica(Instance replica, const os::Mailbox& mailbox, const SharedPid& process);

  void finish() { thread_ = {}; }

 private:
  struct TimedLane {
    Address address;
    const os::LaneStatus* status = nullptr;
    HangTimer timer{};
    LoadWarningTimer warning{};
  };

  struct TimedReplica {
    Instance replica;
    const os::Mailbox* mailbox = nullptr;
    const SharedPid* process = nullptr;
    StartTimer start{};
    HangTimer timer{};
  };

  struct TimedController {
    const SharedPid* process = nullptr;
    StartTimer start{};
    std::vector<TimedLane> lanes;
  };

  void poll();
  static bool has_hung(TimedController& controller);
  static bool has_hung(TimedReplica& replica);
  static void warn_if_short_of_cpu(HostId host, TimedLane& lane);

  std::function<void(Instance)> kill_;
  std::mutex mutex_;  // guards the two lists
  std::map<Instance, TimedController> controllers_;
  std::vector<TimedReplica> replicas_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

}  // namespace tidal
