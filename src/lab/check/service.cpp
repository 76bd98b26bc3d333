#include "lab/check/service.hpp"

#include <algorithm>

#include "core/schedule/ratings.hpp"

namespace tidal::lab {
namespace {

constexpr std::uint64_t longest_promised_gap = 2;

// A unit that is within its promise for this many cycles in a row has had time to release a stop.
constexpr std::uint64_t ample_cycles_to_release = 20;

// The cycles in which two replicas had been killed, and neither had decided anything since. The
// unit can then only form anew, without the law's memory.
CycleSet without_memory(const UnitRun& run, const std::vector<Outage>& outages) {
  const Notes<Decided>& decisions = run.evidence.decisions;
  std::array<CycleSet, replicas_per_unit> blank;
  for (const Outage& outage : outages) {
    const Noted<Fault>& fault = *outage.fault;
    if (fault.kind != FaultKind::kill || fault.index == turbine_node_index) continue;
    const auto next = std::ranges::find_if(decisions, [&](const Noted<Decided>& decision) {
      return decision.index == fault.index && fault.until && decision.at > *fault.until;
    });
    const std::int64_t end = next == decisions.end() ? end_of_time : number_of(next->cycle);
    blank.at(fault.index) += CycleRun{number_of(run.timeline.cycle_at(fault.at)), end};
  }
  return in_any_two(blank);
}

class Excuses {
 public:
  Excuses(const UnitRun& run, const std::vector<Outage>& outages)
      : judged_(can_judge_gaps(run.info)),
        injected_(beyond_promise(
            outages, [](const Outage& outage) { return !outage.is(FaultKind::machine_stall); })),
        with_stalls_(beyond_promise(outages, [](const Outage&) { return true; })),
        without_memory_(without_memory(run, outages)) {}

  [[nodiscard]] Excuse of(CycleRun gap) const {
    if (!judged_ || covers(injected_, gap)) return Excuse::injected_faults;
    return covers(with_stalls_, gap) ? Excuse::machine_stalls : Excuse::none;
  }

  // Stalls excuse a stop only if they leave none of the empty cycles that led to it unexplained.
  [[nodiscard]] Excuse of_stop_after(CycleRun empty) const {
    const Excuse excuse = of(empty);
    const bool in_part =
        excuse == Excuse::machine_stalls && count(with_stalls_ & empty) < count(empty);
    return in_part ? Excuse::none : excuse;
  }

  [[nodiscard]] bool leave_time_to_release(CycleRun recoverable) const {
    const CycleSet calm = CycleSet{recoverable} - with_stalls_ - without_memory_;
    return judged_ && std::any_of(calm.begin(), calm.end(), [](const CycleRun& run) {
             return count(run) >= ample_cycles_to_release;
           });
  }

  // When the unit went beyond its promise, if it was so at some point of the gap.
  [[nodiscard]] Cycle onset(CycleRun gap) const {
    const auto run = with_stalls_.find(gap);
    return run == with_stalls_.end() ? Cycle{} : first_of(*run);
  }

 private:
  // A moment with two replicas lost does not excuse a long gap before or after it.
  static bool covers(const CycleSet& excused, CycleRun gap) {
    const CycleSet inside = excused & gap;
    const CycleSet rest = CycleSet{gap} - inside;
    return !inside.empty() && std::all_of(rest.begin(), rest.end(), [](const CycleRun& run) {
      return count(run) <= longest_promised_gap;
    });
  }

