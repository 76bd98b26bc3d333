// P6: when a unit loses two replicas, its turbine makes a safe stop, and is never commanded without
// a majority's decision behind it.
#include <algorithm>
#include <utility>

#include "lab/check/promises.hpp"
#include "lab/check/restart_proof.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p6 = PromiseId::p6;
constexpr int most_cycles_to_stop = 5;
constexpr int most_late_cycles_to_stop = 20;
constexpr int longest_lapse_cycles = 50;  // in true time, of which a late plant opens only some

// The cycles that a fault covers from start to end. If a turbine steps its clock forward, a cycle
// seems to start before the previous one has ended, and a replica that is back within that overlap
// could still serve the earlier cycle.
CycleSet complete_cycles_of(const UnitRun& run, const Recorded<Fault>& fault) {
  const CycleRange active = cycles_of(fault, run.timeline);
  CycleSet cycles{CycleRange{active.lower() + 1, active.upper() - 1}};
  const std::optional<TrueTime>& until = fault.until;
  if (!until) return cycles;
  const RecordList<SampleRecord>& samples = run.evidence.samples;
  const auto next = std::ranges::upper_bound(samples, *until, {}, &Recorded<SampleRecord>::at);
  if (next == samples.begin()) return cycles;
  const Cycle open = std::prev(next)->cycle;
  if (*until < run.timeline.start_of(open) + run.info.timing.cycle) cycles -= only(open);
  return cycles;
}

// The complete cycles in which two replicas were dead, paused or silenced. That is stronger than
// lost: a replica that is lost to a wrong clock or a bad link may still vote.
CycleSet two_down(const AnalyzedRun& run) {
  std::array<CycleSet, replicas_per_unit> down;
  std::array<CycleSet, replicas_per_unit> certainly_down;
  for (const Outage& outage : run.outages) {
    if (outage.index() == turbine_node_index || outage.fault->deferred) continue;
    if (outage.is(FaultKind::kill) || outage.is(FaultKind::pause) || outage.fault->silenced) {
      down.at(outage.index()) += complete_cycles_of(run, *outage.fault);
      certainly_down.at(outage.index()) +=
          complete_cycles_of(run, certain_part_of(run, *outage.fault));
    }
  }
  CycleSet recorded = in_any_two(down);
  if (run.info.kind == RunKind::simulation) return recorded;

  // A drill records a fault from before its first signal until after its last. Neither the first
  // and the last cycle count as certain, nor any other in which signals were still being sent.
  CycleSet certain;
  for (const CycleRange& cycles : recorded) {
    if (count(cycles) > 2) certain += CycleRange{cycles.lower() + 1, cycles.upper() - 1};
  }
  return certain & in_any_two(certainly_down);
}

void check_no_guess(const AnalyzedRun& run, const CycleSet& down, Findings& findings) {
  for (const CastVote vote : run.votes.all()) {
    if (vote.cycle > last_of(run.window)) break;  // the nodes' records do not end together
    findings.expect(!run.votes.behind(vote).empty(), p6, vote.cycle,
                    "replica {} voted without the state of this cycle", vote.index);
  }
  const int horizon = run.info.timing.horizon_cycles;
  for (const CommandRecord& command : run.evidence.commands) {
    // A pair confirms a state even if a stop keeps its command from being followed.
    if (!is_accepted_control(command) && !command.relayer) continue;
    const Cycle cycle = command.cycle;
    if (command.is_solo()) {
      const Cycle decided = command.decided;
      findings.expect(decided < cycle && cycle - decided <= horizon, p6, cycle,
                      "replica {} commanded alone, {} cycles after its last decision; the horizon "
                      "is {}",
                      command.replica, cycle - decided, horizon);
      findings.expect(run.votes.has_computed(command.replica, command), p6, cycle,
                      "replica {} commanded alone what it had not computed on its host",
                      command.replica);
      findings.expect(holds(run.votes.paired(), decided) || !run.is_on_record(decided), p6, cycle,
                      "replica {} commanded alone on cycle {}, for which nobody had voted",
                      command.replica, decided.value);
    } else if (run.is_on_record(cycle)) {
      findings.expect(run.votes.confirm(command) && !holds(down, cycle), p6, cycle,
                      "replica {} commanded without a majority", command.replica);
    }
  }
}

