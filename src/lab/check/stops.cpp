#include "lab/check/stops.hpp"

#include <algorithm>

#include "lab/check/automatic_restarts.hpp"

namespace tidal::lab {
namespace {

// These are from docs/promises.md, and deliberately not shared with the turbine's code.
constexpr int cycles_to_release = 3;
constexpr Duration full_budget = 10s;
constexpr Duration cost_of_reversal = 200ms;
constexpr int refill_ratio = 6;  // a minute refills the entire budget

// The remaining ride-through budget. The records do not always show whether an operator caused a
// release, or whether the plant restarted, so there is a lower and an upper bound.
struct RideThroughBudget {
  Duration least = full_budget;
  Duration most = full_budget;

  void earn(Duration passed) {
    for (Duration* left : {&least, &most}) {
      *left = std::min(*left + passed / refill_ratio, full_budget);
    }
  }
};

// The cycles in which the law started afresh.
CycleSet first_cycles_of_runs(std::span<const GenerationLog> generations) {
  CycleSet cycles;
  for (const GenerationLog& generation : generations) {
    for (const HistoryStep& step : generation.steps) {
      if (step.begins_run()) cycles += only(step.record->cycle);
    }
  }
  return cycles;
}

class StopTracker {
 public:
  StopTracker(const UnitRun& run, std::span<const GenerationLog> generations, const Replay& replay,
              const Votes& votes, const std::vector<Outage>& outages)
      : run_(run),
        books_(generations),
        tripped_(replay.tripped),
        new_runs_(first_cycles_of_runs(generations)),
        restarts_(run, outages),
        clock_faults_(turbine_clock_faults(run)),
        majority_(cycles_where(run.evidence.commands,
                               [&](const CommandRecord& command) {
                                 return is_timely_majority(command) && votes.confirm(command);
                               })),
        paired_(cycles_where(run.evidence.commands, has_reached_latch)) {}

  // Call before taking the latch changes that were recorded as this cycle opened.
  void advance_to(Cycle cycle) {
    if (open_ == Cycle{} || cycle <= open_) return;
    if (is_recoverable() && objection_to_release(open_, budget_.least - slack()).empty()) {
      current().held_needlessly = true;
    }
    majority_streak_ = streak_through(open_);
    if (!in_force_ && holds(majority_, open_)) last_majority_ = open_;
    budget_.earn(run_.info.timing.cycle * std::min(cycle - open_, run_.cycles_in(1min)));
    if (cycle - open_ == 1 || !restarts_.may_lie_between(open_, cycle)) return;
    budget_.most = full_budget;
    if (!run_.info.is_experiment()) return;  // the plant may only have slept
    budget_.least = full_budget;
    last_majority_.reset();
    is_new_plant_ = true;
  }

  void take(const Recorded<SampleRecord>& sample) {
    const TrueTime opened = run_.timeline.start_of(sample.cycle);
    if (holds(clock_faults_, sample.cycle - 1) && holds(clock_faults_, sample.cycle) &&
        opened_ >= began_) {
      gained_ += std::max(run_.info.timing.cycle - (opened - opened_), 0ns);
    }
    opened_ = opened;
    now_ = sample.at;
    open_ = std::max(open_, sample.cycle);
    if (sample.latched_stop != (in_force_ ? current().latch.since : Cycle{})) {
      const bool was_in_force = end(sample.cycle - 1);
      if (sample.latched_stop != Cycle{}) {
        begin(sample.cycle, {sample.latched_stop, sample.stop_cause}, was_in_force);
        current().inherited = true;
      }
    }
    if (is_recoverable() && (is_new_plant_ || is_too_old(sample.cycle))) {
      current().latched = sample.cycle;
      current().ended_by =
          is_new_plant_ ? RideThroughObstacle::new_plant : RideThroughObstacle::age;
      current().latched_late |= !is_new_plant_ && run_.info.is_experiment();
    }
    is_new_plant_ = false;
  }

