// Everything that a run leaves behind for the checker.
#pragma once

#include <variant>

#include "core/actuator/log_entries.hpp"
#include "core/unit/output.hpp"
#include "core/wire/endpoint.hpp"

namespace tidal {

// Shells read their node's clock at each multiple of this in true time, and record the reading at
// that instant, so that skew is a subtraction.
inline constexpr Duration clock_probe_period = 50ms;

struct ClockProbe {
  ArrayTime time;
  ClockState state = ClockState::cold;
};

// A node's totals since it started, written once a second and as it ends.
struct TrafficTotals {
  Incarnation process{};  // the first incarnation, to tell one process's totals from the next's
  Traffic traffic;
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
  TrueTime sent;
  bool retried = false;  // through another gateway; only the simulator's operators say
  std::optional<Revision> seen;
  Cycle named_start;                // zero unless the turbine was to wait for it
  std::optional<Setpoints> before;  // as it was told; only the values that it names count
  bool conflict = false;            // why it was refused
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
  machine_stall,  // not injected: seen by the witness on the core that the node was on
  last = machine_stall,
};

// What a killed node finds on its disk when it starts again.
enum class DiskFate : std::uint8_t { keep, unsynced_lost, empty, stale, corrupt, last = corrupt };

// Whether it may take what had been synced.
constexpr bool destroys(DiskFate fate) {
  return fate != DiskFate::keep && fate != DiskFate::unsynced_lost;
}

// Written by whoever injects or witnesses a fault, once for each node hit, when the fault or the
// run ends. Entry::at is when it began. A cut is charged to its target, not to the other side.
struct Fault {
  std::uint32_t event = 0;  // its index among the scenario's events
  FaultKind kind = FaultKind::kill;
  DiskFate disk = DiskFate::keep;
  bool was_leader = false;
  std::optional<TrueTime> until;  // none if it lasted to the end
  bool deferred = false;    // a pause that waits for a command to be sent, so it may never begin
  bool silenced = false;    // a cut, past which it reaches only replicas that the same cut silences
  bool light_loss = false;  // a degrade that loses 1% or less at random, and delays nothing
};

// The simulator's word that a slow disk has only now let a save finish. Its fault may be long over.
struct SlowSaveFinished {
  TrueTime since;
};

// The simulator's word that a deferred pause has now begun.
struct DeferredPauseBegan {};

using Record = std::variant<Stepped, RevisionAssigned, ColdStarted, Decided, Event, Configured,
                            LawFailed, SampleRecord, CommandRecord, LatchChanged, ClockProbe,
                            TrafficTotals, Requested, Fault, SlowSaveFinished, DeferredPauseBegan>;

struct Entry {
  TrueTime at;  // for a node's note, the `now` of the advance after which it was collected
  NodeId node;
  Record record;
  HostId host = no_host;  // of a replica, whose seat may have an instance on each of two
};

}  // namespace tidal
