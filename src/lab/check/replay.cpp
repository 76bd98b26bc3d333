#include "lab/check/replay.hpp"
#include "core/unit/setpoint_state.hpp"

#include <algorithm>
#include <utility>

#include "record/names.hpp"

namespace tidal::lab {
namespace {

struct Expected {
  Cycle cycle;
  Revision revision;
  std::optional<Actuation> actuation;  // unless the law's memory cannot be known
  bool is_of_library = false;
};

// A sample's parts follow it among the turbine's records. Cycles alone would not do: they go back
// if the turbine loses its disk.
PackedMeasurements measurements_of(const UnitEvidence& evidence, const SampleRecord& sample) {
  const auto& parts = evidence.measurements;
  const std::uint32_t order = static_cast<const Recorded<SampleRecord>&>(sample).order;
  PackedMeasurements all;
  for (auto next = std::ranges::upper_bound(parts, order, {}, &Recorded<MeasurementsRecord>::order);
       next != parts.end() && next->cycle == sample.cycle; ++next) {
    next->add_to(all, sample.cycle);
  }
  return all;
}

// The law's state in one generation, after some cycle.
class LawReplay {
 public:
  LawReplay(const UnitRun& run, const GenerationLog& generation, LoneLaws& laws)
      : run_(run),
        type_(run.type_in(generation.first_cycle())),
        laws_(laws),
        in_force_(generation, at_birth(run, generation)),
        known_(generation.cold_start() != nullptr && !run.is_of_earlier_release),
        cycle_(generation.first_cycle()) {
    const Configured* first = known_ ? configured_by(generation.cold_start()->hash) : nullptr;
    law_ = first != nullptr ? first->configuration.law : laws.first_built_in();
    configuration_.law = law_;
    if (first != nullptr) configuration_.format = first->configuration.format;
    running_ = laws.start(law_, type_);
  }

  [[nodiscard]] bool runs_library_in(const Stepped& next) const {
    const Configured* record = configured_by(next.hash);
    return laws_.is_library(law_) ||
           laws_.is_library((record != nullptr ? record->configuration : configuration_).law);
  }

  // A generation's replay cannot tell what the one before it had left.
  [[nodiscard]] bool may_lose_state_in(const Stepped& next) const {
    return next.begins_run && (may_hold_stop_ || !known_ || !has_stepped_);
  }

  std::map<Cycle, std::string>& library_faults() { return library_faults_; }

  Expected step_to(const Stepped& step, LawFault reported) {
    has_stepped_ = true;
    is_reported_failed_ = reported != LawFault::none;
    if (reported == LawFault::diverged) last_.trip = Trip::none;  // it may have been one law's own
    in_force_.advance_to(step);
    return {step.cycle, step.revision, run_law(step), laws_.is_library(law_)};
  }

 private:
  // A trip stays until a sample shows that the turbine has latched one.
  std::optional<Actuation> run_law(const Stepped& step) {
    const Cycle cycle = step.cycle;
    const SampleRecord* sample = run_.timeline.sample_of(cycle);
    const Duration elapsed = run_.info.timing.cycle * (cycle - std::exchange(cycle_, cycle));
    known_ &= sample != nullptr;
    if (!known_ || sample == nullptr) return std::nullopt;
    LawInput input{.sensors = sample->sensors,
                   .setpoints = bounded_by(type_.ratings, in_force_.for_law(cycle)),
                   .stop_latched = sample->latched_stop != Cycle{},
                   .elapsed = elapsed,
                   .ratings = type_.ratings};
    const PackedMeasurements measurements = measurements_of(run_.evidence, *sample);
    known_ &= signals_.empty() || measurements.count() == type_.signals.all_inputs();
    input.signals = {&signals_, &measurements};
    input.export_cap_w = in_force_.export_cap_w(cycle);
    if (step.begins_run && !failed_) begin_run(input);
    follow_delay(step, input);
    if (const Configured* record = configured_by(step.hash)) configuration_ = record->configuration;
    // Before the first format, a unit and even a library's wrapper computed in other ways.
    known_ &= configuration_.format == 0 || configuration_.format >= first_format;
    switch_law_if_due(*sample, input);
    resume_on_restart(input);
    known_ &= failed_ || is_reported_failed_ || running_ != nullptr;
    if (!known_) return std::nullopt;
    Actuation actuation = call(input);
    if (last_.trip != Trip::none && !sample->has_tripped()) actuation.trip = last_.trip;
    last_ = actuation;
    return actuation;
  }

  // The end of a hold and a switch of law wait for as long as a deputy may serve.
  void follow_delay(const Stepped& step, LawInput& input) {
    delay_cycles_ = run_.info.timing.horizon_cycles;
    if (std::ranges::count(run_.evidence.ended_holds, step.hash, &HoldEnded::step) > 0)
      released_in_ = step.cycle + delay_cycles_;
    if (step.cycle < released_in_) input.setpoints.run = false;
  }

  void resume_on_restart(LawInput& input) {
    const bool restarted = std::exchange(restarts_, in_force_.restarts()) != in_force_.restarts();
    const bool may_have =
        std::exchange(unrecorded_, in_force_.unrecorded()) != in_force_.unrecorded();
    if (!failed_) return;
    known_ &= !may_have;
    if (restarted) begin_afresh(input);
  }

  // A sound law is not replaced during a bad reading unless the turbine is stopped.
  void switch_law_if_due(const SampleRecord& sample, LawInput& input) {
    const bool is_stopped =
        is_trip(sample.stop_cause) || (!input.setpoints.run && last_.torque_nm == 0);
    const bool waits = !failed_ && sample.sensors.suspect != 0 && !is_stopped;
    const bool is_early = delay_cycles_ > 0 && cycle_ < configuration_.since;
    if (configuration_.law == law_ || waits || is_early) return;
    if (!failed_) input.handover = last_;
    law_ = configuration_.law;
    begin_afresh(input);
  }

  [[nodiscard]] const Configured* configured_by(Hash step) const {
    const auto& records = run_.evidence.configurations;
    const auto found = std::ranges::find(records, step, &Configured::step);
    return found == records.end() ? nullptr : &*found;
  }

  // A library that may hold a shutdown is never erased. If the unit has lost it, it reports a
  // fault.
  void begin_run(LawInput& input) {
    if (!may_hold_stop_) return begin_afresh(input);
    running_->interrupt();
    input.elapsed = 0ns;
  }

  void begin_afresh(LawInput& input) {
    failed_ = may_hold_stop_ = false;
    running_ = laws_.start(law_, type_);
    input.elapsed = 0ns;
  }

  Actuation call(const LawInput& input) {
    failed_ = failed_ || is_reported_failed_;
    if (!failed_) {
      const LawStep result = running_->step(input);
      if (result.lost) throw std::runtime_error("the library's process has ended; check again");
      may_hold_stop_ = result.may_hold_stop;
      if (result.fault == LawFault::none) return result.actuation;
      if (laws_.is_library(law_)) library_faults_.emplace(cycle_, result.cause);
    }
    failed_ = true;
    return trip_for_faulty_law(input.sensors, input.ratings);
  }

