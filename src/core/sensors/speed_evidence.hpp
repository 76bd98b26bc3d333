// What the other signals say about the rotor's speed, on whose reading control depends most.
//
// A broken wire reads as a rotor at rest. The law then drops the load and turns the blades into the
// flow, so the rotor runs away. A frozen reading in calm water leaves the law content, and nothing
// moves but the flow. Neither need break a rule about the reading alone.
// journal/readings-and-stops.md has the trials behind the limits.
#pragma once

#include <optional>

#include "core/sensors/signal_set.hpp"

namespace tidal {

[[nodiscard]] bool shows_rest(const InputMeasurements& all);
// Whether the blades are turned so far that no flow drives the rotor at a working speed.
[[nodiscard]] bool shows_idle_blades(const InputMeasurements& all);

class SpeedEvidence {
 public:
  explicit SpeedEvidence(const SignalSet& signals);

  // Call this once for each sample. The answers below are for the last one.
  void observe(const InputMeasurements& all, const OutputCounts& demands, Duration elapsed);

  // The brake is off, the blades are at work and the flow is strong. Then only the generator slows
  // the rotor much, so its speed cannot fall by more than this.
  [[nodiscard]] bool is_driven() const { return is_driven_; }
  [[nodiscard]] double deepest_fall_rad_s(Duration within) const;

  // It is driven, and yet shows rest.
  [[nodiscard]] bool has_fallen_to_rest() const {
    return was_turning_ && !may_be_stalled_ && at_rest_for_.has_value();
  }
  // It is driven, and stays at rest, or at a low speed at which neither pitch nor load holds it.
  [[nodiscard]] bool fails_to_start(Duration patience) const;

  // It has not changed, though the mean flow has, by more than pitch and torque make up for.
  [[nodiscard]] bool ignores_the_flow() const { return ignores_the_flow_; }
  // It has not changed, though the generator makes far more power for its torque.
  [[nodiscard]] bool is_outrun() const { return std::max(outrun_for_, belied_for_) >= lag_; }

 private:
  // An input's resolution is the least by which it has been seen to change.
  struct SeenSteps {
    std::optional<std::int32_t> last;
    double least = INT32_MAX;

    bool has_changed_to(std::int32_t counts);
  };
  struct WorkingPoint {
    double flow_mm_s = 0;
    std::int32_t pitch_mdeg = 0;
  };

  void watch_rest(const InputMeasurements& all, const OutputCounts& demands, Duration step);
  void watch_dawdling(const InputMeasurements& all, const OutputCounts& demands, Duration step);
  void watch_steadiness(const InputMeasurements& all, const OutputCounts& demands, Duration step);
  void watch_flow(const InputMeasurements& all, Duration step);
  void watch_power(const InputMeasurements& all, Duration step);
  void watch_generator(const InputMeasurements& all, const OutputCounts& demands, Duration step);
  [[nodiscard]] double unresolved_share(const InputMeasurements& all) const;
  [[nodiscard]] double strong_flow_m_s() const;

  Ratings rated_;
  Duration lag_;  // by which one input may show a change later than another
  WorkingPoint last_good_;
  bool is_driven_ = false;
  bool was_turning_ = false;
  bool may_be_stalled_ = false;  // by its load
  std::optional<Duration> at_rest_for_;
  double dawdles_at_rad_s_ = 0;
  Duration dawdled_for_{};

  SeenSteps speed_steps_;
  SeenSteps flow_steps_;
  std::optional<double> mean_flow_mm_s_;
  double flow_scatter_mm_s_ = 0;
  std::int32_t torque_then_nm_ = 0;
  Duration steady_for_{};
  WorkingPoint settled_;
  bool ignores_the_flow_ = false;
  double settled_power_w_ = 0;
  Duration outrun_for_{};
  double belied_at_rad_s_ = 0;
  double least_power_w_ = 0;  // since the generator began to belie the speed
  Duration belied_for_{};
};

}  // namespace tidal
