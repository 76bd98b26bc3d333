// Gives a lane its core back, or another one. Once a slot the guardian looks for lanes that are at
// least a slot late. While there are none, it only reads shared memory. There are three causes:
//
//   - One replica does not finish its wake. It is demoted, so that it runs only when its neighbours
//     do not, until it has been moderate for a while. Its mailbox shows which it is or, if that
//     lies, its CPU time does.
//   - The core is slow, or the hypervisor has taken it. The lane and its replicas are moved to
//     another core for a second. A signal wakes the lane there, as its timer stays behind.
//   - The core is busy with its own lanes, which a CorePace tells from the last case. If that
//     lasts, one lane goes to a core with room. Otherwise nothing is moved, since a move would only
//     add work, and the lanes shed units.
//
// A lane goes to its fallback core or, if that has no room, to a relief core that has no lane.
//
// The kernel cannot move a thread that is running on a stalled core, and blocks the caller. So the
// guardian has two threads, which take alternate slots. See journal/slow-cores.md and
// journal/communication-controller.md.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "core/link/core_pace.hpp"
#include "os/lane.hpp"
#include "site/supervisor/core_plan.hpp"

namespace tidal {

// A process's id, or zero while it is not running.
using SharedPid = std::atomic<pid_t>;

class LaneGuardian {
 public:
  LaneGuardian(std::vector<os::Core> own_cores, const Timing& timing, bool keep_log,
               std::vector<os::Core> relief_cores = {});

  // These two watch from now on, across restarts. Only one thread at a time may call them or
  // `finish`.
  void watch_lane(Address lane, const os::LaneStatus& status, const SharedPid& process,
                  os::Core home, std::optional<os::Core> fallback);
  void watch_replica(Address lane, Instance replica, const os::Mailbox& mailbox,
                     const SharedPid& process, std::size_t units = 1);

  void finish() { threads_.clear(); }

  // With `keep_log`, every move, in order for each replica. Read it only after `finish`.
  [[nodiscard]] const std::deque<CoreMove>& log() const { return log_; }

 private:
  struct GuardedReplica {
    Instance node;
    const os::Mailbox* mailbox = nullptr;
    const SharedPid* process = nullptr;
    os::Core core = 0;
    int weight = 1;  // see wake_weight
    std::uint64_t seen_working_on = os::Mailbox::asleep;
    pid_t started = 0;  // the process that is known to have done its own pinning
    std::uint32_t seen_answered = 0;
    Duration cpu_time{};  // when its lane was last searched
  };

  struct GuardedLane {
    const os::LaneStatus* status = nullptr;
    const SharedPid* process = nullptr;
    os::Core home = 0;
    os::Core fallback = home;
    os::Core core = home;
    pid_t thread = 0;  // as last read
    bool is_moving = false;
    std::uint64_t turns = 0;
    TrueTime turned_at{};    // when that count was seen to change
    TrueTime searched_at{};  // for a replica that spins
    TrueTime moved_at{};
    std::optional<std::uint64_t> turns_at_move{};
    CycleQuota moves{};
    std::vector<GuardedReplica> replicas{};
  };

  struct GuardedCore {
    CorePace pace;
    bool has_late_lane = false;
    TrueTime last_late{};     // by a slot
    TrueTime last_suspect{};  // when a replica of a late lane was last found in a wake
  };

  struct Demotion {
    GuardedReplica replica;  // as it was then
    bool is_reviewed = false;
    pid_t pid = 0;
    int priority = 0;  // to restore
    TrueTime reviewed_at;
    Duration cpu_time{};  // by then
  };

  void run(const std::stop_token& stop, int turn);
  static Duration lateness_of(const GuardedLane& lane, TrueTime now);
  void measure_cores(TrueTime now);
  int count_wakes_on(os::Core core);
  void look_at_late_lanes(TrueTime now);
  void demote_if_stuck(GuardedReplica& replica, TrueTime now);
  void demote_spinners(GuardedLane& lane, TrueTime now);
  void demote(const GuardedReplica& replica, pid_t pid, int priority, TrueTime now);
  bool restore_if_moderate(Demotion& demotion, TrueTime now) const;
  [[nodiscard]] os::Core best_core_for(const GuardedLane& lane, TrueTime now) const;
  [[nodiscard]] bool is_empty(os::Core core) const;
  [[nodiscard]] bool has_room(os::Core core, const GuardedLane& lane, TrueTime now) const;
  void move(GuardedLane& lane, os::Core to, std::unique_lock<std::mutex>& lock);
  static void fetch_new_replica(GuardedLane& lane, std::unique_lock<std::mutex>& lock);

  std::vector<os::Core> own_cores_;
  std::vector<os::Core> relief_cores_;
  Timing timing_;
  bool keep_log_;
  std::mutex mutex_;  // guards all that follows, but the threads
  std::map<Address, GuardedLane> lanes_;
  std::map<os::Core, GuardedCore> cores_;
  std::vector<Demotion> demotions_;
  std::deque<CoreMove> log_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidal
