// What a turbine node gives its shell to record: every sample, and every command with its verdict.
// The checker verifies the promises from these records.
#pragma once

#include <variant>
#include <vector>

#include "core/wire/frames.hpp"

namespace tidal {

// One for each cycle that was opened. A cycle that the turbine slept through has none.
struct SampleRecord {
  Cycle cycle;
  Sensors sensors;
  Cycle latched_stop;
  Duration late{};       // from the cycle's start until the sample was taken
  bool on_time = false;  // early enough for the watchdog to count the cycle
  Version durable;       // as reported in the sample
  StopCause stop_cause = StopCause::none;
  LockSet locks;                                // that the actuator enforces
  std::array<bool, replicas_per_unit> voted{};  // in the cycle of the sample before
  TypeTag type{};
  bool is_stop_harmless = false;
  bool is_turned_for_test = false;  // in spite of its stop

  [[nodiscard]] bool has_tripped() const { return is_trip(stop_cause) && !is_stop_harmless; }
};

// A sample's measurements follow its record, in as many parts as it takes: a record must be short.
struct MeasurementsRecord {
  Cycle cycle;
  std::uint8_t first = 0;  // the input that this part begins with
  Blob<PackedMeasurements::room_bytes / 2> part;

  // Does nothing unless this is the next part of that cycle, since records can be lost.
  void add_to(PackedMeasurements& all, Cycle of) const {
    if (cycle == of && first == all.count() && all.has_room_for(part.bytes()))
      all.append(part.bytes());
  }
};

enum class CommandKind : std::uint8_t { control, safe_stop, watchdog, last = watchdog };

enum class Verdict : std::uint8_t {
  accepted,
  wrong_cycle,   // made for a cycle other than the one in which it arrived
  deposed,       // its epoch is below the fence
  outvoted,      // a vote that differs from the cycle's pair
  duplicate,     // the cycle already has its command
  latched,       // a stop is latched, and this does not release it
  impossible,    // its epoch is too high to have begun yet
  no_majority,   // a solo command whose sender may not act as a deputy
  contradicted,  // two deputies disagree
  unsaved_run,   // its unit has yet to save the run that the turbine has begun
  recording,     // it would release a stop, but the black box has no room for the next
  last = recording,
};

struct CommandRecord {
  Cycle cycle;
  Cycle arrival_cycle;
  Duration arrival{};  // since the start of that cycle, by the turbine's clock
  Epoch epoch;
  ReplicaIndex replica = 0;  // the leader, a solo sender, or turbine_node_index for the watchdog
  CommandKind kind = CommandKind::control;
  Verdict verdict = Verdict::accepted;
  Actuation actuation;
  Revision revision;
  // A pair names its other voter. A solo command, which is a vote in no pair, instead gives the
  // last cycle that had one.
  std::optional<ReplicaIndex> relayer;
  Cycle decided;
  Hash digest{};

  [[nodiscard]] bool is_solo() const { return kind == CommandKind::control && !relayer; }
};

// A stop began, became unrecoverable or, if `latch` is not set, was released.
struct LatchChanged {
  Cycle cycle;
  Latch latch;
};

using TurbineLogEntry = std::variant<SampleRecord, CommandRecord, LatchChanged, MeasurementsRecord>;
using TurbineLogEntries = std::vector<TurbineLogEntry>;

}  // namespace tidal
