// A pinned replica is the prisoner of its core. When that core crawls, or the hypervisor takes it
// away, some fifty replicas fail together, and every unit that was already short of one stops.
//
// So the lifeguard looks once a slot for replicas that are a slot late. It moves each to its other
// core, if that is much less behind, and wakes it there: its timer is still on the bad core. A
// second later it brings the replica home. While all are on time it only reads.
//
// The kernel cannot move a thread that is running on a stalled core, and makes the caller wait. So
// there are two guards, who take turns and share one queue. See journal/slow-cores.md.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "os/realtime.hpp"
#include "site/supervisor/core_plan.hpp"

namespace tidal {

class CoreMigrator {
 public:
  CoreMigrator(std::vector<os::Core> own_cores, const Timing& timing, bool keep_log)
      : own_cores_(std::move(own_cores)), timing_(timing), keep_log_(keep_log) {}

  // From now on, in all its lives. One thread at a time may call this or `finish`.
  void watch(Instance replica, const os::WakeDeadline& wake_deadline, os::Core home,
             os::Core fallback);

  void finish() { threads_.clear(); }

  // Every move, in order for each replica, if it was to keep a log. Read it only after `finish`.
  [[nodiscard]] const std::deque<CoreMove>& log() const { return log_; }

 private:
  struct MonitoredThread {
    Instance node;
    const os::WakeDeadline* wake_deadline = nullptr;
    os::Core core = 0;
    os::Core other_core = 0;
    bool is_on_fallback = false;
    bool is_queued = false;
    pid_t thread = 0;  // this and `due` are as last read
    TrueTime due;
    TrueTime moved_at;
  };

  void run(const std::stop_token& stop, int turn);
  void choose_moves(TrueTime now);
  void refresh(MonitoredThread& replica);
  void enqueue(MonitoredThread& replica);
  void record_move(MonitoredThread& replica, TrueTime at);

  std::vector<os::Core> own_cores_;
  Timing timing_;
  bool keep_log_;
  std::mutex mutex_;  // over all below but the guards
  std::deque<MonitoredThread> replicas_;
  std::deque<MonitoredThread*> queue_;
  std::deque<CoreMove> log_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidal
