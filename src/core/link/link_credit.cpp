#include "core/link/link_credit.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

// Samples or votes that are longer than the planner expected could take all the credit for ever.
// A replica must still be able to catch up, so one frame is allowed after this many cycles.
// Bulk has a count of its own, since a flood of answers must not keep reports from a gateway.
constexpr double longest_starvation_cycles = 4;

constexpr double reserved_cycles = 50;     // the usual ride-through
constexpr double deepest_debt_frames = 3;  // one unit's search
constexpr double frame_bytes = limits::datagram_bytes;

}  // namespace

LinkCredit::LinkCredit(LinkBudget budget, Duration cycle, int saved_cycles)
    : budget_(budget), cycle_(std::max(cycle, 1ns)), saved_cycles_(saved_cycles) {}

// An oscillator may jump either way.
void LinkCredit::refill(LocalTime now, double bulk_share) {
  const Duration passed = std::max(now - std::exchange(refilled_at_, now), 0ns);
  const double cycles = in_s(passed) / in_s(cycle_);
  const double earned = bytes_ + cycles * budget_.bytes;
  bytes_ = std::min(earned, saved_cycles_ * budget_.bytes);
  reserve_bytes_ = std::min(reserve_bytes_ + earned - bytes_, reserved_cycles * budget_.bytes);
  datagrams_ = std::min(datagrams_ + cycles * budget_.datagrams, saved_cycles_ * budget_.datagrams);
  bulk_bytes_ =
      std::min(bulk_bytes_ + cycles * bulk_share * budget_.bytes, saved_cycles_ * budget_.bytes);
  starved_cycles_ += cycles;
  cycles_without_bulk_ += cycles;
}

bool LinkCredit::allows(RowClass row_class) const {
  if (budget_ == LinkBudget{} || row_class == RowClass::cyclic) return true;
  if (row_class == RowClass::recording) {
    // What earlier cycles have saved is for bursts of reports and for repairs.
    const double earlier_cycles = saved_cycles_ - 1;
    return std::min(bytes_, bulk_bytes_) > earlier_cycles * budget_.bytes &&
           datagrams_ > earlier_cycles * budget_.datagrams;
  }
  if (is_bulk(row_class) && bulk_bytes_ <= 0) return false;
  if (bytes_ > 0 && datagrams_ > 0) return true;
  const double cycles_for_a_frame = frame_bytes / budget_.bytes;
  const double starved = is_bulk(row_class) ? cycles_without_bulk_ : starved_cycles_;
  return starved >= longest_starvation_cycles * std::max(cycles_for_a_frame, 1.0);
}

bool LinkCredit::allows_copy(std::size_t bytes) const {
  return budget_ == LinkBudget{} || (bytes_ >= static_cast<double>(bytes) && datagrams_ > 0);
}

bool LinkCredit::draw_on_reserve() {
  if (reserve_bytes_ < frame_bytes) return false;
  reserve_bytes_ -= frame_bytes;
  bytes_ += frame_bytes;
  bulk_bytes_ += frame_bytes;
  datagrams_ += 1;
  return true;
}

// Cyclic frames run up a debt of one frame at most, so long samples hold nothing up for long.
void LinkCredit::spend(std::size_t bytes, RowClass row_class) {
  const auto take = [&](double& credit, double cost, double of_a_frame) {
    const double least = std::min(credit, -of_a_frame);
    credit = row_class == RowClass::cyclic ? std::max(credit - cost, least) : credit - cost;
  };
  take(bytes_, static_cast<double>(bytes), frame_bytes);
  take(datagrams_, 1, 1);
  if (is_bulk(row_class)) bulk_bytes_ -= static_cast<double>(bytes);
  if (row_class == RowClass::cyclic) return;
  starved_cycles_ = 0;
  if (is_bulk(row_class)) cycles_without_bulk_ = 0;
  bytes_ = std::max(bytes_, -deepest_debt_frames * frame_bytes);
  datagrams_ = std::max(datagrams_, -deepest_debt_frames);
}

}  // namespace tidal
