#include "lab/check/ending.hpp"

namespace tidal::lab {
namespace {

// A turbine is commanded, and a unit whole, at the end if it was so in one of this many cycles.
constexpr std::int64_t closing_cycles = 5;

// It was whole after every injected fault had ended, and stayed so until a stall struck it.
bool whole_until_stalled(const UnitRun& run, const CycleSet& whole) {
  if (whole.empty() || run.info.kind == RunKind::simulation) return false;
  const Cycle last_whole = last_of(*whole.rbegin());
  const CycleRun lapse = through(last_whole - discovery_cycles, last_whole + 2);
  bool struck = false;
  for (const auto& fault : run.faults) {
    const CycleRun cycles = cycles_of(fault, run.timeline);
    if (fault.kind == FaultKind::machine_stall) {
      struck = struck || intersects(CycleSet{lapse}, cycles);
    } else if (last_of(cycles) >= last_whole) {
      return false;
    }
  }
  return struck;
}

}  // namespace

Ending judge_ending(const UnitRun& run, const CycleSet& served, const Service& service,
                    const Wholeness& wholeness) {
  const CycleRun closing{run.window.upper() - closing_cycles, run.window.upper()};
  const CycleSet whole =
      wholeness.cycles(0) & wholeness.cycles(1) & wholeness.cycles(2) & run.window;
  Ending ending{.stopped = service.stopped_at_end,
                .commanded = !service.stopped_at_end && intersects(served, closing),
                .whole = intersects(whole, closing)};
  ending.stalled = !(ending.commanded && ending.whole) &&
                   (ending.commanded || service.excuse_at_end == Excuse::machine_stalls) &&
                   (ending.whole || whole_until_stalled(run, whole));
  return ending;
}

}  // namespace tidal::lab
