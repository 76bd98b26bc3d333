// What a bad link does to a datagram, and how a drill does that to real ones.
//
// The sender draws each datagram's fate as it leaves, by the function that the simulator uses. It
// sends each copy that survives straight to the receiver, with the delay written in front. The
// receiver keeps that copy from its node until the delay has passed, counted from the kernel's time
// stamp. So a delay takes no hop, thread or timer of its own, and is exact however busy the
// machine is.
#pragma once

#include <queue>
#include <vector>

#include "core/base/bounded.hpp"
#include "core/base/random.hpp"
#include "os/udp_socket.hpp"

namespace tidal::os {

struct Impairment {
  double loss_percent = 0;
  Duration delay{};
  Duration jitter{};  // up to this much more delay, drawn for each datagram
  double duplicate_percent = 0;
  double reorder_percent = 0;  // held back for `reorder_hold`

  static constexpr Impairment cut() { return {.loss_percent = 100}; }
  [[nodiscard]] bool is_cut() const { return loss_percent >= 100; }
  [[nodiscard]] bool is_light_loss() const {
    return loss_percent <= 1 && delay == 0ns && jitter == 0ns && reorder_percent == 0;
  }
  friend bool operator==(const Impairment&, const Impairment&) = default;
};

// A link carries about one frame a cycle, so a frame must wait longer than that to be overtaken.
inline constexpr Duration reorder_hold = 12ms;

// The delay of each copy that arrives, beyond the healthy network's: none if the datagram is lost.
using Arrivals = Bounded<Duration, 2>;
Arrivals draw_arrivals(const Impairment& impairment, Random& random);

// The receiver must read its socket through a DelayQueue.
void send_delayed(const UdpSocket& socket, Address to, Bytes frame, Duration delay);

// Datagrams that have reached a socket, but are still on their way as far as its node can tell.
// Allocates only when it is made. A datagram that finds it full is lost.
class DelayQueue {
 public:
  explicit DelayQueue(std::size_t capacity);

  // As UdpSocket::receive, with each datagram arriving at the end of its delay.
  std::span<const Arrival> receive(UdpSocket& socket, Inbox& inbox);

  [[nodiscard]] TrueTime next_due() const {
    return held_.empty() ? TrueTime::max() : held_.top().due;
  }

 private:
  using Buffer = std::array<std::byte, Inbox::datagram_room>;

  struct Held {
    TrueTime due;
    std::uint64_t order = 0;
    Buffer* buffer = nullptr;
    std::size_t size = 0;
    friend auto operator<=>(const Held&, const Held&) = default;
  };

  void hold(const Arrival& arrival);

  std::vector<Buffer> buffers_;  // only reserved at first, so that those never used cost no memory
  std::vector<Buffer*> unused_;
  Bounded<Buffer*, Inbox::capacity> lent_;  // to the caller, until it next receives
  Bounded<Arrival, Inbox::capacity> released_;
  std::priority_queue<Held, std::vector<Held>, std::greater<>> held_;
  std::uint64_t taken_ = 0;
};

}  // namespace tidal::os
