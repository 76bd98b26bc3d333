#include "core/unit/state_machine.hpp"

#include <algorithm>
#include <cstring>
#include <limits>
#include <tuple>
#include <utility>

#include "core/unit/automatic_restart.hpp"
#include "core/unit/export_allowance.hpp"
#include "core/unit/in_force.hpp"
#include "core/unit/interlock.hpp"
#include "core/unit/membership.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"
#include "core/unit/step_log.hpp"

namespace tidal {
namespace {

constexpr std::uint8_t discords_to_blame_law = 2;

void save_turbine_run_again(GroundState& state) {
  ++state.setpoint_state.turbine_run.count;
  state.is_run_saved = false;
  count_change(state.setpoint_state.seal);
}

// A run stays refuted until a pair has told the turbine so.
void follow_turbine_run(GroundState& state, RunId shown, bool has_told_refutation) {
  TurbineRun& known = state.setpoint_state.turbine_run;
  if (known.id == refuted_run && !has_told_refutation) return;
  if (shown == RunId{} || shown == known.id) return;
  known.id = shown;
  save_turbine_run_again(state);
}

void follow_proof_tests(GroundState& state, TestNumber shown) {
  if (shown <= state.setpoint_state.last_test) return;
  state.setpoint_state.last_test = shown;
  save_turbine_run_again(state);
}

// Its votes may reach the turbine some cycles before its peers take its heartbeats for fresh. Those
// may then no longer want it to move.
bool has_just_returned(const GroundState& state, ReplicaIndex index) {
  constexpr std::int64_t cycles_to_be_heard = 10;
  const Member& member = state.membership.members[index];
  return member.present && state.cycle - member.stable_since < cycles_to_be_heard;
}

// A law holds its last command while a reading is bad, and a new law has none. So the old one goes
// on until the reading is good again, unless the turbine has tripped or has no load left to drop.
bool must_keep_law(const LawInput& input, StopCause stop, const Actuation& last) {
  const bool is_stopped = is_trip(stop) || (!input.setpoints.run && last.torque_nm == 0);
  return input.sensors.suspect != 0 && !is_stopped;
}

// But for what the law decides. Equal states seldom differ in their padding, so most need no hash.
bool agree(GroundState& first, const GroundState& second) {
  first.law = second.law;
  first.discords = second.discords;
  first.actuation = second.actuation;
  // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison,cert-exp42-c,cert-flp37-c)
  return std::memcmp(&first, &second, sizeof first) == 0 || hash_of(first) == hash_of(second);
}

}  // namespace

LawFingerprints AvailableLaws::fingerprints(Hash first) const {
  LawFingerprints all = fingerprints_of(installed);
  for (const HostedLaw& each : hosted) {
    if (each.fingerprint != Hash{} && !contains(all, each.fingerprint))
      all.push_back(each.fingerprint);
  }
  if (contains(all, first)) std::iter_swap(all.begin(), std::ranges::find(all, first));
  return all;
}

RunningLaw* AvailableLaws::find_hosted(Hash law) const {
  const auto found = std::ranges::find(hosted, law, &HostedLaw::fingerprint);
  return law != Hash{} && found != hosted.end() ? found->law : nullptr;
}

bool AvailableLaws::prepare(Hash law) const {
  RunningLaw* const found = find_hosted(law);
  return found == nullptr || found->prepare();
}

std::optional<ReplicaIndex> moved_replica(const Configuration& from, const Configuration& to) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (from.assignment.hosts[index] != to.assignment.hosts[index]) return index;
  }
  return std::nullopt;
}

bool is_one_change(const Configuration& from, const Configuration& to) {
  int changes = (from.law != to.law ? 1 : 0) + (from.format != to.format ? 1 : 0);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (from.assignment.hosts[index] != to.assignment.hosts[index]) ++changes;
  }
  return changes == 1 && from.since == to.since && from.assignment.since == to.assignment.since;
}

bool is_well_formed(const GroundState& state) {
  return names_only_replicas(state.membership) &&
         state.move.value_or(Relocation{}).replica < replicas_per_unit;
}

bool needs_no_law(const GroundState& state) { return state.law.fault == LawFault::missing; }

Hash StateMachine::law_to_keep() const {
  const bool must_keep = state_.law.may_hold_stop && state_.law.fault == LawFault::none;
  return must_keep && law() != nullptr && is_intact() ? law()->digest() : Hash{};
}

bool StateMachine::start(const GroundState& base, const NoteKey& key) {
  const bool keeps_law = base.law.kept != Hash{};
  if (keeps_law && law_to_keep() != base.law.kept) return false;
  state_ = base;
  key_ = key;
  damage_mark_ = 0;
  requests_.clear();
  keeps_law ? law()->interrupt() : load_law();
  digest_ = present_digest();
  return true;
}

// ---- One step ----

// Even an absent Note is large to make, and most entries have none.
bool StateMachine::step(const LogEntry& entry, ReplicaLog& log) {
  if (entry.poll.note.empty()) return step(entry, nullptr, log);
  const std::optional<Note> note = open_note(entry.poll.note, state_, key_);
  return step(entry, note ? &*note : nullptr, log);
}

// Only a hosted law puts a step aside, and this may be the step that switches to one.
bool StateMachine::step(const LogEntry& entry, const Note* note, ReplicaLog& log) {
  is_put_aside_ = false;
  const bool may_switch = state_.configuration().law != state_.law.fingerprint ||
                          (note != nullptr && note->reconfiguration);
  if (hosted_ == nullptr && !may_switch) return step_twice(entry, note, log);
  const StateMachine before = *this;
  const bool is_sound = step_twice(entry, note, log);
  if (!is_put_aside_) return is_sound;
  *this = before;
  is_put_aside_ = true;
  return true;
}

// The last state of a run may become the next run's base without a pair having checked it. So all
// but the law is stepped twice, and a bit that flips meanwhile costs the replica its state.
bool StateMachine::step_twice(const LogEntry& entry, const Note* note, ReplicaLog& log) {
  const StepLog before{state_};
  const std::int64_t cycles = state_.place == Place{} ? 0 : entry.cycle - state_.cycle;
  const Cycle released = orders_in_force(state_).released_stop;

  GroundState first = state_;
  step_agreed(entry, note);
  std::swap(first, state_);
  step_agreed(entry, note);

  constexpr std::int64_t most_cycles = std::numeric_limits<std::int32_t>::max();
  run_law(entry, cycle_length_ * std::clamp<std::int64_t>(cycles, 0, most_cycles),
          orders_in_force(state_).released_stop != released);
  if (is_put_aside_) return false;
  digest_ = present_digest();
  if (!agree(first, state_)) return false;
  before.write(log, state_, digest_, requests_);
  return !is_law_lost_;
}

void StateMachine::step_agreed(const LogEntry& entry, const Note* note) {
  SetpointState& setpoints = state_.setpoint_state;
  const bool has_told_refutation = entry.poll.obeyed && setpoints.turbine_run.id == refuted_run;

  state_.lineage = hash_of(std::array{state_.lineage, hash_of(entry, first_format)});
  state_.place = state_.place + 1;
  const Cycle previous = std::exchange(state_.cycle, entry.cycle);
  // A replica reads receipts only from confirmed states, and an outage may outlast them.
  if (entry.poll.obeyed) drop_old_receipts(setpoints, state_.cycle);
  drop_spent_allowance(state_);
  count_poll(state_, entry.poll);

  setpoints.delay_cycles = {horizon_cycles_};
  const Outgoing before = newest_orders(state_);
  // Lost locks come back before any request is taken.
  if (const auto relock = relock_request(setpoints, entry.locks, state_.cycle)) {
    assign_revision(setpoints, *relock, state_.cycle);
  }
  if (note != nullptr) apply(*note);
  keep_outgoing(state_, before);
  follow_turbine_run(state_, entry.turbine_run, has_told_refutation);
  follow_proof_tests(state_, entry.last_test);
  if (restart_ && follow_harmless_stop(state_, entry, previous, *restart_, cycle_length_))
    save_turbine_run_again(state_);
  choose_leader(state_, note != nullptr && note->stands_down);
}

std::optional<Hash> StateMachine::digest_after(const LogEntry& entry, ReplicaLog& log,
                                               std::span<std::byte> room) {
  const Bytes hosted_before = hosted_ != nullptr ? hosted_->checkpoint(room) : Bytes{};
  StateMachine copy = *this;
  copy.laws_.hosted = {};  // the entry may switch to one
  const std::size_t logged = log.size();
  const bool has_stepped = copy.step(entry, log) && !copy.is_put_aside_;
  log.resize(logged);
  // A hosted law that does not go back ends with another digest, and so is not trusted.
  if (hosted_ != nullptr) std::ignore = hosted_->restore(hosted_before);
  const bool has_kept_law =
      copy.state_.law.fingerprint == state_.law.fingerprint && copy.hosted_ == hosted_;
  return has_stepped && has_kept_law ? std::optional{copy.digest_} : std::nullopt;
}

// A note waits in the turbine while that is paused, so only the step can tell what has lapsed.
void StateMachine::apply(const Note& note) {
  const Cycle now = state_.cycle;
  state_.is_run_saved |= note.is_run_saved;
  if (note.refutes_run) state_.setpoint_state.turbine_run.id = refuted_run;
  if (note.drain && !has_lapsed(note.drain->expiry, now))
    apply_drain(state_.membership.drain, *note.drain, state_.seated.hosts, now);
  if (!has_lapsed(note.reconfiguration_expiry, now)) {
    if (note.reconfiguration) reconfigure(*note.reconfiguration);
    advance_move(note);
  }
  if (note.testimony &&
      !has_lapsed(note.testimony->confirmation.value_or(Confirmation{}).expiry, now)) {
    apply_testimony(state_.setpoint_state, *note.testimony);
    if (restart_ && note.testimony->confirmation) spend_restarts(state_.setpoint_state, now);
  }
  if (note.allowance) grant(state_, *note.allowance);
  for (const Request& request : note.requests) {
    if (is_within(ratings_, request.change))
      assign_revision(state_.setpoint_state, request, state_.cycle);
  }
  if (!note.requests.empty()) requests_ = note.requests;
}

void StateMachine::reconfigure(const Configuration& wanted) {
  const std::optional<ReplicaIndex> moved = moved_replica(state_.configuration(), wanted);
  if (!moved) return configure(wanted);
  state_.move = {*moved, wanted.assignment.hosts[*moved], state_.setpoint_state.version};
}

void StateMachine::advance_move(const Note& note) {
  const MoveStep step = note.move_step;
  const bool is_on_spare = step == MoveStep::seat_on_spare;
  if (step == MoveStep::seat || is_on_spare) {
    state_.seated = state_.configuration().assignment;
    state_.setpoint_state.newcomer.reset();
  }
  if (step == MoveStep::none || !state_.move) return;
  const Relocation move = *state_.move;
  Drain& drain = state_.membership.drain;
  if (step == MoveStep::decide) {
    if (has_just_returned(state_, move.replica)) return;
    // The drain may end before the replica is seated, and it must return all the same.
    if (drain.replica == move.replica) set_evacuated(drain, move.replica);
    state_.setpoint_state.newcomer = {move.replica, state_.seated.hosts[move.replica]};
    Configuration wanted = state_.configuration();
    wanted.assignment.hosts[move.replica] = move.host;
    // The last date may lie ahead, if it had to outdo another.
    wanted.assignment.since = std::max(state_.cycle, wanted.assignment.since + 1);
    return configure(wanted);
  }
  state_.move.reset();
  if (state_.seated.hosts[move.replica] != move.host) return;
  follow_move(drain, move.replica, move.host, is_on_spare, state_.cycle,
              note.is_spare_drained.value);
  // An order that is on its way was meant for the old host.
  if (!drain.subject()) drain.since = state_.cycle;
}

void StateMachine::configure(const Configuration& wanted) {
  Configuration& configuration = state_.setpoint_state.configuration;
  state_.setpoint_state.seal.has_switched_law |= wanted.law != configuration.law;
  // A new law is dated by the cycle in which it starts, and any later change must come after that.
  const std::uint8_t delay = state_.setpoint_state.delay_cycles.value;
  Cycle since = state_.cycle + (wanted.law != configuration.law ? delay : 0);
  if (delay > 0) since = std::max(since, configuration.since + 1);
  configuration = wanted;
  configuration.since = since;
  count_change(state_.setpoint_state.seal);
  state_.is_rehearsed = {configuration.format == rehearsal_format};
}

// The command that carries a trip may never be obeyed, so the trip stays until an entry shows it.
void StateMachine::run_law(const LogEntry& entry, Duration elapsed, bool is_restarted) {
  LawInput input{.sensors = entry.sensors,
                 .setpoints = bounded_by(ratings_, effective_setpoints(state_)),
                 .stop_latched = entry.stop != StopCause::none,
                 .elapsed = elapsed,
                 .ratings = ratings_,
                 .export_cap_w = export_cap_for_law(state_),
                 .signals = {signals_.get(), &entry.measurements}};
  Trip unlatched = entry.has_tripped() ? Trip::none : state_.actuation.trip;
  LawFault& fault = state_.law.fault;
  const bool is_law_blank =
      std::exchange(state_.law.kept, {}) == Hash{} && state_.place == Place{1};

  if (entry.poll.obeyed) state_.discords = 0;
  if (entry.poll.discordant_votes() == replicas_per_unit &&
      ++state_.discords >= discords_to_blame_law) {
    fault = LawFault::diverged;
    unlatched = Trip::none;
    load_law();
  }
  const bool may_switch =
      is_configuration_in_force(state_) &&
      (fault != LawFault::none || !must_keep_law(input, entry.stop, state_.actuation));
  if (state_.configuration().law != state_.law.fingerprint && may_switch) {
    if (fault == LawFault::none) input.handover = state_.actuation;
    state_.law = {state_.configuration().law};
    input.elapsed = 0ns;
    load_law();
  } else if (fault != LawFault::none && is_restarted) {
    fault = LawFault::none;
    input.elapsed = 0ns;
  } else if (fault == LawFault::none && is_law_blank && state_.law.may_hold_stop) {
    fault = LawFault::state_lost;
  }

  LawStep result{.fault = fault == LawFault::none ? LawFault::missing : fault};
  if (fault == LawFault::none && law() != nullptr) result = law()->step(input);
  fault = result.fault;
  is_law_lost_ = result.lost;
  is_put_aside_ = result.is_put_aside;
  // A fault is on no disk, so it counts as held by the law until the turbine has latched a trip.
  if (fault == LawFault::none || entry.has_tripped())
    state_.law.may_hold_stop = result.may_hold_stop;
  state_.actuation =
      fault == LawFault::none ? result.actuation : trip_for_faulty_law(input.sensors, ratings_);
  if (unlatched != Trip::none) state_.actuation.trip = unlatched;
}

