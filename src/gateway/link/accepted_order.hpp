// A submission that a gateway has taken and not yet answered: what all its turbines have in common.
// Each turbine's own progress is a TurbineOrder (turbine_order.hpp).
#pragma once

#include "core/unit/setpoint_state.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

struct AcceptedOrder {
  Submission submission;
  Result result;
  LocalTime submitted;
  bool has_start = false;  // the common start cycle has been chosen
  bool starts_too_far = false;
  LocalTime start_due{};             // when most of its units reach the common start cycle
  Cycle earliest_start{UINT64_MAX};  // at the units that are in step with that cycle

  [[nodiscard]] bool stops() const { return is_stop(submission.change); }
  [[nodiscard]] bool is_keyed() const {
    return submission.label && !submission.label->checks.empty();
  }

  void choose_start(const ArrayView& array, LocalTime now);
  // The start to name to one unit, whose request has this expiry.
  [[nodiscard]] Cycle start_at(const TurbineView& unit, Cycle expiry, Duration cycle_length,
                               LocalTime now) const;

  // The stops that it may undo at the turbine in this position.
  [[nodiscard]] KnownStops undoable_stops(std::size_t position, const ArrayView& array) const;

  // Call once every turbine has its result.
  Result take_result();
};

// Whether a stop that is sent on has expired; see Submission::last_cycle.
bool is_past_last_cycle(const Submission& submission, const ArrayView& array, LocalTime now);

}  // namespace tidal::gateway
