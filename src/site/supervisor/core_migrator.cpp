#include "site/supervisor/core_migrator.hpp"

#include <unistd.h>

#include <utility>

#include "os/clocks.hpp"

namespace tidal {
namespace {

constexpr int thread_count = 2;
constexpr int slots_to_catch_up = 2;  // after a move, before the replica may be moved again
constexpr Duration time_on_fallback = 1s;

// A replica that is later than this is dead or paused, and says nothing about its core.
constexpr int cycles_to_give_up = 3;

}  // namespace

void CoreMigrator::watch(Instance replica, const os::WakeDeadline& wake_deadline, os::Core home,
                         os::Core fallback) {
  {
    const std::scoped_lock lock{mutex_};
    replicas_.push_back({replica, &wake_deadline, home, fallback});
  }
  for (int turn = static_cast<int>(threads_.size()); turn < thread_count; ++turn) {
    const os::Core core = own_cores_[own_cores_.size() - 1 - turn % own_cores_.size()];
    threads_.emplace_back([this, core, turn](const std::stop_token& stop) {
      if (os::raise_to_real_time(os::migrator_priority) && os::pin_to({core})) run(stop, turn);
    });
  }
}

void CoreMigrator::run(const std::stop_token& stop, int turn) {
  while (!stop.stop_requested()) {
    const Duration offset = turn * timing_.slot;
    os::sleep_until(rounded_up(os::true_now() - offset, thread_count * timing_.slot) + offset);
    std::unique_lock lock{mutex_};
    choose_moves(os::true_now());
    while (!queue_.empty()) {
      MonitoredThread& replica = *queue_.front();  // only its dequeuer touches a queued replica
      queue_.pop_front();
      lock.unlock();
      const TrueTime before = os::true_now();
      const bool moved = os::pin_to({replica.other_core}, replica.thread);
      if (moved) ::tgkill(replica.thread, replica.thread, os::wake_signal);
      const TrueTime at = replica.wake_deadline->moved_by(before, os::true_now());
      lock.lock();
      if (moved) record_move(replica, at);
      replica.is_queued = false;
    }
  }
}

void CoreMigrator::choose_moves(TrueTime now) {
  std::map<os::Core, int> late_on;
  std::vector<MonitoredThread*> late;
  std::vector<MonitoredThread*> returning;
  for (MonitoredThread& replica : replicas_) {
    if (replica.is_queued || now < replica.due + timing_.slot) continue;
    refresh(replica);
    if (now < replica.due) {
      if (replica.is_on_fallback && now > replica.moved_at + time_on_fallback) {
        returning.push_back(&replica);
      }
    } else if (now >= replica.due + timing_.slot &&
               now < replica.due + cycles_to_give_up * timing_.cycle) {
      ++late_on[replica.core];
      late.push_back(&replica);
    }
  }
  // If all cores are equally late, moving would only add to their work.
  for (MonitoredThread* replica : late) {
    const bool is_better = 2 * late_on[replica->other_core] < late_on[replica->core];
    if (!is_better || now < replica->moved_at + slots_to_catch_up * timing_.slot) continue;
    replica->moved_at = now;
    enqueue(*replica);
  }
  for (MonitoredThread* replica : returning) {
    if (late_on[replica->other_core] == 0) enqueue(*replica);
  }
}

void CoreMigrator::refresh(MonitoredThread& replica) {
  replica.due = replica.wake_deadline->due;
  const pid_t thread = replica.wake_deadline->thread;
  const bool has_restarted = std::exchange(replica.thread, thread) != thread;
  if (has_restarted && replica.is_on_fallback) {
    record_move(replica, os::true_now());  // a new process pins itself to its home core
  }
}

void CoreMigrator::enqueue(MonitoredThread& replica) {
  replica.is_queued = true;
  queue_.push_back(&replica);
}

void CoreMigrator::record_move(MonitoredThread& replica, TrueTime at) {
  if (keep_log_) log_.push_back({at, replica.node, replica.core, replica.other_core});
  std::swap(replica.core, replica.other_core);
  replica.is_on_fallback = !replica.is_on_fallback;
}

}  // namespace tidal
