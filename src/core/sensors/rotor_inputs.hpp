// A turbine's standard inputs in their standard units, with what is known of each one's lag and
// resolution. The rules about the rotor's speed all work from these.
#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "core/sensors/signal_set.hpp"

namespace tidal {

// A bad value proves nothing either way, so the last good one stands for it.
struct WatchedInput {
  Duration update{};
  Duration lag{};  // how long ago the value may have been true
  double value = 0;
  double change = 0;       // in this sample
  double step = 0;         // the least change so far, which is taken for its resolution
  double mean_change = 0;  // of late
  bool is_good = false;
  bool has_been_good = false;

  // A device may average over one update, and then show the result for another.
  void take(const Measurement& measurement, double in_unit) {
    change = 0;
    is_good = measurement.quality == MeasurementQuality::good;
    if (!is_good) return;
    lag = 2 * update + measurement.age_ms * 1ms;
    if (std::exchange(has_been_good, true)) change = in_unit - value;
    value = in_unit;
    if (change == 0) return;
    const double size = std::fabs(change);
    mean_change = step == 0 ? size : mean_change + (size - mean_change) / 16;
    step = step == 0 ? size : std::min(step, size);
  }
};

struct RotorInputs {
  Ratings rated;
  WatchedInput flow;
  WatchedInput speed;
  WatchedInput pitch;
  WatchedInput torque;
  WatchedInput power;
  bool has_speed_jumped = false;
  double load_nm = 0;  // the generator's torque, as demanded
  double pitch_demand_deg = 0;

  explicit RotorInputs(const SignalSet& signals)
      : rated(signals.ratings),
        flow{signals.inputs.at(standard_input::flow).update},
        speed{signals.inputs.at(standard_input::rotor_speed).update},
        pitch{signals.inputs.at(standard_input::pitch).update},
        torque{signals.inputs.at(standard_input::torque).update},
        power{signals.inputs.at(standard_input::power).update} {}

  void take(const InputMeasurements& all, const OutputCounts& demands) {
    namespace in = standard_input;
    flow.take(all[in::flow], std::fabs(all[in::flow].counts / 1e3));
    speed.take(all[in::rotor_speed], all[in::rotor_speed].counts / 1e6);
    pitch.take(all[in::pitch],
               std::clamp(all[in::pitch].counts / 1e3, 0.0, Ratings::feathered_deg));
    torque.take(all[in::torque], all[in::torque].counts);
    power.take(all[in::power], all[in::power].counts);
    has_speed_jumped = all[in::rotor_speed].quality == MeasurementQuality::jumped;
    load_nm = demands[standard_output::torque_demand];
    pitch_demand_deg = demands[standard_output::pitch_demand] / 1e3;
  }

  [[nodiscard]] bool are_good() const {
    return flow.is_good && speed.is_good && pitch.is_good && torque.is_good && power.is_good;
  }
  [[nodiscard]] double reading_rad_s() const { return std::max(speed.value, 0.0); }
  [[nodiscard]] Duration generator_lag() const { return std::max(torque.lag, power.lag); }

  // A sensor whose only change so far was its failure is not as coarse as that.
  [[nodiscard]] double resolution_rad_s() const {
    constexpr double one_rpm_rad_s = std::numbers::pi / 30;
    return std::min(speed.step, std::max(one_rpm_rad_s, rated.speed_rad_s() / 10));
  }
  [[nodiscard]] double noise_rad_s() const { return 0.02 * rated.speed_rad_s(); }
  [[nodiscard]] bool is_coarse() const { return resolution_rad_s() > noise_rad_s(); }
  // For the generator's efficiency, and errors of scale.
  [[nodiscard]] double tolerance_rad_s() const {
    return 0.125 * rated.speed_rad_s() + resolution_rad_s() / 2;
  }

  // In a weaker flow even an unloaded rotor stays below its rated speed, and a real one may not
  // start.
  [[nodiscard]] double strong_flow_m_s() const {
    return rated.matching_flow_m_s(rated.speed_rad_s()) / 2;
  }
};

}  // namespace tidal
