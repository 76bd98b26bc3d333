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
// that has missed the frames which say so has two cycles to fall silent.
bool has_just_missed_a_leap(const UnitRun& run, const ProbedClock& own, TrueTime instant) {
  const Cycle shown = Cycle{} + own.time.time_since_epoch() / run.info.timing.cycle;
  const auto first = std::ranges::find_if(run.evidence.events, [&](const auto& event) {
    if (event.cycle <= shown) return false;
    const CycleRange between = through(shown, event.cycle);
    return count(run.timeline.real_cycles(between)) < count(between);
  });
  return first != run.evidence.events.end() && first->at <= instant &&
         instant <= first->at + 2 * run.info.timing.cycle;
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
    // Of only two, neither has a majority, so one that is left behind explains their distance.
    const auto is_left_behind = [&, at = instant](const ProbedClock& one) {
      return one.index != turbine_node_index && has_just_missed_a_leap(run, one, at);
    };
    if (clocks.size() == 2 && abs(clocks.front().time - clocks.back().time) > furthest &&
        std::ranges::count_if(clocks, is_left_behind) == 1)
      continue;
    for (const ProbedClock& own : clocks) {
      if (own.index == turbine_node_index) continue;
      const auto distant = std::ranges::count_if(
          clocks, [&](const ProbedClock& other) { return abs(other.time - own.time) > furthest; });
      findings.expect(
          2 * static_cast<std::size_t>(distant) < clocks.size() ||
              has_just_missed_a_leap(run, own, instant),
          p5, cycle,
          "replica {} is synchronized, yet over {:.0f} us from {} of {} other such clocks",
          own.index, in_us(furthest), distant, clocks.size() - 1);
    }
  }
}

}  // namespace

void check_silence(const AnalyzedRun& run, Findings& findings) {
  check_messages(run, findings);
  if (run.info.has_one_clock()) check_clocks(run, findings);
}

}  // namespace tidal::lab
