// The records of formats 8 to 11.
#include "migration/old_records.hpp"
#include "migration/to_live.hpp"

namespace tidal::migration {
namespace {

Record record_of(const SteppedV11& old) {
  return Stepped{.cycle = {old.cycle},
                 .parent = Hash{old.parent},
                 .hash = Hash{old.hash},
                 .revision = {old.revision},
                 .setpoints = to_live(old.setpoints),
                 .digest = Hash{old.hash}};
}

Record record_of(const RevisionAssignedV11& old) {
  return RevisionAssigned{.step = Hash{old.step},
                          .request = RequestId{old.request},
                          .revision = {old.revision},
                          .start = {old.start}};
}

Record record_of(const ColdStartedV11& old) {
  return ColdStarted{.hash = Hash{old.hash},
                     .generation = {old.generation},
                     .from = to_live(old.from),
                     .forced = old.forced,
                     .id = GenerationId{old.id.value},
                     .is_held = old.is_held.value};
}

Record record_of(const DecidedV11& old) {
  return Decided{.cycle = {old.cycle},
                 .epoch = {old.epoch},
                 .hash = Hash{old.hash},
                 .revision = {old.revision},
                 .reintegrated = old.reintegrated,
                 .restarts = old.restarts.value,
                 .digest = Hash{old.hash}};
}

Record record_of(const EventV11& old) {
  using enum EventKind;
  const EventKind kind = chosen(old.kind, started, synchronized, unsynchronized, admitted,
                                reintegrated, leading, stood_down, absent, present, corrupt,
                                disk_failed, drained, undrained, assigned_here, assigned_elsewhere);
  return Event{.cycle = {old.cycle}, .kind = kind, .subject = old.subject};
}

Record record_of(const ConfiguredV11& old) {
  return Configured{.step = Hash{old.step}, .configuration = to_live(old.configuration)};
}

Record record_of(const LawFailedV11& old) {
  using enum LawFault;
  return LawFailed{
      .step = Hash{old.step},
      .fault = chosen(old.fault, none, out_of_range, crashed, overran, diverged, missing)};
}

Record record_of(const SampleV11& old) {
  return SampleRecord{.cycle = {old.cycle},
                      .sensors = to_live(old.sensors),
                      .latched_stop = {old.latched_stop},
                      .late = Duration{old.late},
                      .on_time = old.on_time,
                      .durable = to_live(old.durable),
                      .stop_cause = to_live(old.stop_cause),
                      .locks = to_live(old.locks.value)};
}

Record record_of(const CommandV11& old) {
  using enum Verdict;
  return CommandRecord{
      .cycle = {old.cycle},
      .arrival_cycle = {old.arrival_cycle},
      .arrival = Duration{old.arrival},
      .epoch = {old.epoch},
      .replica = old.replica,
      .kind = chosen(old.kind, CommandKind::control, CommandKind::safe_stop, CommandKind::watchdog),
      .verdict = chosen(old.verdict, accepted, wrong_cycle, deposed, outvoted, duplicate, latched,
                        impossible, no_majority, contradicted),
      .actuation = to_live(old.actuation),
      .revision = {old.revision},
      .relayer = old.relayer,
      .decided = {old.decided}};
}

Record record_of(const LatchChangedV11& old) {
  return LatchChanged{.cycle = {old.cycle}, .latch = to_live(old.latch)};
}

Record record_of(const ClockProbeV11& old) {
  using enum ClockState;
  return ClockProbe{.time = ArrayTime{Duration{old.time}},
                    .state = chosen(old.state, cold, unsynchronized, synchronized)};
}

Record record_of(const TrafficTotalsV11& old) {
  return TrafficTotals{.process = Incarnation{old.process},
                       .traffic = {.sent = old.sent,
                                   .sent_for_time = old.sent_for_time,
                                   .delivered = old.delivered,
                                   .malformed = old.malformed,
                                   .forged = old.forged,
                                   .other_schedule = old.other_schedule,
                                   .stale = old.stale}};
}

template <typename T>
std::optional<T> unless_zero(T value) {
  return value == T{} ? std::nullopt : std::optional{value};
}

Change change_of(const ChangeV11& old) {
  return {.power_limit_w = old.power_limit_w,
          .speed_limit_urad_s = old.speed_limit_urad_s,
          .run = old.run,
          .release_stop = old.release_stop ? std::optional{Cycle{*old.release_stop}} : std::nullopt,
          .tuning = old.tuning.values,
          .tuned_for = LawFamily{old.tuned_for},
          .export_share_w = old.export_share_w.value,
          .lock = to_live(old.lock.value),
          .unlock = unless_zero(LockId{old.unlock.value}),
          .export_order = unless_zero(ExportOrder{old.export_order.value})};
}

Record record_of(const RequestedV11& old) {
  return requested_of(old, change_of(old.change), GenerationId{old.seen_in.value});
}

Record record_of(const FaultV11& old) {
  using enum FaultKind;
  return Fault{.event = old.event,
               .kind = chosen(old.kind, kill, pause, cut, degrade, clock, corrupt_state, garbage,
                              slow_disk, full_disk, failing_disk, sensor, cpu_hog, machine_stall),
               .disk = chosen(old.disk, DiskFate::keep, DiskFate::unsynced_lost, DiskFate::empty,
                              DiskFate::stale, DiskFate::corrupt),
               .was_leader = old.was_leader,
               .until = old.until ? std::optional{time_of(*old.until)} : std::nullopt,
               .deferred = old.deferred,
               .silenced = old.silenced,
               .light_loss = old.light_loss};
}

Record record_of(const SlowSaveFinishedV11& old) { return SlowSaveFinished{time_of(old.since)}; }

Record record_of(DeferredPauseBeganV11 /*old*/) { return FaultInForce{}; }

Record record_of(const AllowanceGrantedV11& old) {
  return AllowanceGranted{.step = Hash{old.step},
                          .allowance = {.power_w = old.power_w,
                                        .until = {old.until},
                                        .priority = old.priority,
                                        .order = {old.order.value},
                                        .hold_cycles = old.hold_cycles.value},
                          .from = {old.from}};
}

Record record_of(const HoldEndedV11& old) {
  return HoldEnded{.step = Hash{old.step}, .from = {old.from}};
}

Record record_of(const LateWakeV11& old) {
  return LateWake{.due = time_of(old.due),
                  .core = old.core,
                  .queued = old.queued ? std::optional{Duration{*old.queued}} : std::nullopt};
}

Record record_of(const CpuWithheldV11& old) {
  return CpuWithheld{.until = time_of(old.until),
                     .amount = Duration{old.amount},
                     .core = old.core,
                     .is_steal = old.is_steal};
}

Record record_of(const CoreChangedV11& old) { return CoreChanged{.from = old.from, .to = old.to}; }

}  // namespace

Sensors to_live(const SensorsV11& old) {
  return {.flow_mm_s = old.flow_mm_s,
          .rotor_speed_urad_s = old.rotor_speed_urad_s,
          .pitch_mdeg = old.pitch_mdeg,
          .torque_nm = old.torque_nm,
          .power_w = old.power_w};
}

Actuation to_live(const ActuationV11& old) {
  using enum Mode;
  return {
      .pitch_mdeg = old.pitch_mdeg,
      .torque_nm = old.torque_nm,
      .brake = old.brake,
      .mode = chosen(old.mode, parked, starting, generating, stopping),
      .trip = chosen(old.trip, Trip::none, Trip::overspeed, Trip::bad_sensor, Trip::faulty_law)};
}

Record to_live(const RecordV11& old) {
  return std::visit([](const auto& record) { return record_of(record); }, old);
}

Entry to_live(const EntryV11& old) {
  return {.at = time_of(old.at),
          .node = {old.unit, old.index},
          .record = to_live(old.record),
          .host = old.host};
}

}  // namespace tidal::migration
