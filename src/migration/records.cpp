#include "migration/records.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "migration/format_2.hpp"
#include "migration/to_live.hpp"

namespace tidal::migration {
namespace {

TrueTime time_of(std::int64_t ns) { return TrueTime{Duration{ns}}; }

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
                      .sensors = {.flow_mm_s = old.sensors.flow_mm_s,
                                  .rotor_speed_urad_s = old.sensors.rotor_speed_urad_s,
                                  .pitch_mdeg = old.sensors.pitch_mdeg,
                                  .torque_nm = old.sensors.torque_nm,
                                  .power_w = old.sensors.power_w},
                      .latched_stop = {old.latched_stop},
                      .late = Duration{old.late},
                      .on_time = old.on_time,
                      .durable = to_live(old.durable),
                      .stop_cause = to_live(old.stop_cause),
                      .locks = to_live(old.locks.value)};
}

Actuation actuation_of(const ActuationV11& old) {
  using enum Mode;
  return {
      .pitch_mdeg = old.pitch_mdeg,
      .torque_nm = old.torque_nm,
      .brake = old.brake,
      .mode = chosen(old.mode, parked, starting, generating, stopping),
      .trip = chosen(old.trip, Trip::none, Trip::overspeed, Trip::bad_sensor, Trip::faulty_law)};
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
      .actuation = actuation_of(old.actuation),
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
  using enum RequestOutcome;
  return Requested{.request = RequestId{old.request},
                   .change = change_of(old.change),
                   .curtailment = old.curtailment,
                   .outcome = chosen(old.outcome, saved, refused, unknown),
                   .revision = {old.revision},
                   .start = {old.start},
                   .due = time_of(old.due),
                   .sent = time_of(old.sent),
                   .retried = old.retried,
                   .seen = revision_of(old.seen),
                   .named_start = {old.named_start},
                   .before = old.before ? std::optional{to_live(*old.before)} : std::nullopt,
                   .conflict = old.conflict,
                   .seen_in = GenerationId{old.seen_in.value}};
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

Entry entry_of(const EntryV11& old) {
  return {.at = time_of(old.at),
          .node = {old.unit, old.index},
          .record = std::visit([](const auto& record) { return record_of(record); }, old.record),
          .host = old.host};
}

bool decode_old_entries(Bytes plain, int version, const std::function<void(const Entry&)>& take) {
  const int format = version == record_version_v2 ? 2 : version;
  if (!is_old_format(format) || version == 2) {
    throw InputError(fmt::format(
        "no release wrote records of format {}; use the tidal that wrote them", version));
  }
  for (OldDecoder decoder{plain, format}; !decoder.is_at_end();) {
    const EntryV11 old = format == 2 ? lifted(decoder.take<EntryV2>()) : decoder.take<EntryV11>();
    if (decoder.has_failed()) return false;
    take(entry_of(old));
  }
  return true;
}

// Earlier releases had no use for the keys that they lack, and the defaults say so. But format 2
// had no ride-through, which is on by default. And one delay stood for all links.
void upgrade_run_info(nlohmann::json& old, const nlohmann::json& defaults) {
  old.at("timing").emplace("ride_through", 0);
  old.at("timing").emplace("turbine_delay", old.at("timing").at("network_delay"));
  for (const auto& [key, value] : defaults.at("timing").items()) old["timing"].emplace(key, value);
  for (const auto& [key, value] : defaults.items()) old.emplace(key, value);
}

}  // namespace

RecordLosses read_any_records(const std::filesystem::path& run,
                              const std::function<void(const Entry&)>& take,
                              const Progress& progress, const Lanes& lanes) {
  return read_records(run, take, progress, lanes, decode_old_entries);
}

// A turbine recorded its traffic at each whole second, and once more after its last wake.
std::map<TurbineId, OldShutdown> shutdowns_on_record(const std::filesystem::path& run) {
  std::map<TurbineId, OldShutdown> latest;
  std::map<TurbineId, OldShutdown> ended;
  const auto take = [&](const Entry& entry) {
    if (!entry.node.is_turbine()) return;
    const TurbineId turbine = entry.node.unit;
    ended.erase(turbine);
    if (const auto* sample = std::get_if<SampleRecord>(&entry.record)) {
      latest[turbine] = {sample->cycle, sample->latched_stop};
    } else if (const auto* change = std::get_if<LatchChanged>(&entry.record)) {
      latest[turbine].latched_since = change->latch.since;
    } else if (std::holds_alternative<TrafficTotals>(entry.record) &&
               entry.at.time_since_epoch() % 1s != 0ns) {
      ended[turbine] = latest[turbine];
    }
  };
  read_latest_records(run, take, decode_old_entries);
  return ended;
}

RunInfo read_any_run_info(const std::filesystem::path& run) {
  return read_run_info(run, upgrade_run_info);
}

}  // namespace tidal::migration
