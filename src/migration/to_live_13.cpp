// The stores of formats 12 and 13.
#include "migration/to_live.hpp"

namespace tidal::migration {
namespace {

SetpointState state_of(const SetpointStateV13& old) {
  const auto receipt_of = [](const ReceiptV11& each) {
    return Receipt{.request = RequestId{each.request}, .start_low_byte = each.start_low_byte};
  };
  SetpointState state{
      .version = to_live(old.version),
      .in_force = to_live(old.in_force),
      .receipts = newest_of<decltype(SetpointState::receipts)>(old.receipts, receipt_of),
      .newest_start = {old.newest_start},
      .dropped_start = {old.dropped_start},
      .last_set = {.power_limit = {old.last_set.power_limit},
                   .speed_limit = {old.last_set.speed_limit},
                   .run = {old.last_set.run},
                   .tuning = {old.last_set.tuning},
                   .export_share = {old.last_set.export_share}},
      .last_stop = StopId{old.last_stop},
      .isolated_use = to_live(old.isolated_use),
      .configuration = back_in_service(old.configuration),
      .restarts = old.restarts,
      .locks = to_live(old.locks.value),
      .generation_id = GenerationId{old.generation_id},
      .has_restarted = old.has_restarted,
      .export_order = {old.export_order},
      .turbine_run = {.id = RunId{old.turbine_run.id}, .count = old.turbine_run.count},
      .seal = to_live(old.seal),
      .ancestry = to_live(old.ancestry.value),
      .relatched = {StopId{old.relatched.value}},
      .delay_cycles = {old.delay_cycles.value}};
  if (const auto& newcomer = old.newcomer) {
    state.newcomer = {.replica = newcomer->replica, .old_host = newcomer->old_host};
  }
  return state;
}

KeyUse use_of(const KeyUseV13& old) {
  KeyUse use{.gateway = old.gateway, .latest = {old.latest}, .leapt_to = {old.leapt_to}};
  for (std::size_t each = 0; each < old.claims.size(); ++each) {
    use.claims.at(each) = {old.claims[each]};
  }
  return use;
}

KeyedStop stop_of(const KeyedStopV11& old) {
  return {.receipt = RequestId{old.receipt}, .revision = {old.revision}, .start = {old.start}};
}

}  // namespace

DiskState to_live(const DiskStateV13& old) {
  DiskState live{
      .setpoint_state = state_of(old.setpoint_state),
      .assignment = to_live(old.assignment),
      .ceiling = {old.ceiling},
      .earlier_generations = newest_of<EarlierGenerations>(
          old.earlier_generations, [](std::uint32_t id) { return GenerationId{id}; }),
      .used_keys = {.last_use = use_of(old.last_key_use.value),
                    .stops = newest_of<decltype(UsedKeys::stops)>(old.keyed_stops, stop_of)},
      .resumption = {old.resumption},
      .was_assignment_synced = {old.was_assignment_synced.value}};
  if (old.owner) live.owner = {.site = old.owner->site, .turbine = old.owner->turbine};
  return live;
}

TurbineDiskState to_live(const SavedTurbineV13& old) {
  TurbineDiskState live{.used = {old.used},
                        .ceiling = {old.ceiling},
                        .latch = to_live(old.latch),
                        .durable = to_live(old.durable),
                        .assignment = to_live(old.assignment),
                        .locks = to_live(old.locks.value),
                        .unit_format = format_after(old.unit_format)};
  if (old.proof) {
    live.proof = {
        .latch = to_live(old.proof->latch),
        .runs = newest_of<Runs>(old.proof->runs, [](std::uint32_t id) { return RunId{id}; })};
  }
  return live;
}

Seal to_live(const SealV13& old) {
  Seal seal{.top = {old.top},
            .owed_to = {old.owed_to},
            .spoken_for = {old.spoken_for},
            .retuned = old.retuned,
            .first_retuned = {old.first_retuned},
            .newly_retuned = old.newly_retuned,
            .retuned_by = {old.retuned_by},
            .has_switched_law = old.has_switched_law,
            .is_held = old.is_held,
            .round = old.round,
            .vouched = {old.vouched},
            .objected = {old.objected}};
  for (std::size_t each = 0; each < old.owed.size(); ++each) seal.owed.at(each) = {old.owed[each]};
  return seal;
}

HistoryPoint to_live(const HistoryPointV13& old) {
  return {.generation = GenerationId{old.generation}, .top = {old.top}};
}

Ancestry to_live(const AncestryV13& old) {
  static_assert(limits::ancestors >= 8, "`joined` names the points by their places");
  return {.forgotten_top = {old.forgotten_top},
          .points = newest_of<decltype(Ancestry::points)>(
              old.points, [](const HistoryPointV13& each) { return to_live(each); }),
          .joined = {old.joined.value}};
}

Locks to_live(const std::vector<std::uint64_t>& old) {
  return newest_of<Locks>(old, [](std::uint64_t id) { return LockId{id}; });
}

LockSet to_live(const LockSetV13& old) {
  return {.changed = {old.changed}, .held = to_live(old.held)};
}

StopCause to_live(StopCauseV13 old) {
  using enum StopCause;
  return chosen(old, none, no_majority, watchdog, overspeed, bad_sensor, faulty_law, unproven,
                turbine_fault);
}

Latch to_live(const LatchV13& old) {
  using enum SensorRule;
  return {.since = {old.since},
          .cause = to_live(old.cause),
          .recoverable = old.recoverable,
          .reason = {.rule = chosen(old.rule, none, stale, invalid, out_of_range, jumping, stuck,
                                    reported, unwritable),
                     .channel = old.channel}};
}

}  // namespace tidal::migration
