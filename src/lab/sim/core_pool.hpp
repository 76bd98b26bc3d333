// Cores that several simulated processes share, as under Linux's SCHED_FIFO. Those of the best
// precedence run, and take a core from any other at once. Equals run until they sleep, in the order
// in which they woke. So one process's extra work makes others late, and their lateness may make
// more work.
#pragma once

#include <algorithm>
#include <vector>

#include "lab/sim/event_queue.hpp"

namespace tidal::lab::sim {

// Neither call may use the pool.
class CoreUser {
 public:
  virtual ~CoreUser() = default;

  // A core is this user's until it leaves or is preempted.
  virtual void on_core() = 0;
  // It has lost its core, and waits for another.
  virtual void on_preempted() = 0;
};

class CorePool {
 public:
  CorePool(const EventQueue& clock, std::size_t cores) : clock_(clock), cores_(cores) {}

  // Calls `on_core` at once or later. The lower precedence goes first.
  void ask(CoreUser& user, int precedence) {
    settle();
    const auto after_equals = std::ranges::upper_bound(users_, precedence, {}, &Claim::precedence);
    const auto place = static_cast<std::size_t>(after_equals - users_.begin());
    users_.insert(after_equals, {&user, precedence});
    if (place >= cores_) return;
    if (users_.size() > cores_) users_[cores_].user->on_preempted();
    user.on_core();
  }

  // Gives up the core, or the wait for it.
  void leave(CoreUser& user) {
    const auto place = std::ranges::find(users_, &user, &Claim::user);
    if (place == users_.end()) return;
    settle();
    const bool was_running = static_cast<std::size_t>(place - users_.begin()) < cores_;
    users_.erase(place);
    if (was_running && users_.size() >= cores_) users_[cores_ - 1].user->on_core();
  }

  // For how long its cores have had a user, all together.
  [[nodiscard]] Duration busy() const {
    const auto running = static_cast<std::int64_t>(std::min(users_.size(), cores_));
    return busy_ + running * (clock_.now() - settled_at_);
  }

 private:
  struct Claim {
    CoreUser* user = nullptr;
    int precedence = 0;
  };

  void settle() {
    busy_ = busy();
    settled_at_ = clock_.now();
  }

  const EventQueue& clock_;
  std::size_t cores_;
  std::vector<Claim> users_;  // the first `cores_` are running
  TrueTime settled_at_;
  Duration busy_{};
};

}  // namespace tidal::lab::sim
