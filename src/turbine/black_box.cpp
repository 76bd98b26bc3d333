#include "turbine/black_box.hpp"

namespace tidal {
namespace {

// Room for two stops, since a restart may fail at once.
constexpr std::int64_t most_kept = 2 * (2 * limits::recorded_cycles + 1);
constexpr std::int64_t rounds_after_restart = 3;

}  // namespace

BlackBox::BlackBox() { kept_.reserve(most_kept); }

void BlackBox::record(const Moment& moment) {
  const Cycle cycle = moment.cycle;
  if (moment.latch.since == cycle) {
    for (std::int64_t back = limits::recorded_cycles; back > 0; --back) {
      const Moment& earlier = recent_[(cycle - back).value % recent_.size()];
      if (cycle - earlier.cycle == back && earlier.cycle > keep_until_) keep(earlier);
    }
    keep_until_ = cycle + limits::recorded_cycles;
  }
  if (cycle <= keep_until_) keep(moment);
  recent_[cycle.value % recent_.size()] = moment;

  if (moment.latch.is_set()) repeat_until_ = cycle + rounds_after_restart * most_kept;
  if (cycle > repeat_until_) kept_.clear();
}

std::optional<Moment> BlackBox::next() {
  if (next_ >= kept_.size()) next_ = 0;
  if (kept_.empty()) return std::nullopt;
  return kept_[next_++];
}

void BlackBox::keep(const Moment& moment) {
  if (std::ssize(kept_) == most_kept) {
    kept_.erase(kept_.begin());
    if (next_ > 0) --next_;
  }
  kept_.push_back(moment);
}

}  // namespace tidal
