// What a turbine tells its shell to write down: every sample, and every command with its verdict.
#pragma once

#include <variant>
#include <vector>

#include "wire/frames.hpp"

namespace tidal {

// One for each cycle that was opened. A cycle that the plant slept through has none.
struct Sampled {
  Cycle cycle;
  Sensors sensors;
  Cycle latched_stop;
  Duration late{};       // from the cycle's start until the sample was taken
  bool on_time = false;  // early enough for the cycle to count as empty if nothing comes
  Version secured;       // as the sample gave it
};

enum class CommandKind : std::uint8_t { control, safe_stop, watchdog, last = watchdog };

enum class Verdict : std::uint8_t {
  accepted,
  wrong_cycle,  // not the cycle in which it arrived
  deposed,      // an epoch below the fence
  wrong_owner,  // an epoch that is not its sender's
  duplicate,    // the cycle already has its command
  latched,      // a stop is latched, and this does not release it
  impossible,   // an epoch that nobody can have claimed yet
  last = impossible,
};

struct Judged {
  Cycle cycle;
  Cycle arrival_cycle;
  Duration arrival{};  // since the start of that cycle, by the turbine's clock
  Epoch epoch;
  Seat replica = 0;  // turbine_seat for the watchdog
  CommandKind kind = CommandKind::control;
  Verdict verdict = Verdict::accepted;
  Actuation actuation;
  Revision revision;
  bool from_reserve = false;  // the leader's command, but carried by a follower
};

// A stop was latched, or released if `latch` is not set.
struct LatchChanged {
  Cycle cycle;
  Latch latch;
};

using TurbineNote = std::variant<Sampled, Judged, LatchChanged>;
using TurbineNotes = std::vector<TurbineNote>;

}  // namespace tidal
