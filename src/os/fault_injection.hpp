// How a drill injects the faults that signals cannot: bad links, clocks, disks and sensors, and bit
// flips. The drill shares a block of memory (LabMemory) with every node, and the nodes apply what
// it says to themselves. Only a drill creates this memory. No flag or config file enables it, so an
// array in service cannot be attacked through it. A fault that is set here outlasts a restart of
// the process, as a hardware fault would.
//
// For a bad link, the sender draws each datagram's losses and delays, with the function that the
// simulator uses. It sends each surviving copy at once, with the delay as a prefix. The receiver
// withholds the copy from its node until the delay has passed, counted from the kernel's time
// stamp. So a delay needs no extra hop, thread or timer, and is exact however busy the machine is.
#pragma once

#include <atomic>
#include <queue>
#include <vector>

#include "core/base/bounded.hpp"
#include "core/base/random.hpp"
#include "core/wire/datagram.hpp"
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
  // `spare` is how much later a datagram may be, and still keep the planned network delay.
  [[nodiscard]] bool is_light_loss(Duration spare) const {
    return loss_percent <= 1 && delay + jitter <= std::max(spare, 0ns) && reorder_percent == 0;
  }
  friend bool operator==(const Impairment&, const Impairment&) = default;
};

// A link carries about one frame a cycle, so a frame must wait longer than that to be overtaken.
inline constexpr Duration reorder_hold = 12ms;

// The extra delay of each copy that arrives. Empty if the datagram is lost.
using CopyDelays = Bounded<Duration, 2>;
CopyDelays draw_delays(const Impairment& impairment, Random& random);

// A delayed datagram begins with these bytes. No frame does, and random garbage practically never.
inline constexpr std::array<char, 8> delay_marker{'d', 'e', 'l', 'a', 'y', 'e', 'd', ':'};

// The receiver must read its socket through a DelayQueue.
void send_delayed(const UdpSocket& socket, Address to, Bytes frame, Duration delay);

// Holds datagrams that have reached a socket until their injected delay has passed. Allocates only
// in its constructor. A datagram that finds the queue full is lost.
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

  std::vector<Buffer> buffers_;  // reserved but untouched, so unused ones cost no memory
  std::vector<Buffer*> unused_;
  Bounded<Buffer*, Inbox::capacity> lent_;  // in use by the caller until its next `receive`
  Bounded<ReceivedDatagram, Inbox::capacity> released_;
  std::priority_queue<DelayedDatagram, std::vector<DelayedDatagram>, std::greater<>> held_;
  std::uint64_t taken_ = 0;
};

// What happens to the datagrams that one node sends to another.
struct LinkRoute {
  std::uint16_t impairment = 0;  // an index for LabMemory::impairment; 0 is a healthy link
  bool copy_to_forger = false;   // the garbage generator gets a copy, to alter and replay

  // Zero for a healthy link.
  [[nodiscard]] std::uint16_t number() const {
    return static_cast<std::uint16_t>(2 * impairment + (copy_to_forger ? 1 : 0));
  }
  static LinkRoute numbered(std::uint16_t number) {
    return {static_cast<std::uint16_t>(number / 2), number % 2 != 0};
  }
  friend bool operator==(const LinkRoute&, const LinkRoute&) = default;
};

enum class DiskFault : std::uint8_t { none, full, failing };

// How a controller abuses its host.
enum class Babbling : std::uint8_t { none, floods, spins, scribbles };

// What a controller does whenever it uses one of its replicas.
enum class UnitBug : std::uint8_t { none, breaks_invariant, crashes, hangs };

// The faults that a drill has set for one node, and what the node reports back.
struct alignas(64) FaultControls {  // NOLINT(clang-analyzer-optin.performance.Padding): for reading
  // A node applies these at its next wake after `changes` has been incremented.
  std::atomic<std::uint32_t> changes;
  std::atomic<Duration> clock_stepped;  // the sum of all steps so far
  std::atomic<bool> drift_forced;       // if false, `drift_ppm` is ignored
  std::atomic<double> drift_ppm;
  std::atomic<std::uint32_t> flips;  // each increment makes a controller flip `flipped_bit`
  std::atomic<TurbineId> flipped_unit;
  std::atomic<std::uint32_t> flipped_bit;
  std::atomic<bool> flips_anywhere;

