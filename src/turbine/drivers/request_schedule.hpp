// Shares one connection between demands and readings.
//
// Two times are running: the device's watchdog, and the age of each value. The rule is that no
// request may use up either. So a demand goes before a read that would make it late, and a reply
// that is overdue is given up for lost while there is still time to ask again.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "core/sensors/signal_set.hpp"

namespace tidal {

class RequestSchedule {
 public:
  using Instant = std::chrono::steady_clock::time_point;

  explicit RequestSchedule(Duration watchdog) : watchdog_(watchdog) {}

  // The most that is planned from one heartbeat to the next.
  [[nodiscard]] Duration longest_beat() const { return watchdog_ * 9 / 10; }

  // Call the first after a poll in which every request was answered.
  void on_poll(Duration slowest_reply) {
    reply_ = slowest_reply;
    has_poll_failed_ = false;
  }
  void on_poll_failed() { has_poll_failed_ = true; }

  void on_demand_taken(Instant began, Instant now) {
    last_beat_ = now - beat_at_.value_or(now);
    beat_at_ = tried_at_ = now;
    write_ = now - began;
  }
  void on_write_failed(Instant now) {
    tried_at_ = now;
    write_.reset();
  }
  void on_demands_ceased() {
    beat_at_.reset();
    last_beat_ = 0ns;
  }

  // Whether the watchdog must have tripped between the last two heartbeats.
  [[nodiscard]] bool was_beat_late() const { return last_beat_ > watchdog_; }

  // Between the requests of a poll. While the watchdog allows it, writes get only half of the time.
  [[nodiscard]] bool is_write_due(Instant now) const {
    return now - tried_at_ >= std::max(watchdog_ / 4, write_.value_or(0ns)) ||
           (write_ && now + reply_ > write_by());
  }

  // `stale_at` is when the next value goes stale. While no demands come, a device that has not
  // answered gets its whole timeout, in case it is only slow.
  [[nodiscard]] Instant read_deadline(Instant now, std::optional<Instant> stale_at) const {
    if (!beat_at_ && has_poll_failed_) return Instant::max();
    Instant deadline = beat_at_ && write_ ? write_by() : now + watchdog_ / 2;
    if (stale_at) deadline = std::min(deadline, *stale_at + least_patience * 2 / 3 - 2 * reply_);
    return std::max(deadline, now + std::max(2 * reply_, watchdog_ / 5));
  }

  // After a failure a write gets all the time that its demand has, in case the device is only slow.
  [[nodiscard]] Instant write_deadline(Instant now) const {
    return write_ ? now + *write_ + watchdog_ / 2 : Instant::max();
  }

 private:
  [[nodiscard]] Instant write_by() const {
    return beat_at_ ? *beat_at_ + longest_beat() - write_.value_or(0ns) : Instant::max();
  }

  Duration watchdog_;
  Duration reply_{};
  bool has_poll_failed_ = false;
  std::optional<Duration> write_;  // what the last took, unless it failed
  Instant tried_at_;
  std::optional<Instant> beat_at_;
  Duration last_beat_{};
};

}  // namespace tidal
