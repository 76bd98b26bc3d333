// What formats 12 and 13 stored in a replica's store, a plant's store, a witness's pages and the
// records. These layouts are on users' disks, so they never change, and they name no live type.
// A type that had not changed since format 11 is taken from format_11.hpp.
#pragma once

#include "migration/format_11.hpp"

namespace tidal::migration {

// ---- A replica's store ----

struct LastSetV13 {
  std::uint64_t power_limit = 0;
  std::uint64_t speed_limit = 0;
  std::uint64_t run = 0;
  std::uint64_t tuning = 0;
  std::uint64_t export_share = 0;
};

struct LockSetV13 {
  std::uint64_t changed = 0;
  std::vector<std::uint64_t> held;
};

struct TurbineRunV13 {
  std::uint32_t id = 0;
  std::uint16_t count = 0;
};

struct SealV13 {
  std::uint64_t top = 0;
  std::uint8_t owed_to = 0;
  std::array<std::uint64_t, 4> owed{};
  std::uint8_t spoken_for = 0;
  std::uint8_t retuned = 0;
  std::uint64_t first_retuned = 0;
  std::uint8_t newly_retuned = 0;
  std::uint64_t retuned_by = 0;
  bool has_switched_law = false;
  bool is_held = false;
  std::uint8_t round = 0;
  std::uint8_t vouched = 0;
  std::uint8_t objected = 0;
};

struct NewcomerV13 {
  std::uint8_t replica = 0;
  std::uint16_t old_host = 0;
};

struct HistoryPointV13 {
  std::uint32_t generation = 0;
  std::uint64_t top = 0;
};

struct AncestryV13 {
  std::uint64_t forgotten_top = 0;
  std::vector<HistoryPointV13> points;
  NewIn13<std::uint8_t> joined;
};

struct SetpointStateV13 {
  VersionV11 version;
  OrdersV11 in_force;
  std::vector<ReceiptV11> receipts;
  std::uint64_t newest_start = 0;
  std::uint64_t dropped_start = 0;
  LastSetV13 last_set;
  std::uint32_t last_stop = 0;
  IsolatedUseV11 isolated_use;
  ConfigurationV11 configuration;
  std::uint32_t restarts = 0;
  Sparse<LockSetV13> locks;
  std::uint32_t generation_id = 0;
  bool has_restarted = false;
  std::uint64_t export_order = 0;
  TurbineRunV13 turbine_run;
  SealV13 seal;
  std::optional<NewcomerV13> newcomer;
  Sparse<AncestryV13> ancestry;
  NewIn13<std::uint32_t> relatched;
  NewIn13<std::uint8_t> delay_cycles;
};

struct KeyUseV13 {
  std::uint8_t gateway = 0;
  std::uint64_t latest = 0;
  std::array<std::uint64_t, 4> claims{};
  std::uint64_t leapt_to = 0;
};

struct DiskStateV13 {
  SetpointStateV13 setpoint_state;
  AssignmentV11 assignment;
  std::uint64_t ceiling = 0;
  std::optional<StoreOwnerV11> owner;
  std::vector<std::uint32_t> earlier_generations;
  Sparse<KeyUseV13> last_key_use;
  std::vector<KeyedStopV11> keyed_stops;
  std::uint64_t resumption = 0;
  NewIn13<bool> was_assignment_synced;
};

// ---- A plant's store: a count of 64 bits, and then so many of SavedTurbineV13 ----

using StopCauseV13 = Choice<8>;

struct LatchV13 {
  std::uint64_t since = 0;
  StopCauseV13 cause;
  bool recoverable = false;
  Choice<8> rule;
  std::uint8_t channel = 0;
};

struct ProofV13 {
  LatchV13 latch;
  std::vector<std::uint32_t> runs;
};

struct SavedTurbineV13 {
  std::uint16_t turbine = 0;
  std::uint64_t used = 0;
  std::uint64_t ceiling = 0;
  LatchV13 latch;
  VersionV11 durable;
  AssignmentV11 assignment;
  Sparse<LockSetV13> locks;
  std::uint8_t unit_format = 0;
  std::optional<ProofV13> proof;
};

// ---- A witness's pages: each is a vector of one of these two ----

struct VersionedSetpointsV13 {
  VersionV11 version;
  SetpointsV11 setpoints;
  std::uint64_t start = 0;
  Sparse<LockSetV13> locks;
  std::uint32_t generation_id = 0;
  bool has_restarted = false;
  std::uint64_t export_order = 0;
};

struct WitnessEntryV13 {
  SealV13 seal;
  VersionedSetpointsV13 values;
  std::uint64_t law = 0;
  std::uint64_t configured = 0;
  std::vector<std::uint64_t> added;
  bool is_inherited = false;
  StopCauseV13 latched;
  std::array<std::uint64_t, 2> unused{};
  HistoryPointV13 taken_in;
  HistoryPointV13 added_in;
};

struct LatchNoteV13 {
  std::uint64_t since = 0;
  std::uint32_t run = 0;
  bool is_run_unsaved = false;
  std::optional<std::uint32_t> restarts;
  bool is_counted = false;
  HistoryPointV13 seen_at;
};

struct WitnessNoteV13 {
  HistoryPointV13 lineage_of;
  Sparse<AncestryV13> ancestry;
  LatchNoteV13 latch;
  NewIn13<std::uint8_t> format;
  NewIn13<std::uint64_t> resumption;
};

// ---- Records ----

struct SteppedV13 {
  std::uint64_t cycle = 0;
  std::uint64_t parent = 0;
  std::uint64_t hash = 0;
  std::uint64_t revision = 0;
  SetpointsV11 setpoints;
  std::uint64_t digest = 0;
  bool begins_run = false;
  std::uint64_t epoch = 0;
};

struct ColdStartedV13 {
  std::uint64_t hash = 0;
  std::uint64_t generation = 0;
  VersionV11 from;
  bool forced = false;
  std::uint32_t id = 0;
  bool is_held = false;
};

struct DecidedV13 {
  std::uint64_t cycle = 0;
  std::uint64_t epoch = 0;
  std::uint64_t hash = 0;
  std::uint64_t revision = 0;
  bool reintegrated = false;
  std::optional<std::uint32_t> restarts;
  std::uint64_t digest = 0;
};

struct DrainV13 {
  std::optional<std::uint8_t> replica;
  std::uint64_t since = 0;
  std::uint16_t owner = 0;
  std::optional<std::uint16_t> host;
  bool in_place = false;
  std::optional<std::uint8_t> evacuated;
  NewIn13<std::uint32_t> owner_rest;
  NewIn13<std::uint8_t> evacuated_earlier;
};

struct ConfiguredV13 {
  std::uint64_t step = 0;
  ConfigurationV11 configuration;
  DrainV13 drain;
};

struct LawFailedV13 {
  std::uint64_t step = 0;
  Choice<7> fault;
};

struct SampleV13 {
  std::uint64_t cycle = 0;
  SensorsV11 sensors;
  std::uint8_t suspect = 0;
  std::uint64_t latched_stop = 0;
  std::int64_t late = 0;
  bool on_time = false;
  VersionV11 durable;
  StopCauseV13 stop_cause;
  Sparse<LockSetV13> locks;
  std::array<bool, 3> voted{};
};

struct FurtherOutputsV13 {
  std::uint16_t given = 0;
  std::array<std::int32_t, 13> counts{};
};

struct CommandV13 {
  std::uint64_t cycle = 0;
  std::uint64_t arrival_cycle = 0;
  std::int64_t arrival = 0;
  std::uint64_t epoch = 0;
  std::uint8_t replica = 0;
  Choice<3> kind;
  Choice<11> verdict;
  ActuationV11 actuation;
  Sparse<FurtherOutputsV13> further;
  std::uint64_t revision = 0;
  std::optional<std::uint8_t> relayer;
  std::uint64_t decided = 0;
  std::uint64_t digest = 0;
};

struct LatchChangedV13 {
  std::uint64_t cycle = 0;
  LatchV13 latch;
};

struct TrafficTotalsV13 {
  TrafficTotalsV11 traffic;
  std::uint64_t wakes = 0;
  std::uint64_t bytes_sent = 0;
};

struct ChangeV13 {
  std::optional<std::int32_t> power_limit_w;
  std::optional<std::int32_t> speed_limit_urad_s;
  std::optional<bool> run;
  std::optional<std::uint64_t> release_stop;
  TuningV11 tuning;
  std::uint16_t tuned_for = 0;
  std::optional<std::int32_t> export_share_w;
  std::vector<std::uint64_t> lock;
  std::optional<std::uint64_t> unlock;
  bool displaces = false;
  std::optional<std::uint8_t> only_in_hold;
  std::optional<std::uint64_t> export_order;
};

struct RequestedV13 {
  std::uint64_t request = 0;
  ChangeV13 change;
  bool curtailment = false;
  Choice<3> outcome;
  std::uint64_t revision = 0;
  std::uint64_t start = 0;
  std::int64_t due = 0;
  std::int64_t sent = 0;
  bool retried = false;
  std::optional<std::uint64_t> seen;
  std::uint64_t named_start = 0;
  std::optional<SetpointsV11> before;
  bool conflict = false;
  std::uint32_t seen_in = 0;
};

struct FaultV13 {
  FaultV11 fault;
  bool warning = false;
  bool masked = false;
};

struct AllowanceGrantedV13 {
  std::uint64_t step = 0;
  std::int32_t power_w = 0;
  std::uint64_t until = 0;
  std::uint32_t priority = 0;
  std::uint64_t order = 0;
  std::uint16_t hold_cycles = 0;
  std::int32_t ramp_left_kw = 0;
  std::uint64_t from = 0;
};

struct HoldBeganV13 {
  std::uint64_t step = 0;
  std::uint64_t from = 0;
};

struct SeatedV13 {
  std::uint64_t step = 0;
  AssignmentV11 assignment;
};

struct MeasurementsV13 {
  std::uint64_t cycle = 0;
  std::uint8_t first = 0;
  BlobV13 part;
};

using RecordV13 =
    std::variant<SteppedV13, RevisionAssignedV11, ColdStartedV13, DecidedV13, EventV11,
                 ConfiguredV13, LawFailedV13, SampleV13, CommandV13, LatchChangedV13, ClockProbeV11,
                 TrafficTotalsV13, RequestedV13, FaultV13, SlowSaveFinishedV11,
                 DeferredPauseBeganV11, AllowanceGrantedV13, HoldEndedV11, HoldBeganV13,
                 LateWakeV11, CpuWithheldV11, CoreChangedV11, SeatedV13, MeasurementsV13>;

struct EntryV13 {
  std::int64_t at = 0;
  std::uint16_t unit = 0;
  std::uint8_t index = 0;
  RecordV13 record;
  std::uint16_t host = UINT16_MAX;
};

}  // namespace tidal::migration