  // SIGKILL or SIGSTOP, while such a fault lasts. A process that starts meanwhile gets it too.
  std::atomic<int> held_by;

  // A node reads this as it starts.
  std::atomic<bool> next_build;

  // These take effect at once.
  std::array<std::atomic<SensorFault>, limits::units_per_group> sensor_faults;  // as `units_led`
  std::atomic<Babbling> babbling;
  std::atomic<UnitBug> bug;
  std::atomic<TurbineId> unit_with_bug;
  std::atomic<DiskFault> disk_fault;
  std::atomic<Duration> disk_delay;  // added to each sync
  // A replica that finds this set clears it, and stops itself with SIGSTOP between sealing its next
  // command and sending it.
  std::atomic<bool> stop_before_command;

  // Set before any of the node's routes. From then on only the node uses them.
  Address forger;
  Random link_random{0};

  // Written by a controller. They go stale while it is dead or paused.
  std::atomic<bool> leading;             // more than half of its units
  std::atomic<std::uint64_t> units_led;  // bit n is for the group's first unit plus n
  std::atomic<Cycle> assigned_since;     // of the last Assignment to this host, in any unit
  std::atomic<TrueTime> stopped_itself_at;
  // The slots of its store that have been written and not yet synced, and the size of each.
  std::array<std::atomic<bool>, 2 * limits::units_per_group> unsynced_slots;
  std::atomic<std::size_t> slot_bytes;
};

// A controller slept or ran on this core, in a wake that ended over a slot late.
struct LateVisit {
  Instance controller;
  int core = 0;
  TrueTime due;
  TrueTime done;
};

class LabMemory {
 public:
  static constexpr std::size_t most_impairments = 1U << 15U;
  static constexpr std::size_t most_late_visits = 1U << 22U;  // unused pages cost nothing

  // `nodes` are all the instances that may ever run in the drill.
  explicit LabMemory(std::vector<Instance> nodes);
  explicit LabMemory(Descriptor inherited);

  [[nodiscard]] FaultControls& controls(Instance node) const { return controls_[index_of(node)]; }
  void set_route(Instance from, Instance to, LinkRoute route, NetworkIndex network = 0) const;
  [[nodiscard]] LinkRoute route(Instance from, Instance to, NetworkIndex network = 0) const;
  // Each impairment is written once, before any route refers to it.
  [[nodiscard]] Impairment& impairment(std::size_t number) const;

  // From now on, whatever has a route also queues for its two machines' links. A machine is one
  // port or, if that is zero, all the ports of an address. Call this at most once.
  void limit_rates(double mbit_s, std::vector<Address> machines) const;

  // Sends the datagram as its route says.
  void send(const UdpSocket& socket, Instance from, LinkRoute route, Address to,
            Bytes datagram) const;

  // By these a drill finds out whom a core's stall has hit. Read them once all controllers have
  // ended.
  void note(const LateVisit& visit) const;
  [[nodiscard]] std::span<const LateVisit> late_visits() const;

  void add_to(auto& working_set) const {
    working_set.add(this);
    working_set.add(memory_.bytes().data());
  }

  [[nodiscard]] int descriptor() const { return memory_.descriptor(); }

 private:
  struct LabHeader;
  using RouteNumbers = std::array<std::atomic<std::uint16_t>, most_networks>;

  void find_parts();
  [[nodiscard]] std::optional<Duration> queue(const UdpSocket& from, Address to,
                                              std::size_t bytes) const;
  [[nodiscard]] LabHeader& header() const;
  [[nodiscard]] std::size_t index_of(Instance node) const;

  SharedMemory memory_;  // the header, and then these four arrays
  std::span<FaultControls> controls_;
  std::span<LateVisit> late_visits_;
  std::span<RouteNumbers> routes_;  // for each pair
  std::span<Instance> nodes_;       // sorted
};

}  // namespace tidal::os
