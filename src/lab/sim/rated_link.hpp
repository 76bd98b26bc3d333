// One direction of a machine's link, with a rate and a queue. It is a token bucket, like the tbf of
// Linux: an idle link passes a short burst at once, and then datagrams leave at the link's rate.
#pragma once

#include <algorithm>
#include <optional>

#include "lab/scenario/scenario.hpp"

namespace tidal::lab::sim {

class RatedLink {
 public:
  // How long a datagram with this much UDP payload waits. Nothing if the queue has no room for it.
  std::optional<Duration> enqueue(std::size_t payload_bytes, TrueTime now, double mbit_s) {
    const auto time_for = [mbit_s](std::size_t bytes) {
      return Duration{static_cast<std::int64_t>(static_cast<double>(bytes) * 8'000 / mbit_s)};
    };
    const TrueTime paid = std::max(paid_until_, now) + time_for(payload_bytes + header_bytes);
    const Duration wait = std::max(paid - now - time_for(burst_bytes), 0ns);
    if (wait > NetworkDelays::link_queue) return std::nullopt;
    paid_until_ = paid;
    return wait;
  }

 private:
  static constexpr std::size_t header_bytes = 42;  // Ethernet, IPv4 and UDP
  static constexpr std::size_t burst_bytes = 4000;

  TrueTime paid_until_;  // when the bucket will be full again
};

// Of a host, an I/O station or a gateway, by network.
struct MachineLinks {
  std::array<RatedLink, most_networks> out;
  std::array<RatedLink, most_networks> in;
};

}  // namespace tidal::lab::sim
