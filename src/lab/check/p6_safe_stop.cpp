// P6: a unit that loses two replicas has its turbine stopped, and never guesses.
#include <algorithm>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p6 = PromiseId::p6;
constexpr int most_cycles_to_stop = 5;
constexpr int most_late_cycles_to_stop = 20;
constexpr Duration time_to_save = 500ms;

// The whole cycles in which two replicas were dead, paused or silenced. That is more than lost: a
// replica that is lost to a wrong clock or a bad link may still vote.
CycleSet two_down(const UnitRun& run, const std::vector<Outage>& outages) {
  std::array<CycleSet, replicas_per_unit> down;
  for (const Outage& outage : outages) {
    if (outage.seat() == turbine_seat || outage.fault->deferred) continue;
    if (outage.is(FaultKind::kill) || outage.is(FaultKind::pause) || outage.fault->silenced) {
      down.at(outage.seat()) += CycleRun{outage.active.lower() + 1, outage.active.upper() - 1};
    }
  }
  CycleSet recorded = in_any_two(down);
  if (run.info.kind == RunKind::simulation) return recorded;

  // A drill's record runs from before its first signal until after its last, which may take most of
  // a cycle at either end. So it is not believed against the replicas' own notes in its first or
  // last cycle.
  CycleSet certain;
  for (const CycleRun& cycles : recorded) {
    if (count(cycles) > 2) certain += CycleRun{cycles.lower() + 1, cycles.upper() - 1};
  }
  return certain;
}

void check_no_guess(const UnitRun& run, const CycleSet& down, Findings& findings) {
  const auto decided_by = [&](Seat seat) {
    return cycles_where(run.evidence.decisions,
                        [=](const auto& note) { return note.seat == seat; });
  };
  const std::array decided{decided_by(0), decided_by(1), decided_by(2)};
  const CycleSet agreed = in_any_two(decided);
  const std::array seconded{decided[1] + decided[2], decided[0] + decided[2],
                            decided[0] + decided[1]};

  for (const Judged& command : run.evidence.commands) {
    if (!is_accepted_control(command) || !run.is_on_record(command.cycle)) continue;
    // A leader signs its reserve before the vote, and may never learn that it had one.
    const CycleSet& majority = command.from_reserve ? seconded.at(command.replica) : agreed;
    findings.expect(holds(majority, command.cycle) && !holds(down, command.cycle), p6,
                    command.cycle, "replica {} commanded without a majority", command.replica);
  }
}

// The watchdog is for when nobody is left. A replica that is, and is well, must ask first.
void check_survivor_asks(const UnitRun& run, const std::vector<Outage>& outages,
                         const CycleSet& down, Findings& findings) {
  for (const Judged& stop : run.evidence.commands) {
    if (!is_accepted(stop) || stop.kind == CommandKind::control) continue;
    const CycleRun lately = through(stop.cycle - most_cycles_to_stop, stop.cycle);
    std::array<bool, turbine_seat + 1> troubled{};
    for (const Outage& outage : outages) {
      troubled.at(outage.seat()) |= intersects(outage.lost, lately);
    }
    const bool one_survivor = std::ranges::count(troubled, true) == 2 && !troubled[turbine_seat];
    if (one_survivor && holds(down, stop.cycle) && holds(down, stop.cycle - 2)) {
      findings.expect(stop.kind == CommandKind::safe_stop, p6, stop.cycle,
                      "the last replica left the stop to the watchdog");
    }
  }
}

// Whatever the cause, a turbine does not run on without commands, nor leave a stop by itself. It
// may take longer if its samples leave late, and a new plant waits for its first command.
void check_actuator_stops(const UnitRun& run, const std::vector<Outage>& outages,
                          Findings& findings) {
  const PlantRestarts restarts{run, outages};
  const CycleSet commanded = cycles_where(run.evidence.commands, is_accepted_control);

  bool running = false;
  int empty_cycles = 0;
  int opened_cycles = 0;
  const Notes<Sampled>& samples = run.evidence.samples;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const Sampled& last = samples[index - 1];
    const Sampled& next = samples[index];
    const bool may_be_new_plant = restarts.may_lie_between(last.cycle, next.cycle);
    if (may_be_new_plant || (last.latched_stop == Cycle{} && next.latched_stop != Cycle{})) {
      running = false;
    } else if (holds(commanded, last.cycle)) {
      running = true;
      empty_cycles = opened_cycles = 0;
    } else if (last.latched_stop != Cycle{}) {
      findings.expect(next.latched_stop == last.latched_stop, p6, next.cycle,
                      "the stop of cycle {} came loose", last.latched_stop.value);
    } else if (running) {
      findings.expect(++opened_cycles != most_late_cycles_to_stop, p6, last.cycle,
                      "still running after {} cycles without a command", most_late_cycles_to_stop);
      if (!last.on_time) continue;
      findings.expect(++empty_cycles != most_cycles_to_stop, p6, last.cycle,
                      "still running after {} empty cycles", most_cycles_to_stop);
    }
  }
}

// A plant saves a stop off the cycle's thread, so it must keep only one that it had time to save.
void check_stops_outlive_plant(const UnitRun& run, const std::vector<Outage>& outages,
                               Findings& findings) {
  const Notes<Sampled>& samples = run.evidence.samples;
  for (const Outage& outage : outages) {
    if (outage.seat() != turbine_seat || !outage.is(FaultKind::kill)) continue;
    if (destroys(outage.fault->disk) || !outage.fault->until) continue;
    const auto next =
        std::ranges::upper_bound(samples, *outage.fault->until, {}, &Noted<Sampled>::at);
    if (next == samples.begin() || next == samples.end()) continue;
    const Sampled& last = *std::prev(next);
    const auto held = std::count_if(samples.begin(), next, [&](const Sampled& sample) {
      return sample.latched_stop != Cycle{} && sample.latched_stop == last.latched_stop;
    });
    const bool released =
        std::ranges::any_of(run.evidence.latches,
                            [&](const LatchChanged& change) { return change.cycle == last.cycle; });
    if (released || held < run.cycles_in(time_to_save)) continue;
    findings.expect(next->latched_stop == last.latched_stop, p6, next->cycle,
                    "the stop of cycle {} did not outlive its plant", last.latched_stop.value);
  }
}

}  // namespace

void check_safe_stops(const UnitRun& run, const std::vector<Outage>& outages, Findings& findings) {
  const CycleSet down = two_down(run, outages);
  check_no_guess(run, down, findings);
  check_survivor_asks(run, outages, down, findings);
  check_actuator_stops(run, outages, findings);
  check_stops_outlive_plant(run, outages, findings);
}

}  // namespace tidal::lab
