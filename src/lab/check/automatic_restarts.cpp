#include "lab/check/automatic_restarts.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

// From docs/promises.md, and deliberately not shared with the unit's code.
constexpr std::uint64_t longest_steady_gap = 2;
constexpr Duration day = 24h;

bool may_be_harmless(const StopEpisode& stop) {
  const auto [rule, channel] = stop.latch.reason;
  if (stop.inherited || !stop.latch.is_harmless) return false;
  if (stop.latch.cause == StopCause::no_majority || stop.latch.cause == StopCause::watchdog)
    return true;
  switch (rule) {
    case SensorRule::stale:
    case SensorRule::invalid:
    case SensorRule::out_of_range:
    case SensorRule::jumping: return true;
    case SensorRule::stuck: return channel >= standard_input::count;
    case SensorRule::reported: return channel != overspeed_switch_channel;
    case SensorRule::too_high:
    case SensorRule::too_low: return channel != standard_input::rotor_speed;
    default: return false;
  }
}

bool was_ordered(const UnitRun& run, std::span<const GenerationLog> generations, Cycle stop,
                 Cycle released) {
  const auto names_it = [&](const Requested& request) {
    const std::optional<Cycle> named = request.change.release_stop;
    return request.outcome != RequestOutcome::refused && (named == stop || named == Cycle{});
  };
  return is_restarted(generations, stop, released) &&
         std::ranges::any_of(run.evidence.requests, names_it);
}

class RestartJudge {
 public:
  RestartJudge(const UnitRun& run, std::span<const GenerationLog> generations, const Replay& replay,
               const Votes& votes, const RestartRules& policy)
      : run_(run), generations_(generations), replay_(replay), votes_(votes), policy_(policy) {}

  // `stops` took each other's place, and the last was released. Empty if the unit might do that.
  [[nodiscard]] std::string objection(std::span<const StopEpisode> stops, Cycle released) const {
    const Cycle since = stops.front().latch.since;
    const Cycle quiet_from = released - run_.cycles_in(policy_.after);
    if (!std::ranges::all_of(stops, may_be_harmless)) return "its cause always needs a person";
    if (intersects(replay_.tripped, through(since, released))) return "the law tripped during it";
    if (has_lost_memory(since, released)) return "the plant or the entire unit restarted during it";
    if (quiet_from < stops.back().latch.since) return "it had not lasted for after_s";
    if (!has_served_steadily(through(quiet_from, released))) return "the unit was not yet steady";
    for (Cycle cycle = quiet_from + 1; cycle <= released; cycle = cycle + 1) {
      if (std::string found = objection_in(cycle); !found.empty()) return found;
    }
    const auto is_recent = [&](Cycle each) { return released - each < run_.cycles_in(day); };
    const bool is_spent = std::ranges::count_if(allowed_, is_recent) >= policy_.per_day;
    return is_spent ? "the day's restarts were used up" : "";
  }

  void count(Cycle restart) { allowed_.push_back(restart); }

 private:
  [[nodiscard]] bool has_lost_memory(Cycle since, Cycle released) const {
    const auto is_within = [&](Cycle cycle) { return since < cycle && cycle <= released; };
    const auto kills_the_plant = [&](const Recorded<Fault>& fault) {
      return fault.index == turbine_node_index && fault.kind == FaultKind::kill &&
             run_.timeline.start_of(since) < fault.at &&
             fault.at < run_.timeline.start_of(released);
    };
    const auto begins_within = [&](const GenerationLog& generation) {
      return generation.cold_start() != nullptr && is_within(generation.first_cycle());
    };
    return std::ranges::any_of(run_.faults, kills_the_plant) ||
           std::ranges::any_of(generations_, begins_within);
  }

  [[nodiscard]] bool has_served_steadily(CycleRange cycles) const {
    const CycleSet unpaired = CycleSet{cycles} - votes_.paired() - run_.holes;
    return std::ranges::all_of(
        unpaired, [](const CycleRange& gap) { return lab::count(gap) <= longest_steady_gap; });
  }

  [[nodiscard]] std::string objection_in(Cycle cycle) const {
    if (holds(replay_.held, cycle)) return "the unit was held";
    if (is_told_to_stop(cycle)) return "an operator had stopped the turbine";
    const SampleRecord* sample = run_.timeline.sample_of(cycle);
    if (sample == nullptr) return "";
    if (sample->locks.is_locked()) return "the turbine was locked";
    if (!sample->is_stop_harmless) return "the turbine had shown that it needs a person";
    return sample->sensors.suspect != 0 ? "a sensor was still bad" : "";
  }

  // P3 checks these setpoints against the clients' records.
  [[nodiscard]] bool is_told_to_stop(Cycle cycle) const {
    return std::ranges::any_of(generations_, [&](const GenerationLog& generation) {
      const auto step = std::ranges::lower_bound(
          generation.steps, cycle, {}, [](const HistoryStep& each) { return each.record->cycle; });
      return step != generation.steps.end() && step->record->cycle == cycle &&
             !step->record->setpoints.run;
    });
  }

  const UnitRun& run_;
  std::span<const GenerationLog> generations_;
  const Replay& replay_;
  const Votes& votes_;
  RestartRules policy_;
  std::vector<Cycle> allowed_;
};

}  // namespace

void judge_automatic_restarts(const UnitRun& run, std::span<const GenerationLog> generations,
                              const Replay& replay, const Votes& votes,
                              std::span<StopEpisode> stops) {
  const std::optional<RestartRules>& policy = run.info.timing.restart;
  if (!policy) return;
  RestartJudge judge{run, generations, replay, votes, *policy};
  std::size_t first = 0;
  for (std::size_t index = 0; index < stops.size(); ++index) {
    StopEpisode& stop = stops[index];
    if (!stop.takes_over) first = index;
    const std::optional<Cycle> released = stop.released;
    if (!stop.latched || !released || was_ordered(run, generations, stop.latch.since, *released))
      continue;
    const std::span<StopEpisode> chain = stops.subspan(first, index + 1 - first);
    stop.objection = judge.objection(chain, *released);
    if (!stop.objection.empty()) continue;
    judge.count(*released);
    for (StopEpisode& each : chain) each.is_automatic = true;
  }
}

}  // namespace tidal::lab