  void take(const Recorded<LatchChanged>& change) {
    now_ = change.at;
    const Cycle cycle = change.cycle;
    const Latch& latch = change.latch;
    if (!latch.is_set()) return release(cycle);
    const bool is_new = !in_force_ || latch.since != current().latch.since;
    if (!is_new && (!is_recoverable() || latch.recoverable)) return;
    // A stop that only gets a new name had latched already; see `is_still_stopped`.
    if (is_new && in_force_ && !is_recoverable() && !latch.recoverable &&
        latch.cause == current().latch.cause) {
      const Cycle old_name = current().latch.since;
      begin(cycle, latch, end(cycle));
      current().renames = holds(paired_, cycle) && may_be_restarted(run_, books_, old_name, cycle);
      return;
    }
    if (is_new) {
      if (is_recoverable()) current().ended_by = RideThroughObstacle::trip;
      begin(cycle, latch, end(cycle));
    }
    StopEpisode& stop = current();
    if (latch.recoverable) {
      stop.latched_late = is_trip(latch.cause) || run_.info.timing.ride_through == 0ns;
      return;
    }
    RideThroughObstacle reason = obstacle(cycle, budget_.least - slack() - waited(cycle));
    if (reason == RideThroughObstacle::none &&
        age(cycle) + waited(cycle) > run_.info.timing.ride_through) {
      reason = RideThroughObstacle::age;
    }
    stop.latched = cycle;
    // An oscillator that jumps makes a stop seem older. That is a second fault, and errs safely.
    if (reason == RideThroughObstacle::none && has_clock_jumped_since(latch.since - 1)) {
      reason = RideThroughObstacle::age;
    }
    stop.held_needlessly |= reason == RideThroughObstacle::none && run_.info.is_experiment();
    if (!is_new) stop.ended_by = reason;
  }

  std::vector<StopEpisode> finish() { return std::move(stops_); }

 private:
  StopEpisode& current() { return stops_.back(); }
  [[nodiscard]] const StopEpisode& current() const { return stops_.back(); }
  [[nodiscard]] bool is_recoverable() const { return in_force_ && !current().latched; }
  [[nodiscard]] Duration slack() const { return run_.info.timing.cycle; }  // for rounding
  [[nodiscard]] Duration age(Cycle cycle) const {
    return run_.info.timing.cycle *
           std::clamp<std::int64_t>(cycle - current().latch.since, 0, run_.cycles_in(1min));
  }
  // A stop is also timed by the turbine's oscillator, which runs on while the turbine waits for a
  // cycle that it may open.
  [[nodiscard]] Duration waited(Cycle cycle) const {
    const Duration length = run_.info.timing.cycle;
    const Duration passed = length * ((now_ - began_ + gained_ + length / 2) / length + 1);
    return std::max(passed - age(cycle), 0ns);
  }
  [[nodiscard]] bool has_clock_jumped_since(Cycle from) const {
    return std::ranges::any_of(run_.faults, [&](const Recorded<Fault>& fault) {
      return fault.index == turbine_node_index && fault.kind == FaultKind::clock &&
             fault.at >= std::min(began_, run_.timeline.start_of(from)) && fault.at <= now_;
    });
  }
  [[nodiscard]] bool is_too_old(Cycle cycle) const {
    return age(cycle) > run_.info.timing.ride_through;
  }

  // How many consecutive sampled cycles of this stop, up to `cycle`, had a majority's command.
  [[nodiscard]] int streak_through(Cycle cycle) const {
    const bool is_of_stop = in_force_ && cycle >= current().latch.since;
    return is_of_stop && holds(majority_, cycle) ? majority_streak_ + 1 : 0;
  }

  [[nodiscard]] RideThroughObstacle obstacle(Cycle cycle, Duration left) const {
    const Latch& latch = current().latch;
    if (run_.info.timing.ride_through == 0ns) return RideThroughObstacle::switched_off;
    if (is_trip(latch.cause) || intersects(tripped_, through(latch.since, cycle))) {
      return RideThroughObstacle::trip;
    }
    if (!last_majority_) return RideThroughObstacle::new_plant;
    if (intersects(new_runs_, through(*last_majority_ + 1, cycle)))
      return RideThroughObstacle::new_generation;
    if (is_too_old(cycle)) return RideThroughObstacle::age;
    return cost_of_reversal + age(cycle) > left ? RideThroughObstacle::budget
                                                : RideThroughObstacle::none;
  }

