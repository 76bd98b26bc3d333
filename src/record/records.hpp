// The kinds of record that a run leaves behind for the checker. Nodes produce most of them as log
// entries. The rest, defined here, come from shells, operators' clients and fault injectors.
#pragma once

#include <variant>

#include "core/actuator/log_entries.hpp"
#include "core/unit/output.hpp"
#include "core/wire/row.hpp"

namespace tidal {

// Shells record their node's clock reading at each multiple of this period in true time. All nodes
// are sampled at the same instants, so skew is a simple subtraction.
inline constexpr Duration clock_probe_period = 50ms;

struct ClockProbe {
  ArrayTime time;
  ClockState state = ClockState::cold;
};

// What a node has cost its machine, as counted by its shell.
struct Effort {
  std::uint64_t wakes = 0;
  std::uint64_t bytes_sent = 0;  // of UDP payload
};

// A node's totals since it started, written under the node's id once a second and when it ends. In
// a simulation or a drill they are written with every clock probe, so that bursts can be measured.
struct TrafficTotals {
  Incarnation process{};  // the first incarnation, to tell one process's totals from the next's
  Traffic traffic;
  Effort effort;
};

enum class RequestOutcome : std::uint8_t { saved, refused, unknown, last = unknown };

// Written by an operator's client, under the turbine's id. An array-wide request has one for each
// of its turbines, all with the same `request`. Entry::at is when the answer came.
struct Requested {
  RequestId request{};
  Change change;
  bool curtailment = false;
  RequestOutcome outcome = RequestOutcome::unknown;
  Revision revision;
  Cycle start;
  TrueTime due;
  TrueTime sent;         // in a drill, a start or restart is sent once it is written to a gateway
  bool retried = false;  // through another gateway; set only in the simulator
  std::optional<Revision> seen;
  Cycle named_start;                // zero unless the turbine was to wait for it
  std::optional<Setpoints> before;  // as the client was told; only the fields in `change` count
  bool conflict = false;            // why it was refused
  GenerationId seen_in{};
};

enum class FaultKind : std::uint8_t {
  kill,
  pause,
  cut,
  degrade,
  clock,
  corrupt_state,
  garbage,
  slow_disk,
  full_disk,
  failing_disk,
  sensor,
  cpu_hog,
  machine_stall,  // not injected: the stall detector saw the node's core stall
  last = machine_stall,
};

// What a killed node finds on its disk when it starts again.
enum class DiskFate : std::uint8_t { keep, unsynced_lost, empty, stale, corrupt, last = corrupt };

// Whether data that had been synced may be lost.
constexpr bool destroys(DiskFate fate) {
  return fate != DiskFate::keep && fate != DiskFate::unsynced_lost;
}

// Written by whoever injects or detects a fault, once for each node hit, when the fault or the run
// ends. Entry::at is when the fault began. A cut is attributed to its target, not to the other
// side.
struct Fault {
  std::uint32_t event = 0;  // its index among the scenario's events
  FaultKind kind = FaultKind::kill;
  DiskFate disk = DiskFate::keep;
  bool was_leader = false;
  std::optional<TrueTime> until;  // none if it lasted to the end
  bool deferred = false;    // a pause that waits for a command to be sent, so it may never begin
  bool silenced = false;    // a cut that leaves the node only replicas that are also cut off
  bool light_loss = false;  // a degrade that loses 1% or less at random, within the delay
  bool warning = false;     // a kill that lets a plant write its power-fail record
  bool masked = false;  // of one network, while the other serves the same links. It excuses nothing
};

// Written by the simulator when a save that a slow disk delayed finishes. The fault itself may have
// ended long before.
struct SlowSaveFinished {
  TrueTime since;
};

// Written by the simulator when a deferred pause takes effect. A drill writes it when it has
// finished applying a fault, and before it begins to undo it.
struct FaultInForce {};

// Written by a controller that finished a wake over a slot after it was due, by its timer or by a
// datagram. Entry::at is when its frames had left.
struct LateWake {
  TrueTime due;
  std::uint16_t core = 0;          // on which it had gone to sleep
  std::optional<Duration> queued;  // at most this long on the run queue, if the kernel says
};

// Written by a drill for each node that was on a core while the machine withheld it, in pieces of
// any length. Unlike a stall, it makes no node lost. Entry::at is when the span began.
struct CpuWithheld {
  TrueTime until;
  Duration amount{};  // at least this much of the span
  std::uint16_t core = 0;
  bool is_steal = false;  // by the hypervisor's account, and else by the stall detector's
};

// Written by drills of earlier releases, when a replica had been moved to another core.
struct CoreChanged {
  std::uint16_t from = 0;
  std::uint16_t to = 0;
};

using Record =
    std::variant<Stepped, RevisionAssigned, ColdStarted, Decided, Event, Configured, LawFailed,
                 SampleRecord, CommandRecord, LatchChanged, ClockProbe, TrafficTotals, Requested,
                 Fault, SlowSaveFinished, FaultInForce, AllowanceGranted, HoldEnded, HoldBegan,
                 LateWake, CpuWithheld, CoreChanged, Seated, MeasurementsRecord>;

struct Entry {
  TrueTime at;  // for a node's log entry, the `now` of the `advance` that produced it
  NodeId node;
  Record record;
  HostId host = no_host;  // of a replica, which may have instances on two hosts while it moves
};

}  // namespace tidal
