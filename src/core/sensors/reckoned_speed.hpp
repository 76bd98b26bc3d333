// How fast a rotor may be turning, whatever its speed sensor says. There are three estimates.
//
//   witnessed  The generator's power over its torque. It needs load, and errs low.
//   carried    The last new reading, plus what a model of the rotor has gained since. An error of
//              the model has no time to grow while the sensor keeps measuring.
//   modelled   The model alone, which no reading can drag down. It rests on the flow meter, whose
//              steady error, and that of the blades' curve, is learnt as a scale for the flow.
//              So is its lag (rotor_flow.hpp).
//
// journal/reckoned-speed.md has the trials behind the limits.
#pragma once

#include <optional>

#include "core/sensors/recent_range.hpp"
#include "core/sensors/rotor_flow.hpp"
#include "core/sensors/rotor_inputs.hpp"

namespace tidal {

struct RotorModel {
  double speed_rad_s = 0;
  double flow_scale = 1;  // from the meter's flow to the rotor's

  void advance(const RotorInputs& now, double flow_m_s, double pitch_deg, Duration step);
};

class ReckonedSpeed {
 public:
  // Call one of these for each sample. Nothing is known of a rotor that is braked, or that is left
  // to its device.
  void observe(const RotorInputs& now, Duration step);
  void start_from_the_reading(const RotorInputs& now);

  [[nodiscard]] double witnessed_rad_s() const { return witnessed_rad_s_; }
  [[nodiscard]] double carried_rad_s() const { return carried_.speed_rad_s(); }
  [[nodiscard]] const RotorModel& model() const { return model_; }
  [[nodiscard]] double feared_rad_s() const {
    return std::max({witnessed_rad_s_, carried_rad_s(), model_.speed_rad_s});
  }

  // The reading fell suddenly, and has been far below the carried speed since.
  [[nodiscard]] bool has_dropped() const { return has_dropped_; }
  // The generator's speed is known, and is not far above the reading.
  [[nodiscard]] bool is_borne_out(const RotorInputs& now) const;
  // A smoothed power may still be on its way from an earlier load or speed.
  [[nodiscard]] bool is_power_settling() const { return is_power_settling_; }

  // A load, or a reading at a working speed, has had the time to teach the flow's scale.
  [[nodiscard]] bool is_calibrated() const;

  [[nodiscard]] double flow_m_s() const { return flow_.m_s(); }
  [[nodiscard]] double pitch_deg() const { return pitch_deg_; }
  // These two cover the generator's lag.
  [[nodiscard]] double least_load_nm() const { return torques_nm_.least(); }
  [[nodiscard]] double most_reading_rad_s() const { return readings_rad_s_.most(); }

 private:
  struct CarriedReading {
    RotorModel model;
    double offset_rad_s = 0;

    [[nodiscard]] double speed_rad_s() const { return model.speed_rad_s + offset_rad_s; }
  };

  void run_models(const RotorInputs& now, Duration step);
  void weigh_reading(const RotorInputs& now);
  void weigh_generator(const RotorInputs& now, Duration step);
  void calibrate_flow(const RotorInputs& now, Duration step);
  void guard_calibration(const RotorInputs& now, Duration step);
  [[nodiscard]] std::optional<double> highest_possible_rad_s(const RotorInputs& now) const;

  double pitch_deg_ = 0;
  RotorFlow flow_;
  RotorModel model_;
  RecentRange model_speeds_rad_s_;  // over the reading's lag
  double least_plausible_scale_ = 0;
  Duration calibrated_for_{};

  CarriedReading carried_;
  CarriedReading earlier_;  // the reading before, in case the last was a spike
  bool has_dropped_ = false;

  RecentRange torques_nm_;
  RecentRange readings_rad_s_;
  double fading_work_ = 0;  // torque times speed, which falls no faster than a smoothed power
  double rising_work_ = 0;  // and which rises no faster
  double smoothed_w_ = 0;   // what such a meter would show if the reading were right
  bool is_power_settling_ = false;
  double witnessed_rad_s_ = 0;
};

}  // namespace tidal
