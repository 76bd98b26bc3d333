// The flow at the rotor now, from a meter that may average it.
//
// In swell, such a meter makes a model of the rotor too fast in each trough and too slow on each
// crest. But the flow is then ahead of the meter by its lag times its slope, and the rotor's own
// balance of torques shows by how much. So the lag is fitted by least squares, and made up for. A
// fit that explains little is not used, since a failed speed sensor upsets that balance too.
#pragma once

#include "core/sensors/rotor_inputs.hpp"

namespace tidal {

class RotorFlow {
 public:
  // Call one of these for each sample. The lag is kept through a stop.
  void observe(const RotorInputs& now, Duration step);
  void start_from_the_meter(const RotorInputs& now);

  // Call this while the speed's reading may be believed.
  void learn_lag(const RotorInputs& now, double pitch_deg, Duration step);

  [[nodiscard]] double m_s() const { return m_s_; }

 private:
  [[nodiscard]] double lag_s() const;

  double m_s_ = 0;
  double smoothed_m_s_ = 0;
  double slope_per_s_ = 0;  // as a share of the meter's flow

  Duration learnt_for_{};
  double mean_ratio_ = 1;  // of the rotor's flow to the meter's. Its excess is the share above this
  // Means over the last half minute.
  double slope_squared_ = 0;
  double excess_squared_ = 0;
  double slope_times_excess_ = 0;
};

}  // namespace tidal
