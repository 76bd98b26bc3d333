// Every message that one node sends another. core/base/codec.hpp turns these declarations into
// bytes, and core/link/node_links.hpp carries them as the rows of authenticated frames.
#pragma once

#include <optional>
#include <variant>

#include "core/base/time.hpp"
#include "core/wire/build.hpp"
#include "core/wire/ground_state.hpp"
#include "core/wire/keys.hpp"
#include "core/wire/link_health.hpp"
#include "core/wire/log.hpp"
#include "core/wire/recording_messages.hpp"

namespace tidal {

// ---- Between any two nodes ----

// Answers a row whose assignment is out of date, so that its own head corrects that.
struct Challenge {};

// Carries only its head and its frame's time stamps.
struct TimeOnly {};

// ---- Between a turbine and its replicas ----

// A safe stop that is in force.
struct Latch {
  Cycle since;  // zero while there is none
  StopCause cause = StopCause::none;
  bool recoverable = false;  // the majority's return would release it; if not, it needs a restart
  StopReason reason{};
  bool is_harmless = false;  // the unit may give that restart; if not, it takes a person

  [[nodiscard]] bool is_set() const { return since != Cycle{}; }
  [[nodiscard]] bool needs_restart() const { return is_set() && !recoverable; }
  friend bool operator==(const Latch&, const Latch&) = default;
};

// What the actuator has seen. It is how a unit learns that its commands are not getting through.
struct ActuatorFeedback {
  Cycle accepted_cycle;
  Epoch fence;  // commands of a lower epoch are rejected
  // These two count the latest cycles in a row. They are zero if stopped or never yet commanded.
  std::uint8_t empty_cycles = 0;
  std::uint8_t cycles_without_majority = 0;
  Latch latch;
  Version durable;  // the newest that two voters have had on their disks
  std::array<bool, replicas_per_unit> hears{};  // whose frames arrived in the last two cycles
  bool losing_records = false;                  // its log of commands has a recent gap
  // These three count from the turbine's start. Cycles that it slept through are missed too.
  std::uint32_t missed_cycles = 0;
  std::uint32_t deputy_commands = 0;
  std::uint32_t released_stops = 0;  // by ride-through
  Cycle last_missed;
  LockSet locks;               // that the actuator enforces
  std::uint64_t energy_j = 0;  // the turbine's meter; zero if it has none
  bool disk_failing = false;   // its saves fail or hang
  Format unit_format = 0;      // the highest that a command has named
  RunId run{};  // zero until the turbine has checked its proof; see core/actuator/proof.hpp
  // A bit for each of `locks.held` under which the device has yet to take a write.
  Since<13, std::uint8_t> untaken_locks{};
  static_assert(limits::locks <= 8);
  Since<13, std::uint32_t> faults{};  // a bit for each that the device reports now
  Since<13, std::optional<std::uint64_t>> energy_at_start_j{};  // the meter's, when it started
  bool has_retained_proof = false;  // its proof never lay on a disk, which may be an old one
  bool law_may_hold_stop = false;   // as the last pair said, even before a restart
  TestNumber last_test{};           // the last proof test that the turbine knows was begun
  bool has_alarm = false;           // of its instruments, so that a restart would begin a new stop
  StopReason warning{};             // the first of those that stop nothing

  [[nodiscard]] bool has_taken_lock(LockId id) const {
    for (unsigned index = 0; index < locks.held.size(); ++index) {
      if (is_same_holder(locks.held[index], id)) return (untaken_locks.value >> index & 1U) == 0;
    }
    return false;
  }
};

struct Obeyed {
  Epoch epoch;
  StandardOutputs actuation;
  bool from_deputy = false;
};

// One cycle near a safe stop, as the turbine saw it; core/actuator/black_box.hpp says how it
// travels.
struct BlackBoxEntry {
  Cycle cycle;
  Sensors sensors;
  std::array<bool, replicas_per_unit> hears{};
  std::optional<Obeyed> command;
  Latch latch;  // as the cycle closed
};

// All the signals of one cycle. A turbine that sends measurements sends this just before a sample,
// for the cycle that the sample has `recorded`.
struct SignalValues {
  Cycle cycle;
  PackedMeasurements inputs;
  FurtherOutputs outputs;  // as commanded
};

struct Sample {
  Cycle cycle;
  Sensors sensors;
  ActuatorFeedback feedback;
};

// What a turbine knows of the time before a run of its log; see core/unit/base_search.hpp.
struct Preface {
  Cycle last_pair;   // since the turbine started, or zero
  RunId saved_by{};  // the run whose final record it found on its disk, or zero

