#include "core/actuator/black_box.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

constexpr std::int64_t shortest_round = 2 * BlackBox::dense_entries;
constexpr std::int64_t rounds_after_restart = 3;
constexpr std::int64_t signals_per_report = decltype(SignalReport::recorded)::capacity;
constexpr std::int32_t resting_speed_urad_s = 10'000;

// What is recorded in every cycle must still be there when a ride-through ends in a latched stop.
std::int64_t recent_cycles(const Timing& timing) {
  return limits::recorded_cycles + 1 + timing.ride_through / timing.cycle;
}

std::int64_t coarse_cycles(const Timing& timing) {
  return std::max<std::int64_t>(BlackBox::coarse_period / timing.cycle, 1);
}

std::int64_t samples_per_entry(bool has_signals, bool is_in_group) {
  if (has_signals) return limits::report_period_cycles / signals_per_report;
  return is_in_group ? 3 : 1;
}

}  // namespace

BlackBox::RecentCycles::RecentCycles(std::int64_t size, std::int64_t step_cycles, bool has_signals)
    : step(static_cast<std::uint64_t>(step_cycles)),
      entries(static_cast<std::size_t>(size)),
      signals(has_signals ? entries.size() : 0) {}

void BlackBox::RecentCycles::add(const BlackBoxEntry& entry, const SignalValues* values) {
  if (!takes(entry.cycle)) return;
  entries[slot_of(entry.cycle)] = entry;
  if (values != nullptr) signals[slot_of(entry.cycle)] = *values;
}

BlackBox::BlackBox(const Timing& timing, bool has_signals, bool is_in_group)
    : every_cycle_(recent_cycles(timing), 1, has_signals),
      every_second_(lead_in_entries + recent_cycles(timing) / coarse_cycles(timing) + 1,
                    coarse_cycles(timing), has_signals),
      samples_per_entry_(samples_per_entry(has_signals, is_in_group)) {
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
  if (!latch.needs_restart()) run_down_until_ = {};
  if (cycle <= keep_until_ || (cycle <= run_down_until_ && every_second_.takes(cycle))) {
    keep(entry, signals);
    const std::int64_t speed_urad_s = entry.sensors.rotor_speed_urad_s;
    if (cycle >= keep_until_ && std::abs(speed_urad_s) < resting_speed_urad_s) run_down_until_ = {};
  }
  every_cycle_.add(entry, signals);
  every_second_.add(entry, signals);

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
  keep_until_ = last_kept_ = kept_.back().cycle;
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
  const auto step = static_cast<std::int64_t>(every_second_.step);
  const std::int64_t first_dense = since - Cycle{} - limits::recorded_cycles;
  const std::int64_t last_second = (first_dense - 1) / step;
  for (auto second = std::max<std::int64_t>(last_second - lead_in_entries, 0) + 1;
       second <= last_second; ++second) {
    keep_from(every_second_, Cycle{} + second * step, last_kept_);
  }
  for (auto offset = -limits::recorded_cycles; offset <= limits::recorded_cycles; ++offset) {
    keep_from(every_cycle_, since + offset, keep_until_);
  }
  keep_until_ = since + limits::recorded_cycles;
  run_down_until_ = keep_until_ + most_run_down_entries * step;
}

// Unless the turbine slept through that cycle, or it is no later than `after`.
void BlackBox::keep_from(const RecentCycles& recent, Cycle cycle, Cycle after) {
  const std::size_t slot = recent.slot_of(cycle);
  if (recent.entries[slot].cycle != cycle || cycle <= after) return;
  keep(recent.entries[slot], recent.signals.empty() ? nullptr : &recent.signals[slot]);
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
  last_kept_ = entry.cycle;
  if (signals != nullptr) kept_signals_.push_back(*signals);
}

}  // namespace tidal
