// The records of formats 12 and 13.
#include "migration/old_records.hpp"
#include "migration/to_live.hpp"

namespace tidal::migration {
namespace {

// For the kinds that had not changed since format 11.
Record live_record(const RecordV11& old) { return to_live(old); }

Record live_record(const SteppedV13& old) {
  return Stepped{.cycle = {old.cycle},
                 .parent = Hash{old.parent},
                 .hash = Hash{old.hash},
                 .revision = {old.revision},
                 .setpoints = to_live(old.setpoints),
                 .digest = Hash{old.digest},
                 .begins_run = old.begins_run,
                 .epoch = {old.epoch}};
}

Record live_record(const ColdStartedV13& old) {
  return ColdStarted{.hash = Hash{old.hash},
                     .generation = {old.generation},
                     .from = to_live(old.from),
                     .forced = old.forced,
                     .id = GenerationId{old.id},
                     .is_held = old.is_held};
}

Record live_record(const DecidedV13& old) {
  return Decided{.cycle = {old.cycle},
                 .epoch = {old.epoch},
                 .hash = Hash{old.hash},
                 .revision = {old.revision},
                 .reintegrated = old.reintegrated,
                 .restarts = old.restarts,
                 .digest = Hash{old.digest}};
}

Record live_record(const ConfiguredV13& old) {
  return Configured{.step = Hash{old.step},
                    .configuration = to_live(old.configuration),
                    .drain = {.replica = old.drain.replica,
                              .since = {old.drain.since},
                              .owner = DrainOwner{old.drain.owner},
                              .host = old.drain.host,
                              .in_place = old.drain.in_place,
                              .evacuated = old.drain.evacuated,
                              .owner_rest = {old.drain.owner_rest.value},
                              .evacuated_earlier = {old.drain.evacuated_earlier.value}}};
}

Record live_record(const LawFailedV13& old) {
  using enum LawFault;
  return LawFailed{.step = Hash{old.step},
                   .fault = chosen(old.fault, none, out_of_range, crashed, overran, diverged,
                                   missing, out_of_memory)};
}

Record live_record(const SampleV13& old) {
  SampleRecord sample{.cycle = {old.cycle},
                      .sensors = to_live(old.sensors),
                      .latched_stop = {old.latched_stop},
                      .late = Duration{old.late},
                      .on_time = old.on_time,
                      .durable = to_live(old.durable),
                      .stop_cause = to_live(old.stop_cause),
                      .locks = to_live(old.locks.value),
                      .voted = old.voted};
  sample.sensors.suspect = old.suspect;
  return sample;
}

Record live_record(const CommandV13& old) {
  using enum Verdict;
  CommandRecord command{
      .cycle = {old.cycle},
      .arrival_cycle = {old.arrival_cycle},
      .arrival = Duration{old.arrival},
      .epoch = {old.epoch},
      .replica = old.replica,
      .kind = chosen(old.kind, CommandKind::control, CommandKind::safe_stop, CommandKind::watchdog),
      .verdict = chosen(old.verdict, accepted, wrong_cycle, deposed, outvoted, duplicate, latched,
                        impossible, no_majority, contradicted, unsaved_run, recording),
      .actuation = to_live(old.actuation),
      .revision = {old.revision},
      .relayer = old.relayer,
      .decided = {old.decided},
      .digest = Hash{old.digest}};
  command.actuation.further = {.given = old.further.value.given,
                               .counts = old.further.value.counts};
  return command;
}

Record live_record(const LatchChangedV13& old) {
  return LatchChanged{.cycle = {old.cycle}, .latch = to_live(old.latch)};
}

Record live_record(const TrafficTotalsV13& old) {
  Record totals = to_live(RecordV11{old.traffic});
  std::get<TrafficTotals>(totals).effort = {.wakes = old.wakes, .bytes_sent = old.bytes_sent};
  return totals;
}

Change live_change(const ChangeV13& old) {
  Change change{.power_limit_w = old.power_limit_w,
                .speed_limit_urad_s = old.speed_limit_urad_s,
                .run = old.run,
                .tuning = old.tuning.values,
                .tuned_for = LawFamily{old.tuned_for},
                .export_share_w = old.export_share_w,
                .lock = to_live(old.lock),
                .displaces = old.displaces,
                .only_in_hold = old.only_in_hold};
  if (old.release_stop) change.release_stop = Cycle{*old.release_stop};
  if (old.unlock) change.unlock = LockId{*old.unlock};
  if (old.export_order) change.export_order = ExportOrder{*old.export_order};
  return change;
}

Record live_record(const RequestedV13& old) {
  return requested_of(old, live_change(old.change), GenerationId{old.seen_in});
}

Record live_record(const FaultV13& old) {
  auto fault = std::get<Fault>(to_live(RecordV11{old.fault}));
  fault.warning = old.warning;
  fault.masked = old.masked;
  return fault;
}

Record live_record(const AllowanceGrantedV13& old) {
  return AllowanceGranted{.step = Hash{old.step},
                          .allowance = {.power_w = old.power_w,
                                        .until = {old.until},
                                        .priority = old.priority,
                                        .order = {old.order},
                                        .hold_cycles = old.hold_cycles,
                                        .ramp_left_kw = old.ramp_left_kw},
                          .from = {old.from}};
}

Record live_record(const HoldBeganV13& old) {
  return HoldBegan{.step = Hash{old.step}, .from = {old.from}};
}

Record live_record(const SeatedV13& old) {
  return Seated{.step = Hash{old.step}, .assignment = to_live(old.assignment)};
}

Record live_record(const MeasurementsV13& old) {
  MeasurementsRecord record{.cycle = {old.cycle}, .first = old.first};
  if (record.part.has_room_for(old.part.bytes)) record.part.append(old.part.bytes);
  return record;
}

}  // namespace

Entry to_live(const EntryV13& old) {
  return {.at = time_of(old.at),
          .node = {old.unit, old.index},
          .record = std::visit([](const auto& record) { return live_record(record); }, old.record),
          .host = old.host};
}

}  // namespace tidal::migration
