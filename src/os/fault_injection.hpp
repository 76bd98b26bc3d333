// What a bad link does to a datagram, and how a drill does that to real ones.
//
// The sender draws each datagram's fate as it leaves, by the function that the simulator uses. It
// sends each copy that survives straight to the receiver, with the delay written in front. The
// receiver keeps that copy from its node until the delay has passed, counted from the kernel's time
// stamp. So a delay takes no hop, thread or timer of its own, and is exact however busy the
// machine is.
#pragma once

#include <atomic>
#include <queue>
#include <vector>

#include "core/base/bounded.hpp"
#include "core/base/random.hpp"
#include "core/wire/endpoint.hpp"
#include "os/shared_memory.hpp"
#include "os/sockets.hpp"
#include "plant/simulated_turbine.hpp"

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
using CopyDelays = Bounded<Duration, 2>;
CopyDelays draw_delays(const Impairment& impairment, Random& random);

// The receiver must read its socket through a DelayQueue.
void send_delayed(const UdpSocket& socket, Address to, Bytes frame, Duration delay);

// Datagrams that have reached a socket, but are still on their way as far as its node can tell.
// Allocates only when it is made. A datagram that finds it full is lost.
class DelayQueue {
 public:
  explicit DelayQueue(std::size_t capacity);

  // As UdpSocket::receive, with each datagram arriving at the end of its delay.
  std::span<const ReceivedDatagram> receive(UdpSocket& socket, Inbox& inbox);

  [[nodiscard]] TrueTime next_due() const {
    return held_.empty() ? TrueTime::max() : held_.top().due;
  }

 private:
  using Buffer = std::array<std::byte, Inbox::datagram_room>;

  struct DelayedDatagram {
    TrueTime due;
    std::uint64_t order = 0;
    Buffer* buffer = nullptr;
    std::size_t size = 0;
    friend auto operator<=>(const DelayedDatagram&, const DelayedDatagram&) = default;
  };

  void hold(const ReceivedDatagram& arrival);

  std::vector<Buffer> buffers_;  // only reserved at first, so that those never used cost no memory
  std::vector<Buffer*> unused_;
  Bounded<Buffer*, Inbox::capacity> lent_;  // to the caller, until it next receives
  Bounded<ReceivedDatagram, Inbox::capacity> released_;
  std::priority_queue<DelayedDatagram, std::vector<DelayedDatagram>, std::greater<>> held_;
  std::uint64_t taken_ = 0;
};

// How a drill injects the faults that signals cannot: memory shared with every node of the array.
//
// Only a drill creates one. No flag or config file leads here, so in service there is nothing to
// write to. What is set here outlives a process, as a fault of its hardware would.

// What becomes of the datagrams that one node sends another.
struct alignas(4) LinkRoute {
  std::uint16_t impairment = 0;  // its number in the block; 0 is a healthy link
  bool copy_to_forger = false;   // a copy of each goes to the forger
  friend bool operator==(const LinkRoute&, const LinkRoute&) = default;
};

enum class DiskFault : std::uint8_t { none, full, failing };

// One node's switches and dials.
struct alignas(64) FaultControls {
  // A node looks at these at its next wake after `changes` has grown.
  std::atomic<std::uint32_t> changes;
  std::atomic<Duration> clock_stepped;  // the sum of all steps so far
  std::atomic<bool> drift_forced;       // if not, its crystal's own
  std::atomic<double> drift_ppm;
  std::atomic<std::uint32_t> flips;  // a replica flips `flipped_bit` each time this grows
  std::atomic<std::uint32_t> flipped_bit;
  std::atomic<bool> flips_anywhere;

  // SIGKILL or SIGSTOP, while such a fault lasts. A process that is started meanwhile gets it too.
  std::atomic<int> held_by;

  // A node reads this as it starts.
  std::atomic<bool> older_build;

  // These take effect at once.
  std::atomic<SensorFault> sensor_fault;
  std::atomic<DiskFault> disk_fault;
  std::atomic<Duration> disk_delay;  // added to each sync
  // A replica that finds this set clears it, and stops itself with SIGSTOP between sealing its next
  // command and sending it.
  std::atomic<bool> stop_before_command;

  // Set before any of the node's routes is. From then on only the node uses them.
  Address forger;
  Random link_random{0};

  // Written by a replica. They go stale while it is dead or paused.
  std::atomic<bool> leading;
  std::atomic<Cycle> assigned_since;  // of the last Assignment that gave its host the seat
  std::atomic<TrueTime> stopped_itself_at;
  std::atomic<std::int64_t> unsynced_offset;  // of a write not yet synced, plus one; else zero
};

class LabMemory {
 public:
  static constexpr std::size_t most_impairments = 1U << 15U;

  // For all that may ever run in the drill.
  explicit LabMemory(std::vector<Instance> nodes, bool all_older = false);
  explicit LabMemory(Descriptor inherited);

  [[nodiscard]] FaultControls& controls(Instance node) const { return controls_[index_of(node)]; }
  void set_route(Instance from, Instance to, LinkRoute route) const;
  [[nodiscard]] LinkRoute route(Instance from, Instance to) const;
  // Written once, before any route names it.
  [[nodiscard]] Impairment& impairment(std::size_t number) const;

  // Sends the datagram as its route says.
  void send(const UdpSocket& socket, Instance from, const Datagram& datagram) const;

  [[nodiscard]] int descriptor() const { return memory_.descriptor(); }

 private:
  struct LabHeader;

  void find_parts();
  [[nodiscard]] LabHeader& header() const;
  [[nodiscard]] std::size_t index_of(Instance node) const;

  SharedMemory memory_;  // the head, and then these three
  std::span<FaultControls> controls_;
  std::span<std::atomic<LinkRoute>> routes_;  // one for each pair
  std::span<Instance> nodes_;                 // sorted
};

}  // namespace tidal::os