// Whether the replica had started, or moved to its host, and had not yet been admitted.
bool is_joining(const UnitRun& run, ReplicaIndex index, TrueTime time) {
  const Recorded<Event>* last = nullptr;
  for (const Recorded<Event>& event : run.evidence.events) {
    const bool is_relevant = event.kind == EventKind::started ||
                             event.kind == EventKind::assigned_here ||
                             event.kind == EventKind::admitted;
    if (!is_relevant || event.index != index || event.at > time ||
        !run.host_history.is_from_host(event))
      continue;
    if (last == nullptr || event.at >= last->at) last = &event;
  }
  return last != nullptr && last->kind != EventKind::admitted;
}

// A host that is short of CPU may shed a replica, which then steps a cycle only after it is over.
bool has_stepped_late(const UnitRun& run, ReplicaIndex index, const Recorded<CommandRecord>& stop) {
  return std::ranges::any_of(run.evidence.steps, [&](const Recorded<Stepped>& step) {
    return step.index == index && step.cycle == stop.cycle && step.at > stop.at;
  });
}

// The watchdog is for when no replica is left. A healthy survivor that runs must request the stop
// before the watchdog does.
void check_survivor_asks(const AnalyzedRun& run, const CycleSet& down, Findings& findings) {
  for (const Recorded<CommandRecord>& stop : run.evidence.commands) {
    if (!is_accepted(stop) || stop.kind == CommandKind::control) continue;
    if (stop.cycle > last_of(run.window)) continue;  // a retired turbine's replicas are ended
    const CycleRange lately = through(stop.cycle - most_cycles_to_stop, stop.cycle);
    std::array<bool, turbine_node_index + 1> troubled{};
    for (const Outage& outage : run.outages) {
      troubled.at(outage.index()) |= intersects(outage.lost, lately);
    }
    const bool one_survivor =
        std::ranges::count(troubled, true) == 2 && !troubled[turbine_node_index];
    if (one_survivor && holds(down, stop.cycle) && holds(down, stop.cycle - 2)) {
      const auto survivor =
          static_cast<ReplicaIndex>(std::ranges::find(troubled, false) - troubled.begin());
      if (is_joining(run, survivor, stop.at)) continue;
      findings.expect(stop.kind == CommandKind::safe_stop || has_stepped_late(run, survivor, stop),
                      p6, stop.cycle, "the last replica left the stop to the watchdog");
    }
  }
}

// Counts the consecutive cycles that a running turbine has gone without something. The limit is
// higher if its samples leave late.
class CyclesWithout {
 public:
  explicit CyclesWithout(std::string_view what) : what_(what) {}

  void end() { on_time_ = opened_ = 0; }
  void extend(const SampleRecord& sample, Findings& findings) {
    ++opened_;
    findings.expect(opened_ != most_late_cycles_to_stop, p6, sample.cycle,
                    "still running after {} cycles, some late, without {}", opened_, what_);
    if (!sample.on_time) return;
    ++on_time_;
    findings.expect(on_time_ != most_cycles_to_stop, p6, sample.cycle,
                    "still running after {} cycles without {}", on_time_, what_);
  }

 private:
  std::string_view what_;
  int on_time_ = 0;
  int opened_ = 0;
};

// Only a trip takes the place of a stop that is in force. But a restarted turbine may have found an
// old stop on its disk, which has been released since, and then latches as unproven. And the first
// pair after an outage gives the same stop a new name, if it brings a restart of the old one.
bool is_still_stopped(const AnalyzedRun& run, const SampleRecord& last, const SampleRecord& next,
                      bool is_new_plant, const CycleSet& paired) {
  if (next.latched_stop == last.latched_stop) return next.stop_cause == last.stop_cause;
  if (next.latched_stop < last.cycle) return false;
  const bool ends_outage =
      holds(paired, last.cycle) &&
      !intersects(paired, through(last.cycle - limits::late_watchdog_cycles, last.cycle - 1));
  if (ends_outage && next.stop_cause == last.stop_cause &&
      may_be_restarted(run, run.generations, last.latched_stop, last.cycle)) {
    return true;
  }
  if (next.stop_cause == StopCause::unproven) return is_new_plant;
  return is_trip(next.stop_cause) &&
         (!is_trip(last.stop_cause) || (next.has_tripped() && !last.has_tripped()));
}

