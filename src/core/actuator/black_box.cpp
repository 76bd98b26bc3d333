#include "core/actuator/black_box.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

constexpr std::int64_t shortest_round = 2 * BlackBox::entries_per_stop;
constexpr std::int64_t rounds_after_restart = 3;
constexpr std::int64_t signals_per_report = decltype(SignalReport::recorded)::capacity;

}  // namespace

BlackBox::BlackBox(const Timing& timing, bool has_signals)
    : recent_(limits::recorded_cycles + 1 + timing.ride_through / timing.cycle),
      recent_signals_(has_signals ? recent_.size() : 0),
      samples_per_entry_(has_signals ? limits::report_period_cycles / signals_per_report : 1) {
  kept_.reserve(max_kept);
  if (has_signals) kept_signals_.reserve(max_kept);
}

void BlackBox::record(const BlackBoxEntry& entry, bool had_majority, const SignalValues* signals) {
  had_majority_ = had_majority;
  if (std::exchange(has_sent_first_unheard_, false) && had_majority) ++heard_;

  const Cycle cycle = entry.cycle;
  const Latch& latch = entry.latch;
  if (latch.needs_restart() && latch.since + limits::recorded_cycles > keep_until_) {
    begin_recording(latch.since);
  }
  if (cycle <= keep_until_) keep(entry, signals);
  recent_[cycle.value % recent_.size()] = entry;
  if (signals != nullptr) recent_signals_[cycle.value % recent_.size()] = *signals;

  if (latch.needs_restart()) repeat_until_ = cycle + repeated_cycles();
  if (cycle > repeat_until_ && heard_ == kept_.size()) {
    kept_.clear();
    kept_signals_.clear();
    heard_ = 0;
    has_dropped_handed_over_ |= std::exchange(handed_over_, 0) > 0;
  }
}

std::int64_t BlackBox::repeated_cycles() const {
  return rounds_after_restart * samples_per_entry_ *
         std::max<std::int64_t>(std::ssize(kept_), shortest_round);
}

bool BlackBox::hand_over(Recording& batch) {
  if (has_dropped_handed_over_) {
    batch.entries.clear();
    batch.signals.clear();
  }
  for (; handed_over_ < kept_.size() && batch.entries.size() < batch.entries.capacity();
       ++handed_over_) {
    batch.entries.push_back(kept_[handed_over_]);
    if (handed_over_ < kept_signals_.size()) batch.signals.push_back(kept_signals_[handed_over_]);
  }
  return std::exchange(has_dropped_handed_over_, false);
}

void BlackBox::resume(const Recording& stored, std::size_t measurements) {
  const auto fits = [&](const SignalValues& one) { return one.inputs.count() == measurements; };
  if (stored.entries.empty() || std::ssize(stored.entries) > max_kept ||
      stored.signals.size() != (measurements > 0 ? stored.entries.size() : 0) ||
      !std::ranges::all_of(stored.signals, fits)) {
    has_dropped_handed_over_ = !stored.entries.empty();
    return;
  }
  kept_.assign(stored.entries.begin(), stored.entries.end());
  kept_signals_.assign(stored.signals.begin(), stored.signals.end());
  handed_over_ = kept_.size();
  keep_until_ = kept_.back().cycle;
  repeat_until_ = keep_until_ + repeated_cycles();
}

bool BlackBox::has_room() const { return std::cmp_less_equal(kept_.size() - heard_, max_unheard); }

std::optional<BlackBoxEntry> BlackBox::next() {
  if (next_ >= kept_.size()) next_ = 0;
  if (kept_.empty() || ++samples_ % samples_per_entry_ != 0) return std::nullopt;
  const std::size_t sent = had_majority_ && heard_ < kept_.size() ? heard_ : next_++;
  has_sent_first_unheard_ = sent == heard_;
  sent_ = sent;
  return kept_[sent];
}

void BlackBox::begin_recording(Cycle since) {
  // The replicas may have died with the last entries that they heard, before their next report.
  heard_ -= std::min<std::size_t>(heard_, limits::report_period_cycles);
  for (auto offset = -limits::recorded_cycles; offset <= limits::recorded_cycles; ++offset) {
    const std::size_t slot = (since + offset).value % recent_.size();
    const BlackBoxEntry& earlier = recent_[slot];
    const SignalValues* signals = recent_signals_.empty() ? nullptr : &recent_signals_[slot];
    if (earlier.cycle - since == offset && earlier.cycle > keep_until_) keep(earlier, signals);
  }
  keep_until_ = since + limits::recorded_cycles;
}

void BlackBox::keep(const BlackBoxEntry& entry, const SignalValues* signals) {
  if (std::ssize(kept_) == max_kept) {
    kept_.erase(kept_.begin());
    if (signals != nullptr) kept_signals_.erase(kept_signals_.begin());
    if (next_ > 0) --next_;
    if (heard_ > 0) --heard_;
    if (handed_over_ > 0) --handed_over_;
  }
  kept_.push_back(entry);
  if (signals != nullptr) kept_signals_.push_back(*signals);
}

}  // namespace tidal
