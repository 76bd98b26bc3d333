// tidal-cycle-times RUN: how far into its cycle each stage of a command was reached, in a finished
// drill. It prints, as JSON, when half, 90%, 99% and all of the turbine-cycles had reached each.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "lab/check/timeline.hpp"
#include "migration/records.hpp"

namespace tidal::lab {
namespace {

using StageTimes = std::map<std::string, std::vector<Duration>>;

StageTimes stage_times_of(const RunInfo& run, const UnitEvidence& unit) {
  const CycleTimeline timeline{unit.samples, run.timing.cycle};
  const auto is_judged = [&](Cycle cycle) {
    const TrueTime start = timeline.start_of(cycle);
    return run.judged_from <= start && start < run.judged_until.value_or(TrueTime::max());
  };
  StageTimes times;
  for (const SampleRecord& sample : unit.samples) {
    if (is_judged(sample.cycle)) times["1 sample taken"].push_back(sample.late);
  }
  std::map<Cycle, std::vector<Duration>> steps;
  for (const Recorded<Stepped>& step : unit.steps) {
    if (is_judged(step.cycle)) steps[step.cycle].push_back(step.at - timeline.start_of(step.cycle));
  }
  for (auto& [cycle, wakes] : steps) {
    std::ranges::sort(wakes);
    times["2 first replica awake"].push_back(wakes.front());
    if (wakes.size() > 1) times["3 second replica awake"].push_back(wakes[1]);
  }
  for (const CommandRecord& command : unit.commands) {
    if (command.verdict == Verdict::accepted && command.relayer && is_judged(command.cycle))
      times["4 pair at the turbine"].push_back(command.arrival);
  }
  return times;
}

nlohmann::json summary_of(std::vector<Duration> times) {
  std::ranges::sort(times);
  const auto at_us = [&](std::size_t percent) {
    return times[(times.size() - 1) * percent / 100] / 1us;
  };
  return {{"count", times.size()},
          {"p50_us", at_us(50)},
          {"p90_us", at_us(90)},
          {"p99_us", at_us(99)},
          {"last_us", at_us(100)}};
}

nlohmann::json cycle_times(const std::filesystem::path& folder) {
  const RunInfo run = migration::read_any_run_info(folder);
  StageTimes all;
  EvidenceReader{folder, run.turbines()}.read(
      run.turbines(),
      [&](TurbineId, const UnitEvidence& unit) { return stage_times_of(run, unit); },
      [&](TurbineId, const StageTimes& of_unit) {
        for (const auto& [stage, times] : of_unit)
          std::ranges::copy(times, std::back_inserter(all[stage]));
      });
  nlohmann::json summaries;
  for (auto& [stage, times] : all) summaries[stage] = summary_of(std::move(times));
  return summaries;
}

}  // namespace
}  // namespace tidal::lab

int main(int count, char** words) try {
  if (count != 2) throw std::runtime_error("usage: tidal-cycle-times RUN");
  fmt::print("{}\n", tidal::lab::cycle_times(words[1]).dump());
} catch (const std::exception& error) {
  (void)std::fputs(error.what(), stderr);
  return 2;
}
