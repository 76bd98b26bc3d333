#include "core/actuator/actuator.hpp"

#include <utility>

#include "core/control/arithmetic.hpp"
#include "core/sensors/rotor_physics.hpp"

namespace tidal {
namespace {

// The state in which a safe stop ends.
constexpr Actuation stop_actuation{
    .pitch_mdeg = rounded(Ratings::feathered_deg * 1e3), .brake = true, .mode = Mode::stopping};

}  // namespace

Actuator::Actuator(const Timing& timing, const Ratings& ratings, Latch latch, Version durable,
                   const LockSet& locks, Format unit_format, const RunAdmission& run)
    : timing_(timing),
      ratings_(ratings),
      feedback_{.durable = durable, .locks = locks, .unit_format = unit_format},
      stop_(timing, latch),
      run_(run) {}

void Actuator::raise_fence(Epoch epoch) { feedback_.fence = std::max(feedback_.fence, epoch); }

void Actuator::open(Cycle cycle, bool on_time, TurbineLogEntries& log) {
  count_missed_through(cycle - 1);
  stop_.open(cycle, log);
  open_ = OpenCycle{cycle, on_time};
}

VoteCount Actuator::close(TurbineLogEntries& log) {
  if (!open_) return {};
  // The latch judges a pair from the start of its cycle, and this wake has already counted that.
  stop_.pass_time(-timing_.cycle);
  if (!open_->count.pair) obey_successor(*open_, log);
  stop_.pass_time(timing_.cycle);
  without_majority_.count(open_->on_time);
  without_majority_.limit_to(open_->cycle - majority_cycle_);
  if (!open_->count.pair) stop_.miss_majority();
  judge_lone_votes(*open_, log);

  const bool commanded = feedback_.accepted_cycle == open_->cycle;
  count_missed_through(open_->cycle);
  if (std::optional<CommandRecord>& requested = open_->requested_stop) {
    requested->verdict = commanded ? Verdict::duplicate : Verdict::accepted;
    log.emplace_back(*requested);
    if (!commanded) stop_.begin(open_->cycle, StopCause::no_majority, log);
  }
  if (is_armed() && !commanded) count_empty_cycle(open_->cycle, open_->on_time, log);
  const VoteCount count = open_->count;
  open_.reset();
  return count;
}

void Actuator::pass_unopened(Cycle next, TurbineLogEntries& log) {
  stop_.pass_unopened(next, log);
  if (is_armed()) count_empty_cycle(next, false, log);
}

void Actuator::receive(const Ballot& ballot, const CommandArrival& arrival,
                       TurbineLogEntries& log) {
  Verdict verdict = fence_verdict(ballot, arrival);
  if (open_ && verdict == Verdict::accepted && open_->votes[arrival.from])
    verdict = Verdict::duplicate;
  if (!open_ || verdict != Verdict::accepted) {
    log.emplace_back(record_of({ballot, arrival}, verdict));
    return;
  }

  auto& conduct = open_->count.conduct;
  conduct[arrival.from] = Conduct::unmatched;
  for (const std::optional<CastBallot>& other : open_->votes) {
    if (!other || other->ballot != ballot) continue;
    conduct[arrival.from] = conduct[other->arrival.from] = Conduct::matched;
  }
  const CastBallot& vote = open_->votes[arrival.from].emplace(CastBallot{ballot, arrival});
  const bool has_leader = conduct[arrival.from] == Conduct::matched &&
                          conduct[owner_of(ballot.command.epoch)] == Conduct::matched;
  if (has_leader && !open_->count.pair) obey_pair(*open_, vote, ballot.command.epoch, log);
}

// `last` is the vote that completed the pair.
void Actuator::obey_pair(OpenCycle& cycle, const CastBallot& last, Epoch epoch,
                         TurbineLogEntries& log) {
  const Command& command = last.ballot.command;
  cycle.count.pair = Pair{last.ballot.digest, epoch};
  cycle.count.command = command;
  const Cycle last_pair = std::exchange(majority_cycle_, cycle.cycle);
  const bool ends_outage = last_pair == Cycle{}
                               ? !run_.is_admitted()
                               : cycle.cycle - last_pair > limits::late_watchdog_cycles;

  // These are tracked even during a stop, because operators keep giving orders.
  raise_fence(epoch);
  LockSet& locks = feedback_.locks;
  if (command.locks.changed >= locks.changed || !locks.is_locked()) locks = command.locks;
  feedback_.unit_format = std::max(feedback_.unit_format, command.unit_format);
  is_told_to_stop_ = command.stop;
  test_permit_ = {.last_test = command.last_test, .is_saved = command.is_run_saved};

  if (run_.finds_unproven(command)) stop_.latch_unproven(command, log);
  if (ends_outage) stop_.outlast_restart(command, log);
  CommandRecord record = record_of(last, latch_verdict(command, log));
  record.epoch = epoch;
  record.replica = owner_of(epoch);
  record.decided = {};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index != record.replica && cycle.count.conduct[index] == Conduct::matched)
      record.relayer = index;
  }
  log.emplace_back(record);
  if (record.verdict == Verdict::accepted) accept(record, log);
}

