// A stop may latch in a run of the turbine that the unit has yet to save, and an old disk can then
// bring back a proof that the unit accepts (core/actuator/proof.hpp). So a replica remembers such a
// latch from the samples. If the turbine restarts without it, the next base refutes the new run.
#pragma once

#include <optional>

#include "core/wire/frames.hpp"

namespace tidal {

class UnsavedLatch {
 public:
  // `known` is the last run that the unit has saved, as far as this replica knows.
  void on_sample(const SampleFrame& frame, RunId known) {
    const ActuatorFeedback& feedback = frame.sample.feedback;
    const bool is_unchecked = feedback.run == RunId{};
    const bool is_latched = feedback.latch.needs_restart();
    if (is_latched && (is_unchecked || feedback.run != known)) {
      seen_ = {stop_id_of(feedback.latch.since), known};
      shown_by_ = frame.run.turbine;
    } else if (!is_unchecked || frame.run.turbine == shown_by_) {
      seen_.reset();
    }
    is_lost_ = !is_latched;
  }

  [[nodiscard]] std::optional<LostLatch> lost() const { return is_lost_ ? seen_ : std::nullopt; }

 private:
  std::optional<LostLatch> seen_;
  Incarnation shown_by_{};
  bool is_lost_ = false;
};

}  // namespace tidal