  // Empty if the stop in force may be ridden through in this cycle.
  [[nodiscard]] std::string objection_to_release(Cycle cycle, Duration left) const {
    if (const RideThroughObstacle found = obstacle(cycle, left);
        found != RideThroughObstacle::none) {
      return fmt::format("ride-through was barred: {}", name_of(found));
    }
    if (current().latched) return "it had latched";
    return streak_through(cycle) < cycles_to_release ? "the majority was not yet back" : "";
  }

  void begin(Cycle cycle, Latch latch, bool takes_over) {
    stops_.push_back(
        {.latch = latch, .cycles = {number_of(cycle), end_of_time}, .takes_over = takes_over});
    if (!latch.recoverable) current().latched = cycle;
    in_force_ = true;
    began_ = now_;
    gained_ = 0ns;
    majority_streak_ = 0;
  }

  // Returns whether a stop was in force.
  bool end(Cycle last) {
    if (in_force_) current().cycles = through(first_of(current().cycles), last);
    return std::exchange(in_force_, false);
  }

  void release(Cycle cycle) {
    if (!in_force_) return;
    StopEpisode& stop = current();
    stop.released = cycle;
    stop.objection = objection_to_release(cycle, budget_.most + slack());
    if (!stop.latched) {
      const Duration cost = cost_of_reversal + age(cycle);
      budget_.least -= cost + waited(cycle);
      if (!is_restarted(books_, stop.latch.since, cycle)) budget_.most -= cost;
    }
    end(cycle);
  }

  const UnitRun& run_;
  std::span<const GenerationLog> books_;
  const CycleSet& tripped_;
  CycleSet new_runs_;
  PlantRestarts restarts_;
  CycleSet clock_faults_;
  CycleSet majority_;  // the cycles in which a majority's command arrived in time
  CycleSet paired_;

  std::vector<StopEpisode> stops_;
  bool in_force_ = false;  // whether the last of `stops_` is
  TrueTime began_;         // when that stop was recorded
  Duration gained_{};      // since then, by cycles that a faulty oscillator cut short
  TrueTime opened_;        // when the cycle of the newest sample began
  TrueTime now_;           // of the newest record taken
  Cycle open_;
  int majority_streak_ = 0;             // before the open cycle
  std::optional<Cycle> last_majority_;  // that this plant obeyed
  bool is_new_plant_ = false;
  RideThroughBudget budget_;
};

}  // namespace

bool may_be_restarted(const UnitRun& run, std::span<const GenerationLog> generations, Cycle stop,
                      Cycle cycle) {
  return !run.is_on_record(cycle) || is_restarted(generations, stop, cycle);
}

std::vector<StopEpisode> follow_stops(const UnitRun& run,
                                      std::span<const GenerationLog> generations,
                                      const Replay& replay, const Votes& votes,
                                      const std::vector<Outage>& outages) {
  StopTracker follower{run, generations, replay, votes, outages};
  const RecordList<LatchChanged>& changes = run.evidence.latches;
  auto change = changes.begin();
  const auto take_changes = [&](std::uint32_t before, Cycle last) {
    for (; change != changes.end() && change->order < before && change->cycle <= last; ++change) {
      follower.take(*change);
    }
  };
  for (const auto& sample : run.evidence.samples) {
    take_changes(sample.order, sample.cycle - 1);
    follower.advance_to(sample.cycle);
    take_changes(sample.order, sample.cycle);
    follower.take(sample);
  }
  take_changes(UINT32_MAX, Cycle{UINT64_MAX});
  std::vector<StopEpisode> stops = follower.finish();
  judge_automatic_restarts(run, generations, replay, votes, stops);
  return stops;
}

}  // namespace tidal::lab
