// How a drill injects the faults that signals cannot: memory shared with every node of the array.
//
// Only a drill creates one. No flag or config file leads here, so in service there is nothing to
// write to. What is set here outlives a process, as a fault of its hardware would.
#pragma once

#include <atomic>
#include <optional>

#include "os/shared_memory.hpp"
#include "turbine/machine.hpp"
#include "wire/endpoint.hpp"

namespace tidal::os {

// What becomes of the datagrams that one node sends another.
enum class Route : std::uint8_t { direct, dropped, relayed };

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

  // These take effect at once.
  std::atomic<Address> relay;  // where its relayed datagrams go, unchanged
  std::atomic<SensorFault> sensor_fault;
  std::atomic<DiskFault> disk_fault;
  std::atomic<Duration> disk_delay;  // added to each sync
  // A replica that finds this set clears it, and stops itself with SIGSTOP between sealing its next
  // command and sending it.
  std::atomic<bool> stop_before_command;

  // Written by a replica. They go stale while it is dead or paused.
  std::atomic<bool> leading;
  std::atomic<TrueTime> stopped_itself_at;
  std::atomic<std::int64_t> unsynced_offset;  // of a write not yet synced, plus one; else zero
};

class LabBlock {
 public:
  explicit LabBlock(TurbineId turbines);
  explicit LabBlock(Descriptor inherited);

  [[nodiscard]] LabPanel& panel(NodeId node) const;
  [[nodiscard]] std::atomic<Route>& route(NodeId from, NodeId to) const;

  // Where `from` must send this datagram, if anywhere.
  [[nodiscard]] std::optional<Address> destination(NodeId from, const Datagram& datagram) const;

  [[nodiscard]] int descriptor() const { return memory_.descriptor(); }

 private:
  SharedMemory memory_;  // a panel for each node, then a route for each pair
  std::size_t nodes_;
};

}  // namespace tidal::os