void Actuator::obey_successor(OpenCycle& cycle, TurbineLogEntries& log) {
  const CastBallot* last = nullptr;
  for (const std::optional<CastBallot>& vote : cycle.votes) {
    if (!vote || cycle.count.conduct[vote->arrival.from] != Conduct::matched) continue;
    if (last == nullptr || vote->arrival.into_cycle > last->arrival.into_cycle) last = &*vote;
  }
  if (last == nullptr) return;
  const Epoch epoch = last->ballot.successor;
  if (cycle.count.conduct[owner_of(epoch)] == Conduct::matched)
    return obey_pair(cycle, *last, epoch, log);
  std::ranges::replace(cycle.count.conduct, Conduct::matched, Conduct::unmatched);
}

void Actuator::judge_lone_votes(const OpenCycle& cycle, TurbineLogEntries& log) {
  for (const std::optional<CastBallot>& vote : cycle.votes) {
    if (!vote || cycle.count.conduct[vote->arrival.from] == Conduct::matched) continue;
    const CommandRecord record = record_of(*vote, lone_verdict(cycle));
    log.emplace_back(record);
    if (record.verdict != Verdict::accepted) continue;
    ++feedback_.deputy_commands;
    is_told_to_stop_ |= vote->ballot.command.stop;
    accept(record, log);
  }
}

// A lone replica cannot tell a partition from the death of the other two, so its request for a stop
// is honoured only if the cycle closes without a command.
void Actuator::receive(const SafeStop& stop, const CommandArrival& arrival,
                       TurbineLogEntries& log) {
  CommandRecord record = stop_record(CommandKind::safe_stop, stop.cycle, stop.epoch, arrival);
  if (!is_timely(stop.cycle, arrival)) {
    record.verdict = Verdict::wrong_cycle;
  } else if (stop_.latch().is_set()) {
    record.verdict = Verdict::latched;
  } else if (open_->requested_stop) {
    record.verdict = Verdict::duplicate;
  } else {
    open_->requested_stop = record;
    return;
  }
  log.emplace_back(record);
}

void Actuator::check_overspeed(double speed_rad_s, Cycle next, TurbineLogEntries& log) {
  if (speed_rad_s > ratings_.trip_speed_rad_s()) stop_.trip(next, Trip::overspeed, log);
}

void Actuator::check_sensors(const std::optional<SensorAlarm>& alarm, Cycle cycle,
                             TurbineLogEntries& log) {
  alarm_ = alarm;
  stop_.trip(cycle, alarm_, log);
}

// A safe stop feathers the blades, and brakes once the rotor is slow. It keeps the generator's load
// meanwhile, because feathering takes nine seconds and an unloaded rotor would overspeed long
// before.
Demand Actuator::demand(double speed_rad_s) {
  const Actuation& last = obeyed_.actuation;
  const auto torque_nm = static_cast<double>(last.torque_nm);
  const bool obeys = is_armed() && !feedback_.locks.is_locked();
  is_parked_ = is_parked_ || speed_rad_s < Ratings::braking_speed_rad_s;
  if (obeys && !is_told_to_stop_) {
    is_parked_ = is_parked_ && last.brake;
    return {last.pitch_mdeg / 1e3, torque_nm, last.brake, last.further};
  }
  if (is_parked_) return Demand{};
  return {Ratings::feathered_deg, std::max(torque_nm, overspeed_torque_nm(ratings_, speed_rad_s)),
          false};
}

TestPermit Actuator::test_permit(Cycle cycle) const {
  const bool hears_its_unit =
      majority_cycle_ != Cycle{} && cycle - majority_cycle_ <= 1s / timing_.cycle;
  TestPermit permit = test_permit_;
  permit.may_turn =
      hears_its_unit && run_.is_admitted() && !feedback_.locks.is_locked() && !is_told_to_stop_;
  return permit;
}

std::optional<Obeyed> Actuator::obeyed_in(Cycle cycle) const {
  if (cycle != feedback_.accepted_cycle) return std::nullopt;
  return Obeyed{obeyed_.epoch, obeyed_.actuation.standard(), obeyed_.is_solo()};
}

ActuatorFeedback Actuator::feedback() const {
  ActuatorFeedback feedback = feedback_;
  feedback.latch = stop_.latch();
  feedback.released_stops = stop_.ride_throughs();
  feedback.has_alarm = alarm_.has_value();
  feedback.run = run_.shown();
  feedback.has_retained_proof = run_.is_retained();
  feedback.law_may_hold_stop = run_.law_may_hold_stop();
  if (is_armed()) {
    feedback.empty_cycles = without_command_.on_time;
    feedback.cycles_without_majority = without_majority_.on_time;
  }
  return feedback;
}