// Makes the law that the state names the running one, with a blank state.
void StateMachine::load_law() {
  built_in_.reset();
  is_law_lost_ = is_put_aside_ = false;
  hosted_ = laws_.find_hosted(state_.law.fingerprint);
  if (hosted_ != nullptr) return hosted_->reset();
  const InstalledLaw* installed = find_law(laws_.installed, state_.law.fingerprint);
  if (installed != nullptr) built_in_.emplace(*installed, laws_.guard);
}

void StateMachine::mark_if_damaged(ReplicaIndex self) {
  if (hosted_ == nullptr && !is_intact()) damage_mark_ = static_cast<std::uint8_t>(self + 1);
}

Hash StateMachine::present_digest() const {
  const Hash agreed = hash_of(state_);
  if (damage_mark_ != 0) return hash_of(std::array{agreed, Hash{damage_mark_}});
  if (state_.place == Place{} || !has_law_state()) return agreed;
  return hash_of(std::array{agreed, law()->digest()});
}

Ballot StateMachine::ballot(TurbineId unit) const {
  const SetpointState& setpoints = state_.setpoint_state;
  Command command{.cycle = state_.cycle,
                  .epoch = state_.epoch,
                  .actuation = state_.actuation,
                  .revision = revision_in_force(state_),
                  .generation = setpoints.version.generation,
                  .released_stop = orders_in_force(state_).released_stop,
                  .locks = setpoints.locks,
                  .stop = !effective_setpoints(state_).run,
                  .turbine_run = setpoints.turbine_run.id,
                  .is_run_saved = state_.is_run_saved,
                  .unit_format = setpoints.configuration.format,
                  .seated = state_.seated,
                  .law_may_hold_stop = state_.law.may_hold_stop,
                  .last_test = setpoints.last_test,
                  .restart = restart_verdict(state_)};
  if (const auto& move = state_.move) command.learner = Instance{{unit, move->replica}, move->host};
  return {command, successor_epoch(state_), digest_};
}

// ---- Checkpoints: the format, the GroundState, and then the law's own ----

std::size_t StateMachine::most_checkpoint_bytes() const {
  std::size_t of_law = sizeof(Hash) + sizeof(LawMemory);
  for (const HostedLaw& each : laws_.hosted) of_law = std::max(of_law, each.checkpoint_bytes);
  return sizeof(Format) + max_encoded_bytes<GroundState>() + of_law;
}

Bytes StateMachine::checkpoint(std::span<std::byte> room) const {
  Encoder encoder{room, format()};
  encoder.put(format());
  encoder.put(state_);
  const std::size_t used = encoder.bytes().size();
  return room.first(used + (has_law_state() ? law()->checkpoint(room.subspan(used)).size() : 0));
}

bool StateMachine::restore(Bytes checkpoint, Hash digest, Formats formats) {
  Decoder decoder{checkpoint};
  Format written_in = 0;
  if (!decoder.get(written_in) || !formats.speaks(written_in)) return false;
  decoder.set_format(written_in);
  if (!decoder.get(state_) || !is_well_formed(state_)) return false;
  damage_mark_ = 0;
  requests_.clear();
  load_law();
  if (has_law_state() && !law()->restore(decoder.rest())) return false;
  digest_ = present_digest();
  return digest_ == digest;
}

void StateMachine::add_regions(Regions& regions) {
  add_region(regions, cycle_length_, digest_);
  if (const Region memory = law_memory(); !memory.empty()) regions.push_back(memory);
}

}  // namespace tidal