  const UnitRun& run_;
  const TurbineType& type_;  // a change of it ends the generation
  SignalTable signals_ = table_of(type_.signals);
  LoneLaws& laws_;
  Hash law_{};  // that is running
  Configuration configuration_;
  std::int64_t delay_cycles_ = 0;
  Cycle released_in_;  // from the last hold
  SetpointsInForce in_force_;
  bool known_;
  bool has_stepped_ = false;
  Cycle cycle_;
  RunningLaw* running_ = nullptr;
  std::map<Cycle, std::string> library_faults_;
  Actuation last_;
  bool failed_ = false;
  bool may_hold_stop_ = false;
  bool is_reported_failed_ = false;  // in this step, in a way that a replay cannot repeat
  std::size_t restarts_ = 0;
  std::size_t unrecorded_ = 0;
};

// The records of a unit and of its plant do not end at quite the same moment.
void expect_sample(const UnitRun& run, Cycle cycle, std::string_view what, Findings& findings) {
  if (!run.is_on_record(cycle) || cycle > last_of(run.window)) return;
  findings.expect(run.timeline.sample_of(cycle) != nullptr, PromiseId::p1, cycle,
                  "{} without a sample", what);
}

// The replay calls a built-in law without a guard, so it can repeat only a result out of range. A
// library's copy fails as the replicas' did, except that it is given longer than a real replica's.
bool is_repeatable(LawFault fault, bool is_of_library, RunKind run) {
  if (!is_of_library) return fault == LawFault::out_of_range;
  if (fault == LawFault::overran) return run == RunKind::simulation;
  return fault != LawFault::diverged && fault != LawFault::missing;
}

// A step's name is the same at a replica that failed alone, but its digest is not. The unit's
// digest is the pair's or, in a cycle without one, the last that two replicas computed.
bool was_outvoted(const Recorded<LawFailed>& failure, const HistoryStep& step, const UnitRun& run) {
  std::optional<Hash> own;
  std::array<std::optional<Hash>, replicas_per_unit> last;
  for (const Recorded<Stepped>& each : run.evidence.steps) {
    if (each.hash != failure.step || each.index >= replicas_per_unit) continue;
    last.at(each.index) = each.digest;
    const bool is_writers = each.index == failure.index && each.host == failure.host;
    if (is_writers && each.order < failure.order) own = each.digest;
  }
  if (!own) return false;
  if (step.pair != nullptr) return own != step.pair->digest;
  return std::ranges::any_of(last, [&](const std::optional<Hash>& digest) {
    return digest && digest != own && std::ranges::count(last, digest) > 1;
  });
}

// Any other fault of the law is taken on trust from the unit's records, except in the simulator,
// where nothing is slow and every replica has the same laws.
LawFault reported_fault(const UnitRun& run, const HistoryStep& decided, const LawReplay& law,
                        Findings& findings) {
  const Stepped& step = *decided.record;
  const auto& records = run.evidence.law_faults;
  const auto record = std::ranges::find_if(records, [&](const Recorded<LawFailed>& each) {
    return each.step == step.hash && !was_outvoted(each, decided, run);
  });
  if (record == records.end()) return LawFault::none;
  if (record->fault == LawFault::state_lost) {
    findings.expect(law.may_lose_state_in(step), PromiseId::p1, step.cycle,
                    "its law was given up for the loss of a state that it did not have");
    return record->fault;
  }
  if (is_repeatable(record->fault, law.runs_library_in(step), run.info.kind)) return LawFault::none;
  findings.expect(run.info.kind != RunKind::simulation, PromiseId::p1, step.cycle,
                  "its law was given up as {}", name_of(record->fault));
  return record->fault;
}

class Expectations {
 public:
  Expectations(const UnitRun& run, const DecisionHistory& history,
               std::span<const GenerationLog> generations, LoneLaws& laws, Findings& findings)
      : history_(history) {
    by_step_.reserve(history.steps().size());
    for (const GenerationLog& generation : generations) add(run, generation, laws, findings);
    for (const auto& [hash, each] : by_step_) {
      if (each.actuation && each.actuation->trip != Trip::none) tripped_ += only(each.cycle);
    }

    // Newest first, so that one replay serves all the deputies' commands in a row.
    const RecordList<CommandRecord>& commands = run.evidence.commands;
    for (auto command = commands.end(); command != commands.begin();) {
      --command;
      if (!is_obeyed_deputy(*command)) continue;
      expect_sample(run, command->cycle, "obeyed a deputy", findings);
      const Stepped* step = history.step_of(*command);
      if (step == nullptr || by_step_.contains(step->hash)) continue;
      const DecisionHistory branch{run.evidence, step};
      const auto own = rebuild_generations(run.evidence, branch, run.timeline);
      Findings repeated{0};
      if (!own.empty()) add(run, own.back(), laws, repeated);
    }
  }

  // The cycles of the history in which the law asked for a trip.
  [[nodiscard]] const CycleSet& tripped() const { return tripped_; }
  [[nodiscard]] const auto& library_faults() const { return library_faults_; }

  // Null unless the command is for a step of the history, or a deputy's for a step of its own.
  [[nodiscard]] const Expected* of(const CommandRecord& command) const {
    const Stepped* step = history_.step_of(command);
    const auto found = step != nullptr ? by_step_.find(step->hash) : by_step_.end();
    return found == by_step_.end() ? nullptr : &found->second;
  }

