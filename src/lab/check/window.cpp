#include "lab/check/window.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

// Writers hold records back for less than this, so each has all of its own from then on.
constexpr Duration writers_in_step_after = 1s;

// Units on one array time differ by their phases, and so by no more than this.
constexpr std::int64_t cycles_apart_in_step = 2;

// From its first command until its records may end.
struct Life {
  TrueTime commanded;
  std::optional<TrueTime> ends;
};

Life life_of(TurbineId /*turbine*/, const UnitEvidence& unit) {
  Life life;
  const auto first = std::ranges::find_if(unit.commands, is_accepted_control);
  if (first != unit.commands.end()) life.commanded = first->at;
  if (!unit.samples.empty()) life.ends = unit.samples.back().at - ragged_end;
  return life;
}

bool is_added(const RunInfo& run, std::size_t turbine) {
  return turbine + run.added_turbines >= run.turbines();
}

bool serves_throughout(const RunInfo& run, std::size_t turbine) {
  return !is_added(run, turbine) && !run.retired_turbines.contains(static_cast<TurbineId>(turbine));
}

}  // namespace

RunInfo close_window(RunInfo run, const Archive& archive, TurbineId turbines) {
  Life all;
  if (!run.judged_from || !run.judged_until) {
    archive.read(turbines, life_of, [&](TurbineId /*turbine*/, const Life& one) {
      all.commanded = std::max(all.commanded, one.commanded);
      if (one.ends) all.ends = std::min(*one.ends, all.ends.value_or(*one.ends));
    });
  }
  TrueTime from = run.judged_from.value_or(all.commanded);
  if (const auto complete = archive.outline().losses.complete_from) {
    from = std::max(from, *complete + writers_in_step_after);
  }
  run.judged_from = from;
  run.judged_until = std::max(from, run.judged_until.value_or(all.ends.value_or(from)));
  return run;
}

std::optional<RunInfo> shorter_run(const RunInfo& run, TurbineId turbine,
                                   const UnitEvidence& unit) {
  if (serves_throughout(run, turbine)) return std::nullopt;
  RunInfo own = run;
  if (is_added(run, turbine)) own.judged_from = life_of(turbine, unit).commanded;
  if (run.retired_turbines.contains(turbine)) own.judged_until = run.retired_turbines.at(turbine);
  return own;
}

CycleRun own_window(const RunInfo& run, const Timeline& timeline) {
  // A cycle's command is noted as the next begins, so the last must have ended well inside.
  const TrueTime until = *run.judged_until - run.timing.cycle / 2;
  return {number_of(timeline.cycle_at(*run.judged_from)) + 1, number_of(timeline.cycle_at(until))};
}

CycleWindows cycle_windows(const RunInfo& run, std::vector<CycleRun> own_windows) {
  CycleWindows windows{.by_unit = std::move(own_windows)};
  std::int64_t first = 0;
  std::int64_t end = INT64_MAX;
  std::vector<std::reference_wrapper<CycleRun>> whole;
  for (std::size_t turbine = 0; turbine < windows.by_unit.size(); ++turbine) {
    if (serves_throughout(run, turbine)) whole.emplace_back(windows.by_unit[turbine]);
  }
  for (const CycleRun& own : whole) {
    first = std::max(first, own.lower());
    end = std::min(end, own.upper());
  }
  windows.common = {first, end};
  for (CycleRun& own : whole) {
    own = {first - own.lower() <= cycles_apart_in_step ? first : own.lower(),
           own.upper() - end <= cycles_apart_in_step ? end : own.upper()};
  }
  return windows;
}

}  // namespace tidal::lab
