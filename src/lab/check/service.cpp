#include "lab/check/service.hpp"

#include <algorithm>

#include "core/schedule/ratings.hpp"
#include "lab/check/promises.hpp"
#include "lab/check/restart_proof.hpp"

namespace tidal::lab {
namespace {

constexpr std::uint64_t longest_promised_gap = 2;

// A unit that has lost at most one replica for this many cycles in a row has had time to release a
// stop.
constexpr std::uint64_t ample_cycles_to_release = 20;

// The cycles in which two replicas had been killed, and neither had decided anything since. The
// unit can then only cold-start, without the law's memory.
CycleSet without_memory(const UnitRun& run, const std::vector<Outage>& outages) {
  const RecordList<Decided>& decisions = run.evidence.decisions;
  std::array<CycleSet, replicas_per_unit> blank;
  for (const Outage& outage : outages) {
    const Recorded<Fault>& fault = *outage.fault;
    if (fault.kind != FaultKind::kill || fault.index == turbine_node_index) continue;
    const auto next = std::ranges::find_if(decisions, [&](const Recorded<Decided>& decision) {
      return decision.index == fault.index && fault.until && decision.at > *fault.until;
    });
    const std::int64_t end = next == decisions.end() ? end_of_time : number_of(next->cycle);
    blank.at(fault.index) += CycleRange{number_of(run.timeline.cycle_at(fault.at)), end};
  }
  return in_any_two(blank);
}

class Excuses {
 public:
  Excuses(const UnitRun& run, const std::vector<Outage>& outages, const Lateness& lateness)
      : lateness_(lateness),
        judged_(can_judge_gaps(run.info)),
        injected_(beyond_promise(
            outages, [](const Outage& outage) { return !outage.is(FaultKind::machine_stall); })),
        with_stalls_(beyond_promise(outages, [](const Outage&) { return true; })),
        without_memory_(without_memory(run, outages)) {}

  [[nodiscard]] Excuse of(CycleRange gap) const {
    if (!judged_ || covers(injected_, gap)) return Excuse::injected_faults;
    return covers(with_stalls_, gap) ? Excuse::machine_stalls : Excuse::none;
  }

  // Stalls excuse a stop only if they leave none of the empty cycles that led to it unexplained.
  [[nodiscard]] Excuse of_stop_after(CycleRange empty) const {
    const Excuse excuse = of(empty);
    const bool in_part =
        excuse == Excuse::machine_stalls && count(with_stalls_ & empty) < count(empty);
    return in_part ? Excuse::none : excuse;
  }

  // Those of the cycles that lie in a stretch with no excuse, and with room for too long a gap.
  [[nodiscard]] CycleSet unexcused(const CycleSet& cycles) const {
    CycleSet found;
    for (const CycleRange& stretch : cycles - with_stalls_) {
      if (judged_ && count(stretch) > longest_promised_gap) found += stretch;
    }
    return found;
  }

  // This excuses nothing. `stopped` are the cycles of the stops that starvation caused.
  [[nodiscard]] bool is_starved(CycleRange gap, const CycleSet& stopped = {}) const {
    return (lateness_.starved_any_in(gap) || intersects(stopped, gap)) &&
           covers((lateness_.beyond_promise() & gap) + stopped, gap);
  }

  [[nodiscard]] bool leave_time_to_release(CycleRange recoverable) const {
    const CycleSet tolerable = CycleSet{recoverable} - with_stalls_ - without_memory_;
    return judged_ && std::any_of(tolerable.begin(), tolerable.end(), [](const CycleRange& run) {
             return count(run) >= ample_cycles_to_release;
           });
  }

  // The cycle in which the unit lost its second replica or its turbine, if that loss overlaps the
  // gap.
  [[nodiscard]] Cycle onset(CycleRange gap) const {
    const auto run = with_stalls_.find(gap);
    return run == with_stalls_.end() ? Cycle{} : first_of(*run);
  }

 private:
  // A moment with two replicas lost does not excuse a long gap before or after it.
  static bool covers(const CycleSet& excused, CycleRange gap) {
    const CycleSet inside = excused & gap;
    const CycleSet rest = CycleSet{gap} - inside;
    return !inside.empty() && std::all_of(rest.begin(), rest.end(), [](const CycleRange& run) {
      return count(run) <= longest_promised_gap;
    });
  }

