#include "lab/check/service.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

constexpr std::uint64_t longest_promised_gap = 2;

class Excuses {
 public:
  Excuses(const UnitRun& run, const std::vector<Outage>& outages)
      : judged_(can_judge_gaps(run.info)),
        injected_(beyond_promise(
            outages, [](const Outage& outage) { return !outage.is(FaultKind::machine_stall); })),
        with_stalls_(beyond_promise(outages, [](const Outage&) { return true; })) {}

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
};

Stop judge_stop(Latch latch, const CycleSet& served, const Excuses& excuses) {
  if (holds(served, latch.since)) {
    const bool tripped =
        latch.cause == StopCause::overspeed || latch.cause == StopCause::bad_sensor;
    return {latch, tripped ? Excuse::law : Excuse::none};
  }
  const auto after = served.lower_bound(only(latch.since));
  const Cycle last_command = after == served.begin() ? latch.since - 1 : last_of(*std::prev(after));
  const CycleRun gap = through(last_command + 1, latch.since);
  return {latch, excuses.of_stop_after(gap),
          latch.since - std::max(last_command, excuses.onset(gap))};
}

// The cycles that stops held, each from the one in which it was latched.
struct Held {
  CycleSet rightfully;
  CycleSet needlessly;
};

Held find_held(const UnitRun& run, const std::vector<Stop>& stops) {
  Held held;
  const auto hold = [&](Cycle stop, CycleRun cycles) {
    const bool needless = std::ranges::any_of(stops, [&](const Stop& known) {
      return known.latch.since == stop && known.excuse == Excuse::none;
    });
    (needless ? held.needlessly : held.rightfully) += cycles;
  };
  for (const Stop& stop : stops) hold(stop.latch.since, only(stop.latch.since));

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
Excuse excuse_at_end(const UnitRun& run, const CycleSet& served, const Excuses& excuses,
                     const Service& service) {
  if (service.stopped_at_end) {
    Latch standing;
    for (const LatchChanged& change : run.evidence.latches) {
      if (change.latch.is_set() && change.cycle <= last_of(run.window)) standing = change.latch;
    }
    return standing.is_set() ? judge_stop(standing, served, excuses).excuse : Excuse::none;
  }
  const bool in_gap =
      !service.long_gaps.empty() && service.long_gaps.back().cycles.upper() == run.window.upper();
  return in_gap ? service.long_gaps.back().excuse : Excuse::none;
}

}  // namespace

Service measure_service(const UnitRun& run, const CycleSet& served,
                        const std::vector<Outage>& outages) {
  Service service{.cycles = run.timeline.lived(run.window)};
  const Excuses excuses{run, outages};
  for (const LatchChanged& change : run.evidence.latches) {
    if (change.latch.is_set() && run.in_window(change.cycle)) {
      service.stops.push_back(judge_stop(change.latch, served, excuses));
    }
  }
  const Held held = find_held(run, service.stops);
  service.unserved = service.cycles - served;
  service.missed = service.unserved - held.rightfully;
  const auto first = std::ranges::find_if(
      run.evidence.samples, [&](const Sampled& sample) { return run.in_window(sample.cycle); });
  service.stopped_at_start = first != run.evidence.samples.end() && first->latched_stop != Cycle{};
  service.stopped_at_end = holds(held.rightfully + held.needlessly - served, last_of(run.window));
  for (const CycleRun& gap : service.missed) {
    if (count(gap) > longest_promised_gap) service.long_gaps.push_back({gap, excuses.of(gap)});
  }
  service.excuse_at_end = excuse_at_end(run, served, excuses, service);
  service.plant_late = service.missed - cycles_where(run.evidence.samples, &Sampled::on_time);
  return service;
}

}  // namespace tidal::lab
