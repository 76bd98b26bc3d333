// P5: a replica whose clock is unsynchronized sends no vote. That helps only
// if a replica that believes it is synchronized really is, so this also compares the clock probes.
#include "lab/check/promises.hpp"
#include "lab/check/unit_run.hpp"
#include "migration/records.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p5 = PromiseId::p5;

// In an earlier release only the leader recorded a step, as it proposed it. A follower decided by
// voting, and a leader on receiving a vote.
void check_earlier_release(const UnitRun& run, const ReplicaFlag& synchronized,
                           Findings& findings) {
  for (const auto& step : run.evidence.steps) {
    if (!migration::is_before_votes(step)) continue;
    findings.expect(synchronized.held_at(step), p5, step.cycle,
                    "replica {} proposed while unsynchronized", step.index);
  }
  for (const auto& decision : run.evidence.decisions) {
    if (!migration::is_before_votes(decision) || owner_of(decision.epoch) == decision.index)
      continue;
    findings.expect(synchronized.held_at(decision), p5, decision.cycle,
                    "replica {} voted while unsynchronized", decision.index);
  }
}

void check_messages(const AnalyzedRun& run, Findings& findings) {
  const ReplicaFlag synchronized{
      run, EventKind::synchronized, {EventKind::unsynchronized, EventKind::started}};
  if (run.is_of_earlier_release) check_earlier_release(run, synchronized, findings);
  for (const CastVote vote : run.votes.all()) {
    findings.expect(synchronized.held_with_any(run.votes.behind(vote)), p5, vote.cycle,
                    "replica {} voted while unsynchronized", vote.index);
  }
}

// No node can know at once that a clock has left its bound. It has until the end of the cycle in
// which `cycles_to_notice` run out. That is measured in true time, because a turbine's clock may
// skip many cycles or stretch one.
bool is_too_soon(const UnitRun& run, const Outage& clock, TrueTime instant) {
  if (!clock.is(FaultKind::clock)) return false;
  const TrueTime noticed = clock.fault->at + cycles_to_notice * run.info.timing.cycle;
  return instant < noticed + run.info.timing.cycle &&
         contains(run.timeline.during(clock.fault->at, noticed),
                  number_of(run.timeline.cycle_at(instant)));
}

// The cycles in which a wrong clock cannot be detected, because another node of the unit is lost
// too. They end when the wrong clock's own node is back, however long the other stays away.
CycleSet blind_cycles(const std::vector<Outage>& outages) {
  CycleSet blind;
  for (const Outage& clock : outages) {
    if (!clock.is(FaultKind::clock)) continue;
    const CycleRange wrong{clock.lost.lower(), clock.lost.upper() + cycles_to_notice};
    for (const Outage& other : outages) {
      if (&other == &clock || !intersects(other.lost, wrong)) continue;
      const bool is_asleep = other.index() == clock.index() && other.is(FaultKind::pause);
      const std::int64_t end =
          is_asleep ? other.lost.upper() : std::min(other.lost.upper(), wrong.upper());
      blind += CycleRange{std::max(wrong.lower(), other.lost.lower()), end + cycles_to_notice};
    }
  }
  return blind;
}

// Whether the unit's time has just leapt for a cold start, and left this clock behind. A replica
// that has missed the frames which say so has two cycles to fall silent. They count from the first
// record of the new time: a replica's event, or a sample or a clock probe of the turbine.
bool has_just_missed_a_leap(const UnitRun& run, const ProbedClock& own, TrueTime instant) {
  const Duration cycle_length = run.info.timing.cycle;
  const auto cycle_of = [&](ArrayTime time) {
    return Cycle{} + time.time_since_epoch() / cycle_length;
  };
  const Cycle shown = cycle_of(own.time);
  TrueTime first = TrueTime::max();
  const auto note = [&](Cycle cycle, TrueTime at) {
    if (cycle <= shown || at >= first) return;
    const CycleRange between = through(shown, cycle);
    if (count(run.timeline.real_cycles(between)) < count(between)) first = at;
  };
  for (const auto& event : run.evidence.events) note(event.cycle, event.at);
  for (const auto& sample : run.evidence.samples) note(sample.cycle, sample.at);
  for (const auto& probe : run.evidence.probes) {
    if (probe.index == turbine_node_index && probe.state == ClockState::synchronized) {
      note(cycle_of(probe.time), probe.at);
    }
  }
  return first <= instant && instant <= first + 2 * cycle_length;
}

// Two clocks that are each within the bound of the unit's time are within twice it of each other.
void check_clocks(const AnalyzedRun& run, Findings& findings) {
  const CycleSet blind = blind_cycles(run.outages);
  const Duration furthest = 2 * run.info.timing.clock_bound;
  for (const auto& [instant, clocks] : synchronized_clocks(run)) {
    const Cycle cycle = run.timeline.cycle_at(instant);
    const auto excuses = [&, at = instant](const Outage& one) { return is_too_soon(run, one, at); };
    if (clocks.size() < 2 || holds(blind, cycle) || std::ranges::any_of(run.outages, excuses))
      continue;
    // A clock that a leap has just left behind is not blamed, and is no evidence against another.
    const ArrayTime latest = std::ranges::max(clocks, {}, &ProbedClock::time).time;
    std::vector<ProbedClock> judged;
    std::ranges::copy_if(clocks, std::back_inserter(judged), [&, at = instant](const auto& one) {
      return one.index == turbine_node_index || latest - one.time <= furthest ||
             !has_just_missed_a_leap(run, one, at);
    });
    for (const ProbedClock& own : judged) {
      if (own.index == turbine_node_index) continue;
      const auto distant = std::ranges::count_if(
          judged, [&](const ProbedClock& other) { return abs(other.time - own.time) > furthest; });
      findings.expect(
          2 * static_cast<std::size_t>(distant) < judged.size(), p5, cycle,
          "replica {} is synchronized, yet over {:.0f} us from {} of {} other such clocks",
          own.index, in_us(furthest), distant, judged.size() - 1);
    }
  }
}

}  // namespace

void check_silence(const AnalyzedRun& run, Findings& findings) {
  check_messages(run, findings);
  if (run.info.has_one_clock()) check_clocks(run, findings);
}

}  // namespace tidal::lab
