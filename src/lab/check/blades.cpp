// A turbine that must stand still turns its blades out of the flow, and keeps them there: under a
// lock (P8), in a safe stop (P6) and on an operator's order (P3). This is taken from the measured
// pitch, and not from what was commanded.
#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "lab/check/promises.hpp"
#include "plant/simulated_device.hpp"

namespace tidal::lab {
namespace {

constexpr std::int32_t feathered_mdeg = 90'000;
// This near to feather, a drive may move less than a count in a cycle.
constexpr std::int32_t settled_mdeg = 10;

// The cycles in which the turbine obeyed a command that was decided under an order to stop, or
// while its locks awaited confirmation.
CycleSet ordered_to_stop(const AnalyzedRun& run, const CycleSet& obeyed) {
  if (!run.info.is_experiment()) return {};
  CycleSetBuilder stopped;
  for (const GenerationLog& generation : run.generations) {
    for (const HistoryStep& step : generation.steps) {
      const Stepped& record = *step.record;
      if (!record.setpoints.run || holds(generation.held, record.cycle)) stopped.add(record.cycle);
    }
  }
  return stopped.finish() & obeyed;
}

// A device answers late, and its pitch moves in steps and never reads exactly 90 degrees. So it is
// judged over each second in which it had to stand still, and only by good readings.
void check_real_blades(const AnalyzedRun& run, Findings& findings) {
  constexpr std::int32_t nearly_feathered_mdeg = 85'000;
  const SampleRecord* first = nullptr;
  for (const SampleRecord& sample : run.evidence.samples) {
    const bool is_locked = !sample.locks.held.empty();
    const bool is_good = !sample.sensors.is_suspect(standard_input::pitch);
    const bool is_stopped = sample.latched_stop != Cycle{} && !sample.is_turned_for_test;
    if (!is_good || (!is_locked && !is_stopped)) {
      first = nullptr;
    } else if (first == nullptr) {
      first = &sample;
    } else if (run.info.timing.cycle * (sample.cycle - first->cycle) >= 1s) {
      const std::int32_t from = std::exchange(first, &sample)->sensors.pitch_mdeg;
      const std::int32_t to = sample.sensors.pitch_mdeg;
      findings.expect(to > from || to >= nearly_feathered_mdeg,
                      is_locked ? PromiseId::p8 : PromiseId::p6, sample.cycle,
                      "not feathering: in a second its pitch went from {} to {} mdeg", from, to);
    }
  }
}

void check_model_blades(const AnalyzedRun& run, TypeTag tag, Findings& findings) {
  const TurbineType& type = run.types.of(tag);
  const CycleSet obeyed = cycles_where(run.evidence.commands, is_accepted_control);
  const CycleSet ordered = ordered_to_stop(run, obeyed);
  const CycleSet let_run = obeyed - ordered;
  const RecordList<SampleRecord>& samples = run.evidence.samples;
  // A pitch that is measured only every few cycles shows a cycle's move that much later.
  const Duration update = type.signals.empty() ? 1ns : SimulatedDevice::plc_update;
  const auto lag = static_cast<std::size_t>((update - 1ns) / run.info.timing.cycle);
  // Blades that were turning into the flow go on for a moment, since their drive lags.
  const Ratings& rated = type.ratings;
  const auto reversal_cycles =
      static_cast<std::size_t>(std::ceil(3 * rated.pitch_lag_s() / in_s(run.info.timing.cycle)));
  const double overrun_mdeg =
      1e3 * rated.pitch_rate_deg_s * (rated.pitch_lag_s() + in_s(update + run.info.timing.cycle));
  struct FeatheringSpan {
    std::size_t first = 0;
    std::size_t end = 0;
  };
  std::map<PromiseId, FeatheringSpan> spans;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const SampleRecord& last = samples[index - 1];
    const SampleRecord& next = samples[index];
    if (next.cycle != last.cycle + 1 || next.type != tag) continue;
    const auto expect_feathering = [&](PromiseId promise, std::string_view when) {
      auto& [first, end] = spans[promise];
      if (std::exchange(end, index + 1) != index) first = index;
      if (index - first < 2 * lag) return;
      const std::int32_t from = samples[index - 1 - lag].sensors.pitch_mdeg;
      const std::int32_t to = next.sensors.pitch_mdeg;
      const auto reach = static_cast<std::int64_t>(2 * lag + reversal_cycles);
      const bool is_reversing = intersects(let_run, through(last.cycle - reach - 1, last.cycle)) &&
                                index - first < 2 * lag + reversal_cycles &&
                                to >= samples[first - 1].sensors.pitch_mdeg - overrun_mdeg;
      const bool is_settling = to == from && to >= feathered_mdeg - settled_mdeg;
      findings.expect(to > from || is_settling || is_reversing, promise, last.cycle,
                      "driven {}: its pitch went from {} to {} mdeg", when, from, to);
    };
    if (!last.locks.held.empty()) expect_feathering(PromiseId::p8, "while locked");
    if (holds(let_run, last.cycle)) continue;  // the blades may follow before the next sample
    if (last.latched_stop != Cycle{}) expect_feathering(PromiseId::p6, "in a safe stop");
    if (holds(ordered, last.cycle - 1)) expect_feathering(PromiseId::p3, "under an order to stop");
  }
}

}  // namespace

void check_blades(const AnalyzedRun& run, Findings& findings) {
  // A real turbine always records its measurements. A model does only if signals are declared.
  if (run.info.kind == RunKind::site && !run.evidence.measurements.empty()) {
    return check_real_blades(run, findings);
  }
  std::set<TypeTag> tags;
  for (const SampleRecord& sample : run.evidence.samples) tags.insert(sample.type);
  for (const TypeTag tag : tags) check_model_blades(run, tag, findings);
}

}  // namespace tidal::lab
