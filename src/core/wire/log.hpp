// A unit's log. The turbine appends one entry in each cycle, and every replica's state is a
// function of those entries alone. docs/architecture.md has the argument.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/blob.hpp"
#include "core/control/measurements.hpp"
#include "core/wire/ground_state.hpp"

namespace tidal {

using Requests = Bounded<Request, limits::requests_per_cycle, UntouchedRoom>;

// See core/unit/reconfiguration.hpp.
enum class MoveStep : std::uint8_t {
  none,
  abandon,
  decide,
  seat,
  seat_on_spare,  // a step does not know which hosts are spares
  last = seat_on_spare,
};

// All that a leader wants its unit to agree on. It enters the log if that leader is obeyed.
struct Note {
  bool stands_down = false;   // it hears no peer, so orders that reach only them would starve
  bool is_run_saved = false;  // two disks have the state's `turbine_run`
  std::optional<DrainOrder> drain;
  std::optional<Configuration> reconfiguration;
  MoveStep move_step = MoveStep::none;
  std::optional<Allowance> allowance;
  std::optional<Testimony> testimony;
  Requests requests;
  OrderExpiry reconfiguration_expiry{};  // also for the decision of a move
  Since<13, bool> is_spare_drained{};    // with a seat: the drain's host is a spare
  bool refutes_run = false;              // a gateway has stayed silent about a proof from a disk
};

// A Note and its tag (core/unit/note.hpp), or nothing if it says nothing. The turbine only copies
// it.
using SealedNote = Blob<limits::note_bytes>;

enum class Conduct : std::uint8_t { abstained, unmatched, matched, last = matched };

struct Turnout {
  Incarnation incarnation{};  // zero unless it was heard, and was following the log
  Conduct conduct = Conduct::abstained;
};

// Two votes that match.
struct Pair {
  Hash digest{};
  Epoch epoch;  // the leader's or, if the leader was not one of the two, its successor's
};

// How the cycle of the entry before ended. For a run's first entry, the pair chose the base.
struct Poll {
  std::optional<Pair> obeyed;
  std::array<Turnout, replicas_per_unit> turnout;
  SealedNote note;  // of the obeyed epoch's owner

  // How many votes there were, if no two of them matched.
  [[nodiscard]] std::ptrdiff_t discordant_votes() const {
    return obeyed ? 0 : std::ranges::count(turnout, Conduct::unmatched, &Turnout::conduct);
  }
};

// A latched stop that the unit may end by itself.
struct HarmlessStop {
  Cycle since;  // zero for none
  bool has_alarm = false;

  friend bool operator==(const HarmlessStop&, const HarmlessStop&) = default;
};
template <>
inline constexpr bool is_sparse<HarmlessStop> = true;

struct LogEntry {
  Cycle cycle;
  Sensors sensors;
  StopCause stop = StopCause::none;  // of the safe stop in force, if any
  LockSet locks;                     // that the actuator enforces
  RunId turbine_run{};
  Poll poll;
  PackedMeasurements measurements{};
  TestNumber last_test{};
  HarmlessStop harmless{};

  // Whether the turbine has latched a trip that only a person can end.
  [[nodiscard]] bool has_tripped() const { return is_trip(stop) && harmless.since == Cycle{}; }
};

// Consecutive entries, each encoded in the first format, for a replica that has missed them.
template <std::uint16_t Room>
struct Extract {
  Place first;
  Blob<Room> entries;
};

}  // namespace tidal
