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

#include "os/appointment.hpp"
#include "os/supervisor/core_plan.hpp"

namespace tidal::os {

class Lifeguard {
 public:
  Lifeguard(std::vector<Core> own_cores, const Timing& timing, bool keep_log)
      : own_cores_(std::move(own_cores)), timing_(timing), keep_log_(keep_log) {}

  // From now on, in all its lives. One thread at a time may call this or `finish`.
  void watch(Instance replica, const Appointment& appointment, Core home, Core refuge);

  void finish() { guards_.clear(); }

  // Every move, in order for each replica, if it was to keep a log. Read it only after `finish`.
  [[nodiscard]] const std::deque<Move>& log() const { return log_; }

 private:
  struct Ward {
    Instance node;
    const Appointment* appointment = nullptr;
    Core core = 0;
    Core other_core = 0;
    bool is_away = false;
    bool is_queued = false;
    pid_t thread = 0;  // this and `due` are as last read
    TrueTime due;
    TrueTime rescued_at;
  };

  void guard(const std::stop_token& stop, int turn);
  void patrol(TrueTime now);
  void look_at(Ward& ward);
  void enqueue(Ward& ward);
  void note_move(Ward& ward, TrueTime at);

  std::vector<Core> own_cores_;
  Timing timing_;
  bool keep_log_;
  std::mutex mutex_;  // over all below but the guards
  std::deque<Ward> wards_;
  std::deque<Ward*> queue_;
  std::deque<Move> log_;
  std::vector<std::jthread> guards_;
};

}  // namespace tidal::os
