// How a drill injects the faults that signals cannot: memory shared with every node of the array.
//
// Only a drill creates one. No flag or config file leads here, so in service there is nothing to
// write to. What is set here outlives a process, as a fault of its hardware would.
#pragma once

#include <atomic>
#include <vector>

#include "core/wire/endpoint.hpp"
#include "os/impairment.hpp"
#include "os/shared_memory.hpp"
#include "plant/simulated_turbine.hpp"

namespace tidal::os {

// What becomes of the datagrams that one node sends another.
struct alignas(4) Route {
  std::uint16_t impairment = 0;  // its number in the block; 0 is a healthy link
  bool overheard = false;        // a copy of each goes to the forger
  friend bool operator==(const Route&, const Route&) = default;
};

enum class DiskFault : std::uint8_t { none, full, failing };

// One node's switches and dials.
struct alignas(64) LabPanel {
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
  std::atomic<Cycle> seated_since;  // of the last Assignment that gave its host the seat
  std::atomic<TrueTime> stopped_itself_at;
  std::atomic<std::int64_t> unsynced_offset;  // of a write not yet synced, plus one; else zero
};

class LabBlock {
 public:
  static constexpr std::size_t most_impairments = 1U << 15U;

  // For all that may ever run in the drill.
  explicit LabBlock(std::vector<Instance> nodes, bool all_older = false);
  explicit LabBlock(Descriptor inherited);

  [[nodiscard]] LabPanel& panel(Instance node) const { return panels_[index_of(node)]; }
  void set_route(Instance from, Instance to, Route route) const;
  [[nodiscard]] Route route(Instance from, Instance to) const;
  // Written once, before any route names it.
  [[nodiscard]] Impairment& impairment(std::size_t number) const;

  // Sends the datagram as its route says.
  void send(const UdpSocket& socket, Instance from, const Datagram& datagram) const;

  [[nodiscard]] int descriptor() const { return memory_.descriptor(); }

 private:
  struct Head;

  void find_parts();
  [[nodiscard]] Head& head() const;
  [[nodiscard]] std::size_t index_of(Instance node) const;

  SharedMemory memory_;  // the head, and then these three
  std::span<LabPanel> panels_;
  std::span<std::atomic<Route>> routes_;  // one for each pair
  std::span<Instance> nodes_;             // sorted
};

}  // namespace tidal::os
