#include "lab/check/timeline.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

// A smaller jump is a clock being stepped, and the cycles that it skips are owed.
constexpr Duration shortest_leap = 1min;

}  // namespace

CycleTimeline::CycleTimeline(const RecordList<SampleRecord>& samples, Duration cycle_length)
    : cycle_length_(cycle_length) {
  marks_.reserve(samples.size());
  for (const auto& sample : samples) {
    CycleStart mark{sample.cycle, sample.at - sample.late, &sample};
    if (!marks_.empty()) {
      const CycleStart& last = marks_.back();
      if (mark.cycle <= last.cycle) continue;  // P1 reports it
      mark.start = std::max(mark.start, last.start);
      const Cycle expected = last.cycle + 1 + (mark.start - last.start) / cycle_length;
      if (mark.cycle - expected > shortest_leap / cycle_length) {
        leaps_ += through(expected, mark.cycle - 1);
      }
    }
    marks_.push_back(mark);
  }
  if (marks_.empty()) marks_.emplace_back();
}

Cycle CycleTimeline::cycle_at(TrueTime time) const {
  const auto next = std::ranges::upper_bound(marks_, time, {}, &CycleStart::start);
  if (next == marks_.begin()) {
    const std::int64_t back = (next->start - time + cycle_length_ - 1ns) / cycle_length_;
    return next->cycle - std::min(back, number_of(next->cycle));
  }
  const CycleStart& last = *std::prev(next);
  const Cycle counted_on = last.cycle + (time - last.start) / cycle_length_;
  return next == marks_.end() ? counted_on : std::min(counted_on, next->cycle - 1);
}

TrueTime CycleTimeline::start_of(Cycle cycle) const {
  const CycleStart& mark = mark_near(cycle);
  return mark.start + cycle_length_ * (cycle - mark.cycle);
}

const SampleRecord* CycleTimeline::sample_of(Cycle cycle) const {
  const CycleStart& mark = mark_near(cycle);
  return mark.cycle == cycle ? mark.sample : nullptr;
}

// The last mark at or before the cycle, or else the first.
const CycleTimeline::CycleStart& CycleTimeline::mark_near(Cycle cycle) const {
  const auto next = std::ranges::upper_bound(marks_, cycle, {}, &CycleStart::cycle);
  return next == marks_.begin() ? *next : *std::prev(next);
}

}  // namespace tidal::lab
