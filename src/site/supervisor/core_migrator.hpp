// Moves pinned replicas off a slow core. When a core slows down, or the hypervisor takes it away,
// some fifty replicas fail together, and every unit that was already one replica short stops.
//
// Once a slot, the migrator looks for replicas that are at least a slot late. It moves each to its
// other core if that core has far fewer late replicas, and wakes it with a signal, because its
// timer is still on the slow core. A second later it moves the replica back. While all replicas are
// on time, the migrator only reads shared memory.
//
// The kernel cannot move a thread that is running on a stalled core, and blocks the caller. So the
// migrator has two threads, which take alternate slots and share one queue. See
// journal/slow-cores.md.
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

  // Watches the replica from now on, across restarts. Only one thread at a time may call this or
  // `finish`.
  void watch(Instance replica, const os::WakeDeadline& wake_deadline, os::Core home,
             os::Core fallback);

  void finish() { threads_.clear(); }

  // With `keep_log`, every move, in order for each replica. Read it only after `finish`.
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
  std::mutex mutex_;  // guards the next three members
  std::deque<MonitoredThread> replicas_;
  std::deque<MonitoredThread*> queue_;
  std::deque<CoreMove> log_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidal
