#include "core/actuator/black_box.hpp"

#include <algorithm>

namespace tidal {
namespace {

// Room for several stops, since restarts may fail one after another while no replica passes it on.
constexpr std::int64_t entries_per_stop = 2 * limits::recorded_cycles + 1;
constexpr std::int64_t max_kept = 8 * entries_per_stop;
constexpr std::int64_t shortest_round = 2 * entries_per_stop;
constexpr std::int64_t rounds_after_restart = 3;

}  // namespace

BlackBox::BlackBox(const Timing& timing)
    : recent_(limits::recorded_cycles + 1 + timing.ride_through / timing.cycle) {
  kept_.reserve(max_kept);
}

void BlackBox::record(const BlackBoxEntry& entry) {
  const Cycle cycle = entry.cycle;
  const Latch& latch = entry.latch;
  if (latch.needs_restart() && latch.since + limits::recorded_cycles > keep_until_) {
    begin_recording(latch.since);
  }
  if (cycle <= keep_until_) keep(entry);
  recent_[cycle.value % recent_.size()] = entry;

  const std::int64_t round = std::max<std::int64_t>(std::ssize(kept_), shortest_round);
  if (latch.needs_restart()) repeat_until_ = cycle + rounds_after_restart * round;
  if (cycle > repeat_until_) kept_.clear();
}

std::optional<BlackBoxEntry> BlackBox::next() {
  if (next_ >= kept_.size()) next_ = 0;
  if (kept_.empty()) return std::nullopt;
  return kept_[next_++];
}

void BlackBox::begin_recording(Cycle since) {
  for (auto offset = -limits::recorded_cycles; offset <= limits::recorded_cycles; ++offset) {
    const BlackBoxEntry& earlier = recent_[(since + offset).value % recent_.size()];
    if (earlier.cycle - since == offset && earlier.cycle > keep_until_) keep(earlier);
  }
  keep_until_ = since + limits::recorded_cycles;
}

void BlackBox::keep(const BlackBoxEntry& entry) {
  if (std::ssize(kept_) == max_kept) {
    kept_.erase(kept_.begin());
    if (next_ > 0) --next_;
  }
  kept_.push_back(entry);
}

}  // namespace tidal