 private:
  void add(const UnitRun& run, const GenerationLog& generation, LoneLaws& laws,
           Findings& findings) {
    LawReplay state{run, generation, laws};
    for (const HistoryStep& step : generation.steps) {
      const Stepped& record = *step.record;
      expect_sample(run, record.cycle, "decided", findings);
      by_step_.emplace(record.hash,
                       state.step_to(record, reported_fault(run, step, state, findings)));
    }
    library_faults_.merge(state.library_faults());
  }

  const DecisionHistory& history_;
  boost::unordered_flat_map<Hash, Expected> by_step_;
  CycleSet tripped_;
  std::map<Cycle, std::string> library_faults_;
};

bool is_correct(const CommandRecord& command, const Expected& expected, Findings& findings) {
  const Actuation& got = command.actuation;
  const Actuation wanted = expected.actuation.value_or(got);
  const Revision due = expected.revision;
  findings.expect(command.revision == due, PromiseId::p3, command.cycle,
                  "commanded under revision {}, but {} was decided", command.revision.value,
                  due.value);
  return findings.expect(
      got == wanted, PromiseId::p1, command.cycle,
      "accepted {} mdeg, {} Nm, brake {}, trip {}; the replay gives {}, {}, {}, {}", got.pitch_mdeg,
      got.torque_nm, got.brake, got.trip != Trip::none, wanted.pitch_mdeg, wanted.torque_nm,
      wanted.brake, wanted.trip != Trip::none);
}

bool serves(const UnitRun& run, const CommandRecord& command, const Expected* expected,
            Findings& findings) {
  const Cycle decision = command.is_solo() ? command.decided : command.cycle;
  const bool in_hole = holds(run.holes, command.cycle) || holds(run.holes, decision);
  if ((in_hole || run.is_of_earlier_release) && expected == nullptr) return true;
  if (!in_hole && !run.is_on_record(command.cycle)) return false;
  const bool is_as_replayed =
      findings.expect(expected != nullptr, PromiseId::p1, command.cycle,
                      "accepted a command from replica {} that was never decided",
                      command.replica) &&
      is_correct(command, *expected, findings);
  return (is_as_replayed || findings.lacks_records()) && command.cycle == command.arrival_cycle;
}

CycleSet held_cycles(std::span<const GenerationLog> generations) {
  CycleSet held;
  for (const GenerationLog& generation : generations) {
    held += generation.held & through(generation.first_cycle(), generation.last_cycle());
  }
  return held;
}

}  // namespace

// A unit keeps its saved setpoints through a change of its type.
Setpoints at_birth(const UnitRun& run, const GenerationLog& generation) {
  Cycle born = generation.first_cycle();
  const ColdStarted* start = generation.cold_start();
  if (start != nullptr && start->from != Version{}) {
    for (const Stepped& step : run.evidence.steps) born = std::min(born, step.cycle);
  }
  return at_birth(run.type_in(born).ratings, run.was_added);
}

Replay replay(const UnitRun& run, const DecisionHistory& history,
              std::span<const GenerationLog> generations, LoneLaws& laws, Findings& findings) {
  const Expectations expectations{run, history, generations, laws, findings};
  CycleSet tripped = expectations.tripped();
  CycleSetBuilder served;
  std::uint64_t unreplayed = 0;
  std::uint64_t of_library = 0;
  for (const CommandRecord& command : run.evidence.commands) {
    if (!is_accepted_control(command) && !is_timely_majority(command)) continue;
    const Expected* expected = expectations.of(command);
    const bool is_replayed = expected != nullptr && expected->actuation;
    if (is_accepted(command) && serves(run, command, expected, findings)) {
      served.add(command.cycle);
      if (!is_replayed && run.in_window(command.cycle)) ++unreplayed;
      if (is_replayed && expected->is_of_library && expected->actuation == command.actuation &&
          run.in_window(command.cycle)) {
        ++of_library;
      }
    }
    const Actuation wanted =
        expected == nullptr ? command.actuation : expected->actuation.value_or(command.actuation);
    if (wanted.trip != Trip::none) tripped += only(command.cycle);
  }
  return {served.finish(), held_cycles(generations),     std::move(tripped), unreplayed,
          of_library,      expectations.library_faults()};
}

}  // namespace tidal::lab
