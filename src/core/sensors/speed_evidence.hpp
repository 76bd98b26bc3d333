// A second opinion on the rotor's speed, on whose reading control depends most.
//
// A reading that freezes or fails low makes a law drop the load and turn the blades into the flow.
// The rotor then runs away in less time than a slow sensor takes to measure again, so no rule about
// the reading alone can be both quick and right.
//
// So the speed is also *reckoned*: a model of the rotor carries it forward from the last evidence.
// Evidence is a loaded generator, whose power over torque is a speed, or else a reading that moves
// and is not far below the reckoning. The model is rough, so when it alone says that the rotor is
// too fast, that stops nothing. The rotor is *restrained*, with pitch and load, until the generator
// has borne the reading out or shown it to be too low.
//
// journal/reckoned-speed.md has the trials behind the limits.
#pragma once

#include <optional>

#include "core/sensors/recent_range.hpp"
#include "core/sensors/signal_set.hpp"

namespace tidal {

[[nodiscard]] bool shows_rest(const InputMeasurements& all);
// Whether the blades are turned so far that no flow drives the rotor at a working speed.
[[nodiscard]] bool shows_idle_blades(const InputMeasurements& all);

// What a rotor needs, whatever the law says, while it may be running away unseen.
struct Restraint {
  double least_torque_nm = 0;
  double least_pitch_deg = 0;
};

class SpeedEvidence {
 public:
  explicit SpeedEvidence(const SignalSet& signals);

  // Call this once for each sample. The answers below are for the last one.
  void observe(const InputMeasurements& all, const OutputCounts& demands, Duration elapsed);

  // The brake is off, the blades are at work and the flow is strong. Then only the generator slows
  // the rotor much, so its speed cannot fall by more than this.
  [[nodiscard]] bool is_driven() const { return is_driven_; }
  [[nodiscard]] double deepest_fall_rad_s(Duration within) const;

  // Generator and reckoning were both far above the reading, whenever that may have been measured.
  // Or a long restraint has not borne it out.
  [[nodiscard]] bool is_too_low() const { return is_too_low_; }
  // It left the reckoning by a fall of its own.
  [[nodiscard]] bool has_dropped() const { return has_dropped_; }
  // It has kept one value, while the rotor's speed has changed by more than its sensor can miss.
  [[nodiscard]] bool should_have_moved() const { return should_have_moved_; }
  // It stays at rest, or far below the reckoning, though a strong flow drives the rotor.
  [[nodiscard]] bool fails_to_start(Duration patience) const;
  [[nodiscard]] const std::optional<Restraint>& restraint() const { return restraint_; }

  [[nodiscard]] bool is_more_than_noise(double from_urad_s, double to_urad_s) const;

 private:
  // One standard input, in its standard unit. A bad value proves nothing either way, so the last
  // good one stands for it.
  struct WatchedInput {
    Duration update{};
    Duration lag{};  // how long ago the value may have been true
    double value = 0;
    double change = 0;       // in this sample
    double step = 0;         // the least change so far, which is taken for its resolution
    double mean_change = 0;  // of late
    bool is_good = false;
    bool has_been_good = false;

    void take(const Measurement& measurement, double in_unit);
  };
  struct SteadyPoint {
    double torque_nm = 0;
    double power_w = 0;
    double flow_m_s = 0;
    double pitch_deg = 0;
  };

  void start_from_the_reading();
  void run_model(Duration step);
  void calibrate_flow(Duration step);
  void weigh_reading();
  void weigh_generator(Duration step);
  void watch_steadiness(Duration step);
  void watch_start(const OutputCounts& demands, Duration step);
  void restrain(const OutputCounts& demands, Duration step);
  [[nodiscard]] bool has_water_changed() const;

  [[nodiscard]] double water_nm_at(double speed_rad_s) const;
  [[nodiscard]] double reading_rad_s() const;
  [[nodiscard]] double reckoned_rad_s() const { return model_rad_s_ + model_error_rad_s_; }
  [[nodiscard]] double generator_rad_s(double torque_nm) const;
  [[nodiscard]] bool is_generator_loaded() const;
  [[nodiscard]] Duration generator_lag() const;
  [[nodiscard]] double resolution_rad_s() const;
  [[nodiscard]] double telling_rad_s() const;
  [[nodiscard]] double tolerance_rad_s() const;
  [[nodiscard]] double strong_flow_m_s() const;

  Ratings rated_;
  std::array<WatchedInput, standard_input::count> inputs_{};
  double load_nm_ = 0;  // the generator's torque, as demanded

  double flow_scale_ = 1;  // from the meter's flow to the rotor's
  double model_rad_s_ = 0;
  double model_error_rad_s_ = 0;     // by the last evidence
  double earlier_error_rad_s_ = 0;   // before the reading last moved, in case that was a spike
  double measured_error_rad_s_ = 0;  // by the generator's
  double moved_to_rad_s_ = 0;        // the reading, when it last moved by more than noise
  double fading_work_ = 0;      // torque times speed, which falls no faster than a smoothed power
  double witnessed_rad_s_ = 0;  // the generator's speed, which only a live power can raise

  // These three cover the generator's lag, and the fourth the reading's.
  RecentRange torques_nm_;
  RecentRange readings_rad_s_;
  RecentRange model_speeds_rad_s_;
  RecentRange proven_speeds_rad_s_;
  std::optional<Restraint> restraint_;
  Duration restrained_for_{};

  SteadyPoint steady_at_;
  Duration steady_for_{};
  double dawdles_at_rad_s_ = 0;
  Duration dawdled_for_{};

  bool is_driven_ = false;
  bool was_out_of_reach_ = true;
  bool has_dropped_ = false;
  bool is_too_low_ = false;
  bool has_ignored_restraint_ = false;
  bool should_have_moved_ = false;
};

}  // namespace tidal