  bool judged_;
  CycleSet injected_;
  CycleSet with_stalls_;
  CycleSet without_memory_;
};

// The turbine's own switch acts just before a sample. After a sleep the rotor may have slowed a
// little since, and a stuck sensor only repeats its last reading.
bool rotor_was_too_fast(const UnitRun& run, Cycle cycle) {
  const Sampled* sample = run.timeline.sample_of(cycle);
  const Sampled* before = run.timeline.sample_of(cycle - 1);
  const bool slept = before == nullptr;
  const double limit_rad_s =
      slept ? run.info.ratings.overspeed_rad_s() : run.info.ratings.trip_speed_rad_s();
  if (sample != nullptr && sample->sensors.rotor_speed_urad_s + 1 > limit_rad_s * 1e6) return true;
  if (sample != nullptr && !slept &&
      sample->sensors.rotor_speed_urad_s != before->sensors.rotor_speed_urad_s) {
    return false;
  }
  return std::ranges::any_of(run.faults, [&](const Noted<Fault>& fault) {
    return fault.kind == FaultKind::sensor &&
           holds(CycleSet{cycles_of(fault, run.timeline)}, cycle);
  });
}

// Deputies put off no stop, so the cycles that led to one include those that they served.
Cycle last_majority(const UnitRun& run, const CycleSet& served, Cycle stop) {
  const auto after = served.lower_bound(only(stop));
  if (after == served.begin()) return stop - 1;
  const Cycle last_served = last_of(*std::prev(after));
  Cycle last;
  for (const Judged& command : run.evidence.commands) {
    if (command.arrival_cycle > stop || command.cycle > last_served) continue;
    if (command.seconder) last = std::max(last, command.cycle);
    if (is_obeyed_deputy(command) && last == Cycle{}) last = command.decided;
  }
  return last;
}

StopVerdict judge_stop(const UnitRun& run, const Stop& stop, const Replay& replay,
                       const Excuses& excuses) {
  const Cycle since = stop.latch.since;
  if (is_trip(stop.latch.cause)) {
    const bool is_true =
        holds(replay.tripped, since) ||
        (stop.latch.cause == StopCause::overspeed && rotor_was_too_fast(run, since));
    return {stop, is_true ? Excuse::trip : Excuse::none};
  }
  if (holds(replay.served, since)) return {stop};
  const Cycle last = last_majority(run, replay.served, since);
  const CycleRun gap = through(last + 1, since);
  StopVerdict verdict{stop, excuses.of_stop_after(gap), since - std::max(last, excuses.onset(gap))};
  if (stop.latched && (stop.ended_by == Obstacle::age || stop.ended_by == Obstacle::budget)) {
    verdict.stop.held_needlessly |=
        excuses.leave_time_to_release(through(since + 1, *stop.latched - 1));
  }
  if (verdict.stop.held_needlessly) verdict.excuse = Excuse::none;
  return verdict;
}

// The cycles that stops held, each from the one in which it was latched.
struct Held {
  CycleSet rightfully;
  CycleSet needlessly;
};

Held find_held(const UnitRun& run, const std::vector<StopVerdict>& stops) {
  Held held;
  const auto hold = [&](Cycle stop, CycleRun cycles) {
    const bool needless = std::ranges::any_of(stops, [&](const StopVerdict& known) {
      return known.stop.latch.since == stop && known.excuse == Excuse::none;
    });
    (needless ? held.needlessly : held.rightfully) += cycles;
  };
  for (const StopVerdict& each : stops) hold(each.stop.latch.since, only(each.stop.latch.since));

  const Notes<Sampled>& samples = run.evidence.samples;
  for (auto first = samples.begin(); first != samples.end();) {
    const Cycle stop = first->latched_stop;
    const auto next = std::find_if(
        first, samples.end(), [&](const Sampled& sample) { return sample.latched_stop != stop; });
    // A plant that is down, before or after these samples, changes nothing for a stopped turbine.
    const Cycle from = first == samples.begin() ? first->cycle : std::prev(first)->cycle + 1;
    const Cycle last = next == samples.end() ? last_of(run.window) : std::prev(next)->cycle;
    if (stop != Cycle{}) hold(stop, through(from, last));
    first = next;
  }
  return held;
}

// The stop that stands at the end may have been latched before the window opened.
Excuse excuse_at_end(const UnitRun& run, const Replay& replay, std::span<const Stop> stops,
                     const Excuses& excuses, const Service& service) {
  if (service.stopped_at_end) {
    const Stop* standing = nullptr;
    for (const Stop& stop : stops) {
      if (!stop.inherited && stop.latch.since <= last_of(run.window)) standing = &stop;
    }
    return standing != nullptr ? judge_stop(run, *standing, replay, excuses).excuse : Excuse::none;
  }
  const bool in_gap =
      !service.long_gaps.empty() && service.long_gaps.back().cycles.upper() == run.window.upper();
  return in_gap ? service.long_gaps.back().excuse : Excuse::none;
}

}  // namespace

Service measure_service(const UnitRun& run, const Replay& replay, std::span<const Stop> stops,
                        const std::vector<Outage>& outages) {
  const CycleSet& served = replay.served;
  Service service{.cycles = run.timeline.lived(run.window)};
  const Excuses excuses{run, outages};
  for (const Stop& stop : stops) {
    if (!stop.inherited && run.in_window(stop.latch.since)) {
      service.stops.push_back(judge_stop(run, stop, replay, excuses));
    }
  }
  const Held held = find_held(run, service.stops);
  service.unserved = service.cycles - served;
  service.missed = service.unserved - held.rightfully;
  service.stopped_at_end = holds(held.rightfully + held.needlessly - served, last_of(run.window));
  for (const CycleRun& gap : service.missed) {
    if (count(gap) > longest_promised_gap) service.long_gaps.push_back({gap, excuses.of(gap)});
  }
  service.excuse_at_end = excuse_at_end(run, replay, stops, excuses, service);
  service.plant_late = service.missed - cycles_where(run.evidence.samples, &Sampled::on_time);
  return service;
}

}  // namespace tidal::lab