  friend bool operator==(const Preface&, const Preface&) = default;
};

// What the turbine sends each replica in each cycle.
struct SampleFrame {
  Sample sample;
  LogRun run;
  std::optional<Hash> base;  // the digest of the run's first state; until then there is no log
  Place oldest;              // that the turbine can still send
  Place place;               // of this cycle's entry
  Poll poll;
  bool is_lossy = false;  // so every vote is to be sent twice
  std::optional<BlackBoxEntry> recorded;
  std::optional<Extract<256>> earlier;  // saves a Backlog after a vote that was late or lost
  PackedMeasurements measurements{};    // these may leave no room for `recorded` and `earlier`
  Since<13, std::optional<Preface>> preface{};  // while the run has no base
  TypeTag type{};

  [[nodiscard]] LogEntry entry() const {
    const ActuatorFeedback& feedback = sample.feedback;
    const Latch& latch = feedback.latch;
    HarmlessStop harmless;
    if (latch.needs_restart() && latch.is_harmless) harmless = {latch.since, feedback.has_alarm};
    return {sample.cycle, sample.sensors, feedback.latch.cause, feedback.locks, feedback.run,
            poll,         measurements,   feedback.last_test,   harmless};
  }
};

struct Backlog {
  LogRun run;
  Extract<limits::bulk_bytes> extract;
};

// What the unit says of a harmless stop. One that it refuses to end then needs a person.
struct RestartVerdict {
  Cycle stop;  // zero while it says nothing
  bool is_granted = false;

  friend bool operator==(const RestartVerdict&, const RestartVerdict&) = default;
};
template <>
inline constexpr bool is_sparse<RestartVerdict> = true;

struct Command {
  Cycle cycle;
  Epoch epoch;
  Actuation actuation;
  Revision revision;    // of the setpoints in force
  Cycle generation;     // if it changes, the unit has lost the law's memory
  Cycle released_stop;  // the stop that an operator has released, if any
  LockSet locks;
  bool stop = false;          // the turbine must stop, whatever the law has made of that order
  RunId turbine_run{};        // the last that the unit has seen
  bool is_run_saved = false;  // on two disks
  Format unit_format = 0;     // so that lost disks do not lower it
  Assignment seated;          // whose votes count from the next cycle
  std::optional<Instance> learner;  // who is to get samples too
  bool law_may_hold_stop = false;   // so that a cold start knows what it has lost
  TestNumber last_test{};           // the last that the unit has seen; it is saved with the run
  RestartVerdict restart{};

  friend bool operator==(const Command&, const Command&) = default;
};

// The part of a vote that must match. Nothing in it is local to one replica.
struct Ballot {
  Command command;
  Epoch successor;  // the command's epoch instead, if the leader is in no pair
  Hash digest{};    // of the whole state, the law's included

  friend bool operator==(const Ballot&, const Ballot&) = default;
};

// What each replica sends the turbine in each cycle.
struct Vote {
  LogRun run;
  Cycle cycle;                // of the last sample that the sender has
  std::uint32_t outbid = 0;   // a number that bars it from reporting to this run, or zero
  Place wanted;               // the first entry that it lacks, or zero if it has no state to step
  bool asks_for_run = false;  // it finds nobody who has a state in this one
  bool has_lost_frames = false;  // of the turbine's, since its last vote
  Version saved;
  std::optional<Hash> base;      // for a run that has none yet
  std::optional<Ballot> ballot;  // from a synchronized member that has stepped this cycle's entry
  SealedNote note;
};

// Obeyed at the end of its cycle, if no command was accepted in it.
struct SafeStop {
  Cycle cycle;
  Epoch epoch;  // the sender's last, for the log only
};

// ---- Between the replicas of a unit. No command waits for any of these ----

// Asks for parts of a checkpoint; see core/unit/checkpoint.hpp.
struct PartsWanted {
  Hash digest{};  // of the one that the sender has begun to receive, if any
  Bounded<std::uint16_t, limits::checkpoint_parts_per_wake> parts;
};

struct CheckpointPart {
  LogRun run;
  Hash digest{};
  Tag wrapped_key{};  // see core/unit/note.hpp
  std::uint32_t total_bytes = 0;
  std::uint16_t part = 0;
  Blob<limits::bulk_bytes> content;
};

struct Heartbeat {
  std::optional<LogRun> follows;  // the run in which the sender has a state
  GenerationId member_of{};       // zero if it is no member
  bool healthy = false;  // it is reintegrated or, as a learner, has caught up; and its disk works
  bool disk_tested = false;  // by a write since it was asked about a drain or a move
  DiskVersion saved;
  std::optional<Configuration> wanted;  // which it is ready to adopt
  LawFingerprints laws;                 // left out while it has a state
  std::optional<PartsWanted> fetch;
  RecentGenerations generations{};    // for a peer that has missed them
  KeyUse last_key_use;                // likewise
  Since<13, bool> is_run_disputed{};  // by a gateway; see core/unit/run_checks.hpp
  RunId checked_run{};
  GatewaySet run_cleared_by;  // the gateways that have found no lost stop in that run
};

// For the leader: a request that seems not to have reached it.
struct ForwardedRequest {
  Request request;
  Cycle checked_through;  // it is none of the revisions up to this cycle
};

// The next three are for a run that has no base yet; see core/unit/base_search.hpp.

// The furthest state that a member has had.
struct MemberReport {
  LogRun run;
  Cycle assigned;  // the `since` of the Assignment that it follows
  GroundState state;
};

// See core/unit/unsaved_latch.hpp.
struct LostLatch {
  StopId stop{};
  RunId after{};  // the last run that the unit knew of while it showed

  friend bool operator==(const LostLatch&, const LostLatch&) = default;
};

// The newest setpoints that the sender knows were confirmed.
struct DiskReport {
  LogRun run;
  Cycle assigned;
  GenerationId member_of{};
  Cycle latest;  // no incarnation of the sender has voted in a later cycle
  SetpointState setpoint_state;
  Drain drain;  // as it last knew
  Formats formats;
  EarlierGenerations earlier_generations;
  bool hears_both = false;          // its peers
  bool has_decided = false;         // since it read its disk, so these setpoints are no old copy
  Since<13, bool> has_last_pair{};  // its MemberReport has all that was ever confirmed
  Since<13, Cycle> resumption{};    // that it found on its disk, until it has decided
  Since<13, std::optional<LostLatch>> lost_latch{};
};

struct BaseOffer {
  GroundState state;
  Tag wrapped_key{};
  bool has_law = false;     // the sender's build has the state's
  ReplicaIndex author = 0;  // the sender, unless that only passes it on
};

// A run's base would be ahead of the unit's time. So a replica asks the turbine to raise the unit's
// lead over its group's clock, from the one cycle to the other. The replicas learn the new lead
// from the turbine's rows, and no other unit notices. It counts only while the turbine is near
// `from`.
struct Leap {
  Cycle from;
  Cycle to;