// Whatever the cause, a turbine does not keep running without commands, or on deputies' commands
// alone, or after a trip. Nor does it leave a stop by itself. A restarted plant waits for its first
// command.
void check_actuator_stops(const AnalyzedRun& run, Findings& findings) {
  const PlantRestarts restarts{run, run.outages};
  const RecordList<CommandRecord>& commands = run.evidence.commands;
  const CycleSet commanded = cycles_where(commands, is_accepted_control);
  const CycleSet relayed = cycles_where(
      commands, [&](const CommandRecord& command) { return run.votes.confirm(command); });
  const CycleSet paired = cycles_where(commands, has_reached_latch);
  const CycleSet tripped = cycles_where(commands, [](const CommandRecord& command) {
    return is_accepted_control(command) && command.actuation.trip != Trip::none;
  });

  bool running = false;
  bool is_new_plant = false;
  CyclesWithout of_commands{"a command"};
  CyclesWithout of_majority{"a majority"};
  const RecordList<SampleRecord>& samples = run.evidence.samples;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const SampleRecord& last = samples[index - 1];
    const SampleRecord& next = samples[index];
    const bool may_be_new_plant = restarts.may_lie_between(last.cycle, next.cycle);
    is_new_plant = may_be_new_plant || (is_new_plant && !holds(commanded, last.cycle));
    if (!running || holds(relayed, last.cycle)) of_majority.end();
    if (!may_be_new_plant && holds(tripped, last.cycle)) {
      findings.expect(next.has_tripped(), p6, last.cycle, "a trip did not latch");
    }
    if (may_be_new_plant || (last.latched_stop == Cycle{} && next.latched_stop != Cycle{})) {
      running = false;
    } else if (holds(commanded, last.cycle)) {
      running = true;
      of_commands.end();
      if (!holds(relayed, last.cycle)) of_majority.extend(last, findings);
    } else if (last.latched_stop != Cycle{}) {
      findings.expect(is_still_stopped(run, last, next, is_new_plant, paired), p6, next.cycle,
                      "the stop of cycle {} came loose", last.latched_stop.value);
    } else if (running) {
      of_commands.extend(last, findings);
      if (!holds(relayed, last.cycle)) of_majority.extend(last, findings);
    }
  }
}

// How long the plant ran in this span, until it was first killed. A new one waits for a command.
Duration time_awake(const UnitRun& run, TrueTime from, TrueTime until) {
  using Span = boost::icl::right_open_interval<std::int64_t>;  // in nanoseconds
  const auto span = [](TrueTime first, TrueTime end) {
    return Span{first.time_since_epoch().count(), end.time_since_epoch().count()};
  };
  boost::icl::interval_set<std::int64_t, std::less, Span> awake{span(from, until)};
  for (const auto& fault : run.faults) {
    if (fault.index != turbine_node_index || fault.until.value_or(until) < from) continue;
    const bool sleeps = fault.kind == FaultKind::pause || fault.kind == FaultKind::machine_stall;
    if (!sleeps && fault.kind != FaultKind::kill) continue;
    awake -= span(fault.at, sleeps ? fault.until.value_or(until) : until);
  }
  return Duration{boost::icl::length(awake)};
}

// The limits above count cycles, and a turbine that opens none would never reach them.
void check_time_without_control(const UnitRun& run, Findings& findings) {
  if (!run.info.is_experiment()) return;
  for (const auto& [since, length] : find_lapses(run)) {
    findings.expect(false, p6, since, "ran on for {:.1f} s with neither a command nor a stop",
                    in_s(length));
  }
}

}  // namespace

std::vector<Lapse> find_lapses(const UnitRun& run) {
  const Duration longest = longest_lapse_cycles * run.info.timing.cycle;
  std::vector<Lapse> lapses;
  const auto judge = [&](const Recorded<CommandRecord>& last, TrueTime until) {
    if (until - last.at <= longest) return;
    for (const auto& change : run.evidence.latches) {
      if (change.latch.is_set() && change.at >= last.at) until = std::min(until, change.at);
    }
    if (const Duration length = time_awake(run, last.at, until); length > longest) {
      lapses.push_back({last.cycle, length});
    }
  };
  const Recorded<CommandRecord>* last = nullptr;
  for (const auto& command : run.evidence.commands) {
    if (!is_accepted_control(command)) continue;
    if (last != nullptr) judge(*last, std::min(command.at, *run.info.judged_until));
    last = &command;
  }
  if (last != nullptr) judge(*last, *run.info.judged_until);
  return lapses;
}

void check_safe_stops(const AnalyzedRun& run, Findings& findings) {
  const CycleSet down = two_down(run);
  check_no_guess(run, down, findings);
  check_survivor_asks(run, down, findings);
  check_actuator_stops(run, findings);
  check_time_without_control(run, findings);
  for (const StopEpisode& stop : run.stops) {
    findings.expect(!stop.latched_late, p6, stop.latch.since,
                    "the stop was left recoverable when it should have latched");
  }
  check_plant_restarts(run, findings);
}

}  // namespace tidal::lab
