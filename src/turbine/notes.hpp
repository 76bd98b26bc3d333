// What a turbine tells its shell to write down: every sample, and every command with its verdict.
#pragma once

#include <variant>
#include <vector>

#include "core/wire/frames.hpp"

namespace tidal {

// One for each cycle that was opened. A cycle that the plant slept through has none.
struct Sampled {
  Cycle cycle;
  Sensors sensors;
  Cycle latched_stop;
  Duration late{};       // from the cycle's start until the sample was taken
  bool on_time = false;  // early enough for the cycle to count as empty if nothing comes
  Version durable;       // as the sample gave it
  StopCause stop_cause = StopCause::none;
};

enum class CommandKind : std::uint8_t { control, safe_stop, watchdog, last = watchdog };

enum class Verdict : std::uint8_t {
  accepted,
  wrong_cycle,   // not the cycle in which it arrived
  deposed,       // an epoch below the fence
  wrong_owner,   // an epoch that belongs to neither replica behind it
  duplicate,     // the cycle already has its command
  latched,       // a stop is latched, and this does not release it
  impossible,    // an epoch that nobody can have claimed yet
  no_majority,   // one replica is behind it, and may not act as a deputy
  contradicted,  // two deputies disagree
  last = contradicted,
};

struct Judged {
  Cycle cycle;
  Cycle arrival_cycle;
  Duration arrival{};  // since the start of that cycle, by the turbine's clock
  Epoch epoch;
  ReplicaIndex replica = 0;  // the leader, or a lone sender; turbine_node_index for the watchdog
  CommandKind kind = CommandKind::control;
  Verdict verdict = Verdict::accepted;
  Actuation actuation;
  Revision revision;
  // A control command has a follower behind it too, or else its sender's last decided cycle.
  std::optional<ReplicaIndex> seconder;
  Cycle decided;

  [[nodiscard]] bool is_solo() const { return kind == CommandKind::control && !seconder; }
};

// A stop began, or ceased to be recoverable, or was released if `latch` is not set.
struct LatchChanged {
  Cycle cycle;
  Latch latch;
};

using TurbineLogEntry = std::variant<Sampled, Judged, LatchChanged>;
using TurbineLogEntries = std::vector<TurbineLogEntry>;

}  // namespace tidal