  [[nodiscard]] bool applies_in(Cycle now) const {
    return from <= now + 1 && now <= from + limits::watchdog_cycles && now < to;
  }
};

// ---- Between replicas and gateways; a gateway sends a Request or an engineer's order ----

enum class Outcome : std::uint8_t {
  on_disk,  // decided, and on the sender's disk. Two of these that match make an acknowledgement
  disk_failed,    // decided, so it takes effect, but the sender could not save it
  expired,        // never applied, and never will be
  forgotten,      // too old for the sender to tell
  conflict,       // overtaken by a revision that is on the sender's disk. Two make a refusal
  unchecked,      // not taken, since an isolated gateway may have served the same key
  stopped_since,  // expired, and would have undone a stop that it did not know of
  last = stopped_since,
};

struct Answer {
  RequestId request{};
  Outcome outcome = Outcome::forgotten;
  Revision revision;  // these two only if it was decided
  Cycle start;
  VersionedSetpoints newest;        // so that a gateway never shows less than it has acknowledged
  std::optional<Setpoints> before;  // just before the revision, if the sender knows them
  bool locked = false;              // it is refused, and locks or a hold stand in its way
  RequestId receipt{};              // tells apart two requests that were given one id
  bool may_repeat =
      false;  // a keyed stop, and the sender cannot rule out an earlier one of its key
  Since<13, Omission> omission{};  // if it was decided
};

// The newest operator's stop on the sender's disk. It goes to every gateway as soon as it is there,
// and again in each report.
struct SavedStop {
  StopId stop{};
};

// What has just reached the disk of a replica that is deciding. It goes to every gateway, ahead of
// any answer.
struct SavedSeal {
  SealedState state;
};

enum class Role : std::uint8_t { joining, following, leading, last = leading };

// Why a unit that has lost its majority does not cold-start by itself.
enum class ColdStartBlock : std::uint8_t {
  none,
  replica_missing,  // the absent disk may hold newer setpoints
  setpoints_lost,   // the turbine has seen a saved revision that no disk now holds
  disks_disagree,   // the disk that seems newest may be from a history that was given up
  last = disks_disagree,
};

// An engineer's order to cold-start a blocked unit, from exactly these setpoints. It lapses 100
// cycles after it was sent.
struct ForceColdStart {
  Version seen;
  Format format = 0;  // as in a Recollection, for a unit that has lost its own
};

// What a gateway remembers of a unit, for a cold start in which the unit's own disks cannot tell.
// It answers each report of a replica that has decided nothing since it started.
struct Recollection {
  bool is_loaded = false;  // from the gateway's disk; if not, it may yet know more
  Format format = 0;       // of the unit or else of the array, or zero if it has seen none
  Cycle resumption;        // a cycle that it has not seen the unit reach
  HistoryPoint witnessed;  // the last that it saw on two disks
};

// Answers a report that `asks_for_check`; see core/unit/run_checks.hpp.
struct RunCheck {
  RunId run{};
  bool has_lost_latch = false;  // it lacks one that the gateway has seen
};

// `wanted.since` names the configuration that its sender saw. So like a DrainOrder it does nothing
// if it is late, repeated or overtaken by another.
struct Reconfiguration {
  Configuration wanted;
  OrderExpiry expiry{};
  // For a law that a confirmation retakes: the Seal's round, which any confirmation ends.
  Since<13, std::optional<std::uint8_t>> only_in_round{};
};

// Unanswered: the gateway renews it before it lapses, and sees it in the reports.
struct ExportAllowance {
  Allowance allowance;
};

// One replica's view, sent to every gateway on a fixed period.
struct Report {  // NOLINT(clang-analyzer-optin.performance.Padding): its order is its format
  Cycle cycle;   // by the sender's clock
  Role role = Role::joining;
  ColdStartBlock blocked_by = ColdStartBlock::none;
  bool synchronized = false;
  bool reintegrated = false;  // see core/unit/follower.hpp
  bool disk_failing = false;
  bool losing_records = false;  // its host cannot keep them
  LinkHealth links;
  Duration clock_error{};
  Build build;
  Sample sample;              // the last one heard
  Format turbine_format = 0;  // the newest that its sender speaks
  // From here on: of the last cycle that it knows was decided, or else from its disk.
  Cycle decided;
  Epoch epoch;
  Hash hash{};
  Membership membership;
  StandardOutputs actuation;
  Hash law{};  // that is running
  LawFault law_fault = LawFault::none;
  VersionedSetpoints newest;  // in force or about to be; what the sender would cold-start from
  SavedStop saved_stop;
  Configuration configuration;
  bool configuration_saved = false;
  std::optional<std::uint32_t> restarts;
  std::optional<Allowance> allowance;  // in force
  Seal seal;
  bool is_seal_saved = false;  // along with `newest`
  KeyUse isolated_use;
  Ancestry ancestry;  // as in a SealedState
  Since<13, StopId> relatched{};
  Since<13, StopId> released{};      // the last latched stop that an operator has lifted
  Since<13, bool> asks_for_check{};  // of the sample's run, which has yet to obey a command
  LastAutomaticRestart last_automatic_restart{};
  TypeTag type{};
  bool hears_other_type = false;  // it has dropped its turbine's samples for their tag
  // What samples have brought since the last report. If that does not fit, a second report follows.
  Bounded<BlackBoxEntry, limits::report_period_cycles> recorded;
};

// Follows each Report, if the turbine sends measurements.
struct SignalReport {
  SignalValues latest;
  Bounded<SignalValues, 2> recorded;  // that the turbine has sent since the last
};

// ---- From replicas to spare hosts; see core/unit/spare_monitor.hpp ----

struct MissingReplicas {
  std::array<std::uint32_t, replicas_per_unit> silent_cycles{};  // as the sender counts, by index
  std::optional<ReplicaIndex> drained;
  bool wants_spare = false;  // for that one
};

// ---- From a spare's monitor to the gateways ----

struct SpareReport {
  Build build;
  bool disk_failing = false;
};

using Message =
    std::variant<Challenge, TimeOnly, SampleFrame, Backlog, Vote, SafeStop, Heartbeat,
                 CheckpointPart, ForwardedRequest, MemberReport, DiskReport, BaseOffer, Request,
                 ForceColdStart, Answer, Report, DrainOrder, SavedStop, Reconfiguration,
                 MissingReplicas, ExportAllowance, Testimony, SavedSeal, Leap, SignalValues,
                 SignalReport, SpareReport, Recollection, RunCheck, RecordingWanted, RecordingPart>;

}  // namespace tidal