  const Lateness& lateness_;
  bool judged_;
  CycleSet injected_;
  CycleSet with_stalls_;
  CycleSet without_memory_;
};

// The turbine's overspeed switch acts just before a sample. If the plant slept, the rotor may have
// slowed a little since then. A stuck sensor only repeats its last reading.
bool rotor_was_too_fast(const UnitRun& run, Cycle cycle) {
  const SampleRecord* sample = run.timeline.sample_of(cycle);
  const SampleRecord* before = run.timeline.sample_of(cycle - 1);
  const bool slept = before == nullptr;
  const Ratings& rated = run.type_in(cycle).ratings;
  const double limit_rad_s = slept ? rated.overspeed_rad_s() : rated.trip_speed_rad_s();
  if (sample != nullptr && sample->sensors.rotor_speed_urad_s + 1 > limit_rad_s * 1e6) return true;
  if (sample != nullptr && !slept &&
      sample->sensors.rotor_speed_urad_s != before->sensors.rotor_speed_urad_s) {
    return false;
  }
  return std::ranges::any_of(run.faults, [&](const Recorded<Fault>& fault) {
    return fault.kind == FaultKind::sensor &&
           holds(CycleSet{cycles_of(fault, run.timeline)}, cycle);
  });
}

// The turbine judges its own sensors, so only an injected fault bears it out. An alarm outlasts its
// cause by three times the time that it took to rise, and a restart meanwhile begins another stop.
// Only readings clear it, so the time for which the plant was paused does not count.
bool had_sensor_fault(const UnitRun& run, const Latch& latch) {
  if (latch.reason.rule == SensorRule::none) return false;
  if (!run.info.is_experiment()) return true;
  CycleSet paused;
  for (const Recorded<Fault>& fault : run.faults) {
    if (fault.kind == FaultKind::pause && fault.index == turbine_node_index)
      paused += cycles_of(fault, run.timeline);
  }
  Cycle from = latch.since;
  for (std::int64_t left = run.cycles_in(3s); left > 0; from = from - 1) {
    const SampleRecord* sample = run.timeline.sample_of(from - 1);
    if (sample != nullptr || !holds(paused, from - 1)) --left;
  }
  const CycleSet lately{through(from, latch.since)};
  return std::ranges::any_of(run.faults, [&](const Recorded<Fault>& fault) {
    return fault.kind == FaultKind::sensor && intersects(lately, cycles_of(fault, run.timeline));
  });
}

// The last cycle before a stop that had a majority's command. Deputies do not postpone a stop, so
// the cycles that they served count among those that led to it.
Cycle last_majority(const UnitRun& run, const CycleSet& served, Cycle stop) {
  const auto after = served.lower_bound(only(stop));
  if (after == served.begin()) return stop - 1;
  const Cycle last_served = last_of(*std::prev(after));
  Cycle last;
  for (const CommandRecord& command : run.evidence.commands) {
    if (command.arrival_cycle > stop || command.cycle > last_served) continue;
    if (command.relayer) last = std::max(last, command.cycle);
    if (is_obeyed_deputy(command) && last == Cycle{}) last = command.decided;
  }
  return last;
}

// A stop may be lost with its plant or be in doubt, and a new one take its place. The cycles of the
// first needed no command, so they did not lead to the second.
Cycle last_stopped_before(std::span<const StopEpisode> stops, Cycle since) {
  Cycle last;
  for (const StopEpisode& stop : stops) {
    if (stop.latched && *stop.latched < since && !stop.released && stop.latch.since < since) {
      last = std::min(last_of(stop.cycles), since - 1);
    }
  }
  return last;
}

StopVerdict judge_stop(const UnitRun& run, std::span<const StopEpisode> stops,
                       const StopEpisode& stop, const Replay& replay, const Excuses& excuses) {
  const Cycle since = stop.latch.since;
  // It was judged under its first name, and P6 judges whether it may get another.
  if (stop.renames) {
    const Excuse excuse = is_trip(stop.latch.cause) ? Excuse::trip : Excuse::injected_faults;
    return {.stop = stop, .excuse = excuse, .is_of_delay = false};
  }
  if (is_trip(stop.latch.cause)) {
    const bool is_true =
        holds(replay.tripped, since) || had_sensor_fault(run, stop.latch) ||
        (stop.latch.cause == StopCause::overspeed && rotor_was_too_fast(run, since));
    return {.stop = stop, .excuse = is_true ? Excuse::trip : Excuse::none, .is_of_delay = false};
  }
  if (stop.latch.cause == StopCause::unproven) {
    const Excuse excuse = may_lack_proof(run, since) ? Excuse::injected_faults : Excuse::none;
    return {.stop = stop, .excuse = excuse, .is_of_delay = false};
  }
  if (holds(replay.served, since)) {
    return {.stop = stop, .cause = only(since), .is_of_delay = !stop.held_needlessly};
  }
  const Cycle last =
      std::max(last_majority(run, replay.served, since), last_stopped_before(stops, since));
  const CycleRange gap = through(last + 1, since);
  StopVerdict verdict{stop, excuses.of_stop_after(gap), since - std::max(last, excuses.onset(gap)),
                      gap};
  if (stop.latched &&
      (stop.ended_by == RideThroughObstacle::age || stop.ended_by == RideThroughObstacle::budget)) {
    verdict.stop.held_needlessly |=
        excuses.leave_time_to_release(through(since + 1, *stop.latched - 1));
  }
  if (verdict.stop.held_needlessly) {
    verdict.excuse = Excuse::none;
    verdict.cause = through(since + 1, stop.latched.value_or(since + 1));
  }
  // A stop that was held though its majority was back is the actuator's fault, whoever was late.
  verdict.is_of_delay = !stop.held_needlessly;
  verdict.starved = verdict.is_of_delay && excuses.is_starved(verdict.cause);
  return verdict;
}

// The cycles spent in stops, each from the cycle in which it began.
struct StoppedCycles {
  CycleSet rightfully;
  CycleSet needlessly;
};

StoppedCycles find_stopped_cycles(const UnitRun& run, const std::vector<StopVerdict>& stops) {
  StoppedCycles stopped;
  const auto add = [&](Cycle stop, CycleRange cycles) {
    const bool needless = std::ranges::any_of(stops, [&](const StopVerdict& known) {
      return known.stop.latch.since == stop && known.excuse == Excuse::none;
    });
    (needless ? stopped.needlessly : stopped.rightfully) += cycles;
  };
  for (const StopVerdict& each : stops) add(each.stop.latch.since, only(each.stop.latch.since));

  const RecordList<SampleRecord>& samples = run.evidence.samples;
  for (auto first = samples.begin(); first != samples.end();) {
    const Cycle stop = first->latched_stop;
    const auto next = std::find_if(first, samples.end(), [&](const SampleRecord& sample) {
      return sample.latched_stop != stop;
    });
    // A plant that is down, before or after these samples, changes nothing for a stopped turbine.
    const Cycle from = first == samples.begin() ? first->cycle : std::prev(first)->cycle + 1;
    const Cycle last = next == samples.end() ? last_of(run.window) : std::prev(next)->cycle;
    if (stop != Cycle{}) add(stop, through(from, last));
    first = next;
  }
  return stopped;
}

// The stop that stands at the end may have been latched before the window opened.
Excuse excuse_at_end(const UnitRun& run, const Replay& replay, std::span<const StopEpisode> stops,
                     const Excuses& excuses, const Service& service) {
  if (service.stopped_at_end) {
    const StopEpisode* last_stop = nullptr;
    for (const StopEpisode& stop : stops) {
      if (!stop.inherited && stop.latch.since <= last_of(run.window)) last_stop = &stop;
    }
    return last_stop != nullptr ? judge_stop(run, stops, *last_stop, replay, excuses).excuse
                                : Excuse::none;
  }
  const bool in_gap =
      !service.long_gaps.empty() && service.long_gaps.back().cycles.upper() == run.window.upper();
  return in_gap ? service.long_gaps.back().excuse : Excuse::none;
}

// A turbine counts as commanded at the end, and a unit as fully redundant, if it was so in one of
// this many last cycles.
constexpr std::int64_t closing_cycles = 5;

// Whether the unit was fully redundant after every injected fault had ended, and stayed so until a
// stall hit it.
bool redundant_until_stalled(const UnitRun& run, const CycleSet& fully_redundant) {
  if (fully_redundant.empty() || run.info.kind == RunKind::simulation) return false;
  const Cycle last_redundant = last_of(*fully_redundant.rbegin());
  const CycleRange loss = through(last_redundant - discovery_cycles, last_redundant + 2);
  bool stalled = false;
  for (const auto& fault : run.faults) {
    const CycleRange cycles = cycles_of(fault, run.timeline);
    if (fault.kind == FaultKind::machine_stall) {
      stalled = stalled || intersects(CycleSet{loss}, cycles);
    } else if (last_of(cycles) >= last_redundant) {
      return false;
    }
  }
  return stalled;
}

}  // namespace

Service measure_service(const UnitRun& run, const Replay& replay,
                        std::span<const StopEpisode> stops, const std::vector<Outage>& outages,
                        const Lateness& lateness) {
  const CycleSet& served = replay.served;
  Service service{.cycles = run.timeline.real_cycles(run.window)};
  const Excuses excuses{run, outages, lateness};
  for (const StopEpisode& stop : stops) {
    if (!stop.inherited && run.in_window(stop.latch.since)) {
      service.stops.push_back(judge_stop(run, stops, stop, replay, excuses));
    }
  }
  const StoppedCycles stopped = find_stopped_cycles(run, service.stops);
  service.judged = excuses.unexcused(service.cycles - stopped.rightfully);
  service.held = service.cycles & served & replay.held;
  service.unserved = service.cycles - served + service.held;
  service.missed = service.cycles - served - stopped.rightfully;
  service.stopped_at_end =
      holds(stopped.rightfully + stopped.needlessly - served, last_of(run.window));
  CycleSet starved_stops;
  for (const StopVerdict& each : service.stops) {
    if (each.starved) starved_stops += hull(each.cause, each.stop.cycles);
  }
  for (const CycleRange& gap : service.missed) {
    if (count(gap) <= longest_promised_gap) continue;
    service.long_gaps.push_back({gap, excuses.of(gap), excuses.is_starved(gap, starved_stops)});
  }
  service.excuse_at_end = excuse_at_end(run, replay, stops, excuses, service);
  service.plant_late = service.missed - cycles_where(run.evidence.samples, &SampleRecord::on_time);
  return service;
}

void check_continuity(const Service& service, const Lateness& lateness, Findings& findings) {
  constexpr PromiseId p4 = PromiseId::p4;
  constexpr std::string_view nobody_late = "with at most one replica lost";
  findings.credit(p4, count(service.judged));
  findings.count_cycles({.cycles = count(service.cycles),
                         .withheld_cycles = count(service.cycles & lateness.withheld()),
                         .unjudged_cycles = count(service.cycles & lateness.unjudged())});
  for (const auto& [cycles, excuse, starved] : service.long_gaps) {
    if (excuse != Excuse::none) continue;
    findings.expect(false, p4, first_of(cycles), "missed {} cycles in a row, {}", count(cycles),
                    lateness.describe(cycles, nobody_late));
    findings.count_as_delay(starved);
  }
  for (const StopVerdict& each : service.stops) {
    if (each.excuse != Excuse::none) continue;
    const bool is_false_trip = is_trip(each.stop.latch.cause);
    const bool had_proof = each.stop.latch.cause == StopCause::unproven;
    const std::string what = is_false_trip ? "tripped, with no cause in the samples"
                             : had_proof   ? "stopped as unproven, though it had proof"
                             : each.stop.held_needlessly
                                 ? "stayed stopped, though it could ride through"
                                 : "stopped, " + lateness.describe(each.cause, nobody_late);
    findings.expect(false, p4, each.stop.latch.since, "{}", what);
    if (each.is_of_delay) findings.count_as_delay(each.starved);
  }
}

FinalState judge_final_state(const UnitRun& run, const CycleSet& served, const Service& service,
                             const Reintegration& reintegration, const Lateness& lateness) {
  const CycleRange closing{run.window.upper() - closing_cycles, run.window.upper()};
  const CycleSet fully_redundant =
      reintegration.cycles(0) & reintegration.cycles(1) & reintegration.cycles(2) & run.window;
  const bool is_served = intersects(served - service.held, closing);
  FinalState ending{.stopped = service.stopped_at_end,
                    .held = !is_served && intersects(service.held, closing),
                    .commanded = !service.stopped_at_end && is_served,
                    .fully_redundant = intersects(fully_redundant, closing)};
  ending.stalled = !(ending.commanded && ending.fully_redundant) &&
                   (ending.commanded || service.excuse_at_end == Excuse::machine_stalls) &&
                   (ending.fully_redundant || redundant_until_stalled(run, fully_redundant));
  const auto by_machine = [](const auto& loss) {
    return loss.starved && loss.excuse != Excuse::injected_faults;
  };
  const CycleRange lately{closing.lower() - 2 * discovery_cycles, closing.upper()};
  const bool is_cut_short = !ending.stopped && !(ending.commanded && ending.fully_redundant) &&
                            intersects(fully_redundant, lately) && lateness.starved_any_in(lately);
  ending.starved = ending.stalled || is_cut_short ||
                   std::ranges::any_of(service.stops, by_machine) ||
                   std::ranges::any_of(service.long_gaps, by_machine);
  return ending;
}

}  // namespace tidal::lab
