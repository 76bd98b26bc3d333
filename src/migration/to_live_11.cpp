// The stores of formats 8 to 11.
#include "migration/to_live.hpp"

namespace tidal::migration {
namespace {

LastSet last_set_of(const LastSetV11& old) {
  return {.power_limit = {old.power_limit},
          .speed_limit = {old.speed_limit},
          .run = {old.run},
          .tuning = {old.tuning},
          .export_share = {old.export_share.value}};
}

// Receipts answer retries for under a second, so none is of use after a planned stop.
SetpointState state_of(const SetpointStateV11& old) {
  SetpointState state{.version = to_live(old.version),
                      .in_force = to_live(old.in_force),
                      .newest_start = {old.newest_start},
                      .dropped_start = {old.newest_start},
                      .last_set = last_set_of(old.last_set),
                      .last_stop = StopId{old.last_stop},
                      .isolated_use = to_live(old.isolated_use),
                      .configuration = back_in_service(old.configuration),
                      .restarts = old.restarts.value,
                      .locks = to_live(old.locks.value),
                      .generation_id = GenerationId{old.generation_id.value},
                      .has_restarted = old.unique_through.value.has_value(),
                      .export_order = {old.export_order.value}};
  // The pending orders were due within three cycles, and so before the next cold start.
  if (!old.pending.empty()) state.in_force = to_live(old.pending.back().orders);
  state.configuration.format = oldest_format;
  state.seal = first_seal;
  state.ancestry.forgotten_top = first_seal.top;  // no earlier generation is named
  return state;
}

// All that a turbine did before the upgrade counts as one run, which the planned stop has ended.
constexpr RunId old_run{1};

Proof proof_of(const SavedTurbineV11& old) {
  Proof proof{.latch = to_live(old.latch)};
  proof.runs.push_back(old_run);
  return proof;
}

// A unit used to keep a copy of the latch, in case the turbine's disk lost it. One that has such a
// copy now names a run that no proof has, so its turbine is stopped whatever that disk says.
TurbineRun run_known_to(const DiskStateV11& old, Cycle released_stop) {
  const std::uint64_t copy = old.setpoint_state.latched.value.since;
  const bool is_latched = (copy != 0 && copy != released_stop.value) ||
                          old.uncopied_stop.value.since > released_stop.value;
  return is_latched ? TurbineRun{RunId{2}, 2} : TurbineRun{old_run, 1};
}

}  // namespace

// The stops in `used_keys` are left out. They are named by a hash of a request's old encoding, so
// no retry could match one.
DiskState to_live(const DiskStateV11& old) {
  const IsolatedUse use = to_live(old.used_keys.value.last_use);
  DiskState live{.setpoint_state = state_of(old.setpoint_state),
                 .assignment = to_live(old.assignment),
                 .ceiling = {old.ceiling.value},
                 .earlier_generations = newest_of<EarlierGenerations>(
                     old.earlier_generations.value, [](auto id) { return GenerationId{id}; }),
                 .used_keys = {.last_use = {use.gateway, use.latest}}};
  live.setpoint_state.turbine_run = run_known_to(old, live.setpoint_state.in_force.released_stop);
  if (const auto& owner = old.owner.value) live.owner = {owner->site, owner->turbine};
  return live;
}

TurbineDiskState to_live(const SavedTurbineV11& old) {
  return {.used = {old.used},
          .ceiling = {old.ceiling},
          .latch = to_live(old.latch),
          .durable = to_live(old.durable),
          .assignment = to_live(old.assignment),
          .locks = to_live(old.locks.value),
          .unit_format = oldest_format,
          .proof = proof_of(old)};
}

Setpoints to_live(const SetpointsV11& old) {
  return {.power_limit_w = old.power_limit_w,
          .speed_limit_urad_s = old.speed_limit_urad_s,
          .run = old.run,
          .tuning = old.tuning.values,
          .tuned_for = LawFamily{old.tuned_for},
          .export_share_w = old.export_share_w.value};
}

Orders to_live(const OrdersV11& old) {
  return {.setpoints = to_live(old.setpoints), .released_stop = {old.released_stop}};
}

Assignment to_live(const AssignmentV11& old) { return {.since = {old.since}, .hosts = old.hosts}; }

IsolatedUse to_live(const IsolatedUseV11& old) {
  return {
      .gateway = old.gateway, .latest = {old.latest}, .latest_of_others = {old.latest_of_others}};
}

Version to_live(const VersionV11& old) {
  return {.generation = {old.generation}, .revision = {old.revision}};
}

Configuration to_live(const ConfigurationV11& old) {
  return {.since = {old.since},
          .assignment = to_live(old.assignment),
          .law = Hash{old.law},
          .format = old.format};
}

Locks to_live(const std::vector<std::uint32_t>& old) {
  static_assert(Locks::capacity >= 6, "an old turbine may have had six locks");
  return newest_of<Locks>(old, [](std::uint32_t id) { return LockId{id}; });
}

LockSet to_live(const LockSetV11& old) {
  return {.changed = {old.changed}, .held = to_live(old.held)};
}

StopCause to_live(StopCauseV11 old) {
  using enum StopCause;
  return chosen(old, none, no_majority, watchdog, overspeed, bad_sensor, faulty_law);
}

Latch to_live(const LatchV11& old) {
  return {.since = {old.since}, .cause = to_live(old.cause), .recoverable = old.recoverable};
}

std::optional<Revision> revision_of(std::optional<std::uint64_t> old) {
  return old ? std::optional{Revision{*old}} : std::nullopt;
}

}  // namespace tidal::migration