bool Actuator::is_timely(Cycle cycle, const CommandArrival& arrival) const {
  return open_ && cycle == open_->cycle && cycle == arrival.cycle;
}

Verdict Actuator::fence_verdict(const Ballot& ballot, const CommandArrival& arrival) const {
  const Command& command = ballot.command;
  if (!is_timely(command.cycle, arrival)) return Verdict::wrong_cycle;
  if (ballot.successor <= command.epoch || ballot.successor >= epoch_ceiling(command.cycle)) {
    return Verdict::impossible;
  }
  return command.epoch < feedback_.fence ? Verdict::deposed : Verdict::accepted;
}

// For the cycle's first majority command. If that is accepted, any stop has been released.
Verdict Actuator::latch_verdict(const Command& command, TurbineLogEntries& log) {
  if (!run_.is_admitted()) return Verdict::unsaved_run;
  const Latch& latch = stop_.latch();
  if (awaits_recording_ && latch.needs_restart() && latch.since == command.released_stop) {
    return Verdict::recording;
  }
  const bool is_clear =
      !alarm_ && !feedback_.locks.is_locked() && !command.stop && !awaits_recording_;
  return stop_.permits(command, is_clear, log) ? Verdict::accepted : Verdict::latched;
}

Verdict Actuator::lone_verdict(const OpenCycle& cycle) const {
  if (cycle.count.pair) return Verdict::outvoted;
  if (!run_.is_admitted()) return Verdict::unsaved_run;
  if (stop_.latch().is_set()) return Verdict::latched;
  const bool in_horizon = cycle.cycle - majority_cycle_ <= timing_.horizon_cycles;
  if (majority_cycle_ == Cycle{} || !in_horizon || without_majority_.has_expired())
    return Verdict::no_majority;
  const bool is_alone = std::ranges::count(cycle.count.conduct, Conduct::unmatched) == 1;
  return is_alone ? Verdict::accepted : Verdict::contradicted;
}

CommandRecord Actuator::record_of(const CastBallot& vote, Verdict verdict) const {
  const Command& command = vote.ballot.command;
  return {.cycle = command.cycle,
          .arrival_cycle = vote.arrival.cycle,
          .arrival = vote.arrival.into_cycle,
          .epoch = command.epoch,
          .replica = vote.arrival.from,
          .verdict = verdict,
          .actuation = command.actuation,
          .revision = command.revision,
          .decided = majority_cycle_,
          .digest = vote.ballot.digest};
}

CommandRecord Actuator::stop_record(CommandKind kind, Cycle cycle, Epoch epoch,
                                    const CommandArrival& arrival) const {
  return {cycle, arrival.cycle,     arrival.into_cycle, epoch,           arrival.from,
          kind,  Verdict::accepted, stop_actuation,     obeyed_.revision};
}

void Actuator::accept(const CommandRecord& record, TurbineLogEntries& log) {
  obeyed_ = record;
  feedback_.accepted_cycle = record.cycle;
  without_command_ = {};
  stop_.trip(record.cycle, record.actuation.trip, log);
  stop_.trip(record.cycle, alarm_, log);
}

// The watchdog is off while the turbine is stopped, and until its first command.
bool Actuator::is_armed() const {
  return feedback_.accepted_cycle != Cycle{} && !stop_.latch().is_set();
}

// Cycles count as missed during a recoverable stop too, but not during one that needs an operator.
void Actuator::count_missed_through(Cycle cycle) {
  const std::int64_t missed = cycle - std::max(feedback_.accepted_cycle, feedback_.last_missed);
  if (feedback_.accepted_cycle == Cycle{} || stop_.latch().needs_restart() || missed <= 0) return;
  feedback_.missed_cycles += static_cast<std::uint32_t>(missed);
  feedback_.last_missed = cycle;
}

void Actuator::count_empty_cycle(Cycle cycle, bool on_time, TurbineLogEntries& log) {
  without_command_.count(on_time);
  if (!without_command_.has_expired() && !without_majority_.has_expired()) return;
  const CommandArrival at_the_end{turbine_node_index, cycle, timing_.cycle - 1ns};
  log.emplace_back(stop_record(CommandKind::watchdog, cycle, feedback_.fence, at_the_end));
  stop_.begin(cycle, StopCause::watchdog, log);
}

void Actuator::MissCounter::count(bool was_on_time) {
  if (has_expired()) return;
  ++all;
  if (was_on_time) ++on_time;
}

void Actuator::MissCounter::limit_to(std::int64_t cycles) {
  on_time = static_cast<std::uint8_t>(std::min<std::int64_t>(on_time, cycles));
  all = static_cast<std::uint8_t>(std::min<std::int64_t>(all, cycles));
}

bool Actuator::MissCounter::has_expired() const {
  return on_time >= limits::watchdog_cycles || all >= limits::late_watchdog_cycles;
}

}  // namespace tidal
