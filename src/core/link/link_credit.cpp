#include "core/link/link_credit.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

// Samples or votes that are longer than the planner expected could take all the credit for ever.
// A replica must still be able to catch up, so one frame is allowed after this many cycles.
constexpr double longest_starvation_cycles = 4;

}  // namespace

LinkCredit::LinkCredit(LinkBudget budget, Duration cycle, int saved_cycles)
    : budget_(budget), cycle_(std::max(cycle, 1ns)), saved_cycles_(saved_cycles) {}

// An oscillator may jump either way.
void LinkCredit::refill(LocalTime now) {
  const Duration passed = std::max(now - std::exchange(refilled_at_, now), 0ns);
  const double cycles = in_s(passed) / in_s(cycle_);
  bytes_ = std::min(bytes_ + cycles * budget_.bytes, saved_cycles_ * budget_.bytes);
  datagrams_ = std::min(datagrams_ + cycles * budget_.datagrams, saved_cycles_ * budget_.datagrams);
  starved_cycles_ += cycles;
}

bool LinkCredit::allows_frame() const {
  if (budget_ == LinkBudget{} || (bytes_ > 0 && datagrams_ > 0)) return true;
  const double cycles_for_a_frame = double{limits::datagram_bytes} / budget_.bytes;
  return starved_cycles_ >= longest_starvation_cycles * std::max(cycles_for_a_frame, 1.0);
}

bool LinkCredit::allows_copy(std::size_t bytes) const {
  return budget_ == LinkBudget{} || (bytes_ >= static_cast<double>(bytes) && datagrams_ > 0);
}

// The debt is at most one frame, so a cycle of long samples holds nothing up beyond the next.
void LinkCredit::spend(std::size_t bytes, bool was_allowed) {
  bytes_ = std::max(bytes_ - static_cast<double>(bytes), -double{limits::datagram_bytes});
  datagrams_ = std::max(datagrams_ - 1, -1.0);
  if (was_allowed) starved_cycles_ = 0;
}

}  // namespace tidal
