#include "lab/check/site.hpp"

#include <algorithm>
#include <set>

namespace tidal::lab {
namespace {

// The kernel holds unsynced writes for half as long.
constexpr Duration longest_loss = 1min;

// The cycles that one node noted, in its own order. Zero stands for a new start.
using Trail = std::vector<std::pair<std::uint32_t, Cycle>>;

Trail trail_of(const UnitEvidence& evidence, ReplicaIndex index, HostId host) {
  Trail trail;
  for (const auto& decision : evidence.decisions) {
    if (decision.index == index && decision.host == host)
      trail.emplace_back(decision.order, decision.cycle);
  }
  for (const auto& event : evidence.events) {
    if (event.index == index && event.host == host && event.kind == EventKind::started) {
      trail.emplace_back(event.order, Cycle{});
    }
  }
  std::ranges::sort(trail);
  return trail;
}

// A turbine notes every cycle that it lives through, so any that it skips may be a new start.
Trail trail_of(const Notes<Sampled>& samples) {
  Trail trail;
  for (const auto& sample : samples) {
    if (!trail.empty() && sample.cycle > trail.back().second + 1) trail.emplace_back();
    trail.emplace_back(sample.order, sample.cycle);
  }
  return trail;
}

CycleSet holes_in(const Trail& trail, std::int64_t longest, bool begins_late) {
  CycleSet holes;
  std::optional<Cycle> last;
  bool reborn = false;
  for (const auto& [order, cycle] : trail) {
    if (cycle == Cycle{}) {
      reborn = true;
      continue;
    }
    if (!last && begins_late) holes += through({}, cycle);
    if (std::exchange(reborn, false) && last) {
      holes += through(*last, std::min(cycle - 1, *last + longest));
    }
    last = cycle;
  }
  if (last) holes += through(*last, *last + longest);
  return holes;
}

}  // namespace

CycleRun site_window(const UnitEvidence& evidence, const Timing& timing) {
  const auto first = std::ranges::find_if(evidence.commands, is_accepted_control);
  if (first == evidence.commands.end() || evidence.samples.empty()) return {};
  const Cycle last = evidence.samples.back().cycle;
  return {number_of(first->cycle), number_of(last) - ragged_end / timing.cycle};
}

CycleSet find_holes(const UnitEvidence& evidence, const Timing& timing, bool begins_late) {
  const std::int64_t longest = longest_loss / timing.cycle;
  CycleSet holes = holes_in(trail_of(evidence.samples), longest, begins_late);
  std::set<std::pair<ReplicaIndex, HostId>> writers;
  for (const auto& decision : evidence.decisions) writers.emplace(decision.index, decision.host);
  for (const auto& [index, host] : writers) {
    holes += holes_in(trail_of(evidence, index, host), longest, begins_late);
  }
  return holes;
}

}  // namespace tidal::lab
