// What a replica tells its shell to write down. The checker works from these alone.
#pragma once

#include <variant>

#include "core/wire/frames.hpp"

namespace tidal {

// This replica, as leader, computed a value and proposed it. Following `parent` back from a decided
// hash gives the unit's history, with any cycles that were only decided along with a later one.
struct Stepped {
  Cycle cycle;
  Hash parent{};
  Hash hash{};
  Revision revision;  // in force
  Setpoints setpoints;
};

// The step with this hash made a request into a revision. Comes just after its Stepped.
struct RevisionAssigned {
  Hash step{};
  RequestId request{};
  Revision revision;
  Cycle start;
};

// This replica made a first state, with a blank law memory, from the best setpoints on offer.
// The Stepped whose parent is `hash` is the new formation's first, and its `elapsed` is zero.
struct ColdStarted {
  Hash hash{};
  Cycle generation;
  Version from;
  bool forced = false;
};

// The step or the founding with this hash gave the unit this configuration. Comes after its note.
struct Configured {
  Hash step{};
  Configuration configuration;
};

// In the step with this hash the law was found faulty. Comes after its Stepped.
struct LawFailed {
  Hash step{};
  LawFault fault = LawFault::none;
};

// This replica holds this cycle's value and knows it decided. For a follower it is also its vote.
struct Decided {
  Cycle cycle;
  Epoch epoch;
  Hash hash{};
  Revision revision;  // in force
  bool reintegrated =
      false;  // it is marked present, and its disk has caught up since it was admitted
  Since<9, std::optional<std::uint32_t>> restarts;
};

enum class EventKind : std::uint8_t {
  started,
  synchronized,
  unsynchronized,
  admitted,
  reintegrated,
  leading,
  stood_down,
  absent,   // noted by the leader, of `subject`
  present,  // likewise
  corrupt,  // its state failed its hash, so it joins again as a new incarnation
  disk_failed,
  drained,             // noted by the leader, of `subject`
  undrained,           // likewise
  assigned_here,       // it has learnt that its host holds the seat, having been a candidate
  assigned_elsewhere,  // or that another host does
  last = assigned_elsewhere,
};

struct Event {
  Cycle cycle;  // zero if its clock is still cold
  EventKind kind = EventKind::started;
  ReplicaIndex subject = 0;
};

using ReplicaLogEntry =
    std::variant<Stepped, RevisionAssigned, ColdStarted, Decided, Event, Configured, LawFailed>;

}  // namespace tidal
