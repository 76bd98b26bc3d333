#include "gateway/link/accepted_order.hpp"

#include <algorithm>

namespace tidal::gateway {

void AcceptedOrder::choose_start(const ArrayView& array, LocalTime now) {
  has_start = true;
  if (submission.turbines.size() == 1 && submission.start == Cycle{}) return;
  const std::vector<Cycle> cycles = array.cycles(now);
  result.start = start_for(submission, cycles, array.horizon_cycles());
  const Cycle common = common_cycle(submission, cycles);
  // A client's guess of the cycle may be a little ahead of this gateway's.
  starts_too_far = result.start > common + (furthest_start_cycles + 2);
  const bool is_to_come = result.start > common && !starts_too_far;
  start_due = now + array.cycle_length() * (is_to_come ? result.start - common : 0);
}

// To a unit that is far from the others the common cycle means nothing, so it is given the one of
// its own that follows that moment. Two cycles cover its phase and the error in a guess of its
// cycle. So is one that is only a little behind, if it would let the request expire first.
Cycle AcceptedOrder::start_at(const TurbineView& unit, Cycle expiry, Duration cycle_length,
                              LocalTime now) const {
  const Cycle own = unit.cycle + unit.cycle_lag;  // at most, so that no start is early
  const Cycle common = result.start;
  const bool is_in_reach = common <= std::max(own + lifetime_cycles, expiry);
  if (start_due > now && (!is_in_reach || std::abs(common - own) > far_apart_cycles)) {
    return own + ((start_due - now) / cycle_length + 2);
  }
  return is_in_reach ? common : Cycle{};
}

// An order that names its stops is held to them, as it may have waited elsewhere. A retry may
// arrive long after its first attempt, so its arrival shows nothing. But an order to run that names
// the revision it saw and its generation meets any later stop as a conflict.
KnownStops AcceptedOrder::undoable_stops(std::size_t position, const ArrayView& array) const {
  if (position < submission.known_stops.size()) return submission.known_stops[position];
  const bool is_conditional = submission.change.run && !submission.seen.empty();
  if (!is_first_attempt(submission) && !is_conditional) return {};
  return array.known_stops(submission.turbines[position], submission.arrived.value_or(submitted));
}

// Each gateway that gets a labelled order chooses a start for it. The first choice counts.
Result AcceptedOrder::take_result() {
  if (submission.label && submission.start == Cycle{})
    result.start = std::min(result.start, earliest_start);
  return std::move(result);
}

// The other units stand in for one that is unheard.
bool is_past_last_cycle(const Submission& submission, const ArrayView& array, LocalTime now) {
  if (!submission.last_cycle) return false;
  const TurbineId first = submission.turbines.front();
  const Cycle own = array.turbine(first, now).cycle;
  return (own != Cycle{} ? own : array.cycles(now)[first]) > *submission.last_cycle;
}

}  // namespace tidal::gateway
