// What a replica tells its shell to write down. The checker works from these alone.
#pragma once

#include <variant>

#include "wire/frames.hpp"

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
struct Enrolled {
  Hash step{};
  RequestId request{};
  Revision revision;
  Cycle start;
};

// This replica made a first state, with a blank law memory, from the best setpoints on offer.
// The Stepped whose parent is `hash` is the new formation's first, and its `elapsed` is zero.
struct Founded {
  Hash hash{};
  Cycle formation;
  Version from;
  bool overridden = false;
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
  Revision revision;   // in force
  bool whole = false;  // it is marked present, and its disk has caught up since it was admitted
  Since<9, std::optional<std::uint32_t>> restarts;
};

enum class EventKind : std::uint8_t {
  started,
  sure,
  unsure,
  admitted,
  whole,
  leading,
  stood_down,
  absent,   // noted by the leader, of `subject`
  present,  // likewise
  corrupt,  // its state failed its hash, so it joins again as a new incarnation
  disk_failed,
  drained,    // noted by the leader, of `subject`
  undrained,  // likewise
  seated,     // it has learnt that its host holds the seat, having been a candidate
  displaced,  // or that another host does
  last = displaced,
};

struct Event {
  Cycle cycle;  // zero if its clock is still cold
  EventKind kind = EventKind::started;
  Seat subject = 0;
};

using ReplicaNote = std::variant<Stepped, Enrolled, Founded, Decided, Event, Configured, LawFailed>;

}  // namespace tidal
