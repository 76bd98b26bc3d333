// One direction of a machine's link, which carries only so much. The simulator and a drill share
// this model: a token bucket behind a short queue. Several processes may use one at a time.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "core/base/time.hpp"

namespace tidal::os {

class RatedLink {
 public:
  static constexpr Duration longest_wait = 20ms;

  // How long the datagram waits, or nothing if the queue is full and it is dropped.
  std::optional<Duration> enqueue(std::size_t payload_bytes, TrueTime now, double mbit_s) {
    const auto time_for = [mbit_s](std::size_t bytes) {
      return Duration{static_cast<std::int64_t>(static_cast<double>(bytes) * 8'000 / mbit_s)};
    };
    for (TrueTime before = paid_until_;;) {
      const TrueTime paid = std::max(before, now) + time_for(payload_bytes + header_bytes);
      const Duration wait = std::max(paid - now - time_for(burst_bytes), 0ns);
      if (wait > longest_wait) return std::nullopt;
      if (paid_until_.compare_exchange_weak(before, paid)) return wait;
    }
  }

 private:
  static constexpr std::size_t header_bytes = 42;  // Ethernet, IPv4 and UDP
  static constexpr std::size_t burst_bytes = 4000;

  std::atomic<TrueTime> paid_until_;  // when the bucket will be full again
};

}  // namespace tidal::os
