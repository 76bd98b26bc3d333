// The ticks of a ledger's timestamps, in microseconds. An entry's tick is above all that its writer
// had seen, and never before its date.
//
// A wall clock that was once ahead leaves ticks ahead for good. If they then only counted entries,
// the busier of two parted gateways would win every conflict. So they go on at the pace of the
// steady clock from the highest that is known, and gateways tell each other their readings.
#pragma once

#include <algorithm>

#include "gateway/http/event_loop.hpp"

namespace tidal::gateway {

class TickClock {
 public:
  explicit TickClock(const EventLoop& loop) : loop_(loop), set_at_(loop.now()) {}

  [[nodiscard]] std::int64_t reading() const {
    return std::max<std::int64_t>(
        steady_reading(), std::chrono::microseconds{loop_.utc().time_since_epoch()}.count());
  }

  // For a new entry, which is then observed like any other.
  [[nodiscard]] std::int64_t next_tick() const { return reading() + 1; }

  void observe(std::int64_t tick) {
    constexpr std::int64_t implausible = std::int64_t{1} << 62;
    if (tick <= steady_reading() || tick >= implausible) return;
    set_to_ = tick;
    set_at_ = loop_.now();
  }

 private:
  [[nodiscard]] std::int64_t steady_reading() const {
    return set_to_ + (loop_.now() - set_at_) / 1us;
  }

  const EventLoop& loop_;
  std::int64_t set_to_ = 0;
  LocalTime set_at_;
};

}  // namespace tidal::gateway
