#include "core/sensors/speed_evidence.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/sensors/rotor_physics.hpp"

namespace tidal {
namespace {

using namespace standard_input;

constexpr std::int32_t idle_pitch_mdeg = 75'000;
constexpr double one_rpm_rad_s = std::numbers::pi / 30;

// A device that has been out of reach for so long may have stopped the rotor by itself.
constexpr Duration outage = 1s;
constexpr Duration longest_smoothing = 3s;  // the time constant of a power meter
constexpr Duration calibration_time = 2s;
constexpr Duration forgetting_time = 60s;  // so long that a failing sensor cannot undo it
constexpr double largest_flow_scale = 1.5;
constexpr Duration longest_restraint = 5s;  // beyond the generator's lag

// Shares of the rated speed.
constexpr double noise_share = 0.02;
constexpr double tolerance_share = 0.125;  // for the generator's efficiency, and errors of scale

// The share of rated by which speed or power must change before a steady reading is blamed.
constexpr double telling_share = 0.05;
// Changes that may go unseen, or be seen where there are none.
constexpr double unsure_flow_m_s = 0.05;
constexpr double unsure_pitch_deg = 1;

// Shares of the rated torque. Under less load, a meter's offset hides the speed.
constexpr double torque_offset_share = 0.005;
constexpr double measuring_share = 0.2;
constexpr double probing_share = 0.25;

bool is_good(const Measurement& one) { return one.quality == MeasurementQuality::good; }

}  // namespace

bool shows_rest(const InputMeasurements& all) {
  return is_good(all[rotor_speed]) && all[rotor_speed].counts / 1e6 < Ratings::braking_speed_rad_s;
}

bool shows_idle_blades(const InputMeasurements& all) {
  return is_good(all[pitch]) && all[pitch].counts >= idle_pitch_mdeg;
}

SpeedEvidence::SpeedEvidence(const SignalSet& signals) : rated_(signals.ratings) {
  for (std::size_t input = 0; input < count; ++input) {
    inputs_.at(input).update = signals.inputs.at(input).update;
  }
}

// A device may average over one update, and then show the result for another.
void SpeedEvidence::WatchedInput::take(const Measurement& measurement, double in_unit) {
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

void SpeedEvidence::observe(const InputMeasurements& all, const OutputCounts& demands,
                            Duration elapsed) {
  // One value says nothing about a whole pause.
  const Duration step = std::clamp(elapsed, Duration{}, least_patience);
  inputs_[flow].take(all[flow], std::fabs(all[flow].counts / 1e3));
  inputs_[rotor_speed].take(all[rotor_speed], all[rotor_speed].counts / 1e6);
  inputs_[pitch].take(all[pitch], std::clamp(all[pitch].counts / 1e3, 0.0, Ratings::feathered_deg));
  inputs_[torque].take(all[torque], all[torque].counts);
  inputs_[power].take(all[power], all[power].counts);
  load_nm_ = demands[standard_output::torque_demand];

  const bool is_out_of_reach = all[rotor_speed].age_ms * 1ms > outage;
  if (std::exchange(was_out_of_reach_, is_out_of_reach) || demands[standard_output::brake] != 0) {
    return start_from_the_reading();
  }
  run_model(step);
  calibrate_flow(step);
  torques_nm_.add(load_nm_, step, generator_lag());
  torques_nm_.add(inputs_[torque].value, 0ns, generator_lag());
  readings_rad_s_.add(reading_rad_s(), step, inputs_[power].lag);
  model_speeds_rad_s_.add(model_rad_s_, step, inputs_[power].lag);
  weigh_reading();
  weigh_generator(step);
  proven_speeds_rad_s_.add(std::min(witnessed_rad_s_, reckoned_rad_s()), step,
                           inputs_[rotor_speed].lag);
  const bool generator_objects = witnessed_rad_s_ > readings_rad_s_.most();
  restrained_for_ = restraint_ && generator_objects ? restrained_for_ + step : 0ns;
  is_too_low_ = proven_speeds_rad_s_.least() > readings_rad_s_.most() + tolerance_rad_s() ||
                restrained_for_ > longest_restraint + generator_lag();
  watch_steadiness(step);
  watch_start(demands, step);
  restrain(demands, step);
}

// Nothing is known of a rotor that is braked, or that is left to its device.
void SpeedEvidence::start_from_the_reading() {
  model_rad_s_ = moved_to_rad_s_ = reading_rad_s();
  model_error_rad_s_ = measured_error_rad_s_ = 0;
  restraint_.reset();
  is_driven_ = has_dropped_ = is_too_low_ = should_have_moved_ = has_ignored_restraint_ = false;
  steady_for_ = dawdled_for_ = 0ns;
  proven_speeds_rad_s_ = {};
}

// The step is implicit, or the model of a light rotor would swing.
void SpeedEvidence::run_model(Duration step) {
  const auto gain_at = [&](double speed_rad_s) {
    return (water_nm_at(speed_rad_s) - load_nm_ * rated_.load_factor()) / rated_.inertia_kg_m2 *
           in_s(step);
  };
  const double nudge_rad_s = noise_share * rated_.speed_rad_s();
  const double gain_rad_s = gain_at(model_rad_s_);
  const double damping = (gain_rad_s - gain_at(model_rad_s_ + nudge_rad_s)) / nudge_rad_s;
  model_rad_s_ = std::max(model_rad_s_ + gain_rad_s / (1 + damping), 0.0);
}

// A free rotor's speed is proportional to the flow. So one that outruns the model gets more water
// than the meter shows, and would also run away sooner. This leaves the reckoned speed as it is.
void SpeedEvidence::calibrate_flow(Duration step) {
  if (torques_nm_.most() >= measuring_share * rated_.torque_nm) return;
  const double share =
      (model_error_rad_s_ - resolution_rad_s()) / std::max(model_rad_s_, turning_rad_s);
  const Duration time = share > 0 ? calibration_time : forgetting_time;
  const double scale =
      std::clamp(flow_scale_ * (1 + share * in_s(step) / in_s(time)), 1.0, largest_flow_scale);
  const double gain_rad_s = model_rad_s_ * (scale / std::exchange(flow_scale_, scale) - 1);
  model_rad_s_ += gain_rad_s;
  model_error_rad_s_ -= gain_rad_s;
  measured_error_rad_s_ -= std::min(gain_rad_s, 0.0);
}

void SpeedEvidence::weigh_reading() {
  const bool agrees = reading_rad_s() + tolerance_rad_s() >= reckoned_rad_s();
  const bool drops = -inputs_[rotor_speed].change > tolerance_rad_s() &&
                     reading_rad_s() + tolerance_rad_s() < model_rad_s_ + earlier_error_rad_s_;
  has_dropped_ = !agrees && (has_dropped_ || drops);
  if (!is_more_than_noise(moved_to_rad_s_ * 1e6, reading_rad_s() * 1e6)) return;
  moved_to_rad_s_ = reading_rad_s();
  earlier_error_rad_s_ = model_error_rad_s_;
  if (agrees) model_error_rad_s_ = reading_rad_s() - model_rad_s_;
  // What the generator measured no longer holds, perhaps because the rotor was only slow to follow.
  if (model_error_rad_s_ > measured_error_rad_s_ + tolerance_rad_s()) measured_error_rad_s_ = 0;
}

// A smoothed power may still show an earlier load or speed, and one that stands still may be
// frozen. A slow meter has yet to show what the rotor has gained.
void SpeedEvidence::weigh_generator(Duration step) {
  const double believed_rad_s = readings_rad_s_.most() + tolerance_rad_s();
  const double work = torques_nm_.most() * believed_rad_s;
  fading_work_ =
      std::max(work, fading_work_ + (work - fading_work_) * in_s(step) / in_s(longest_smoothing));
  const double least_rad_s = generator_rad_s(fading_work_ / believed_rad_s);
  witnessed_rad_s_ = std::min(witnessed_rad_s_, least_rad_s);
  if (inputs_[power].change == 0) return;
  witnessed_rad_s_ = least_rad_s;
  model_error_rad_s_ = std::max(model_error_rad_s_, least_rad_s - model_speeds_rad_s_.most());

  const bool is_steady = torques_nm_.least() >= (1 - telling_share) * torques_nm_.most();
  // A power that drops with the reading may only be computed from it.
  const bool is_unexplained =
      has_dropped_ &&
      reading_rad_s() + tolerance_rad_s() < model_rad_s_ + std::min(measured_error_rad_s_, 0.0);
  if (!is_generator_loaded() || is_unexplained) return;
  // Under a load that changes, the generator gives only a limit.
  const double most_rad_s = generator_rad_s(is_steady ? torques_nm_.most() : torques_nm_.least());
  double error_rad_s = most_rad_s - model_speeds_rad_s_.least();
  if (!is_steady)
    error_rad_s = std::min(error_rad_s, std::max(measured_error_rad_s_, model_error_rad_s_));
  measured_error_rad_s_ = std::max(error_rad_s, reading_rad_s() - model_rad_s_);
  model_error_rad_s_ =
      std::clamp(model_error_rad_s_, reading_rad_s() - model_rad_s_, measured_error_rad_s_);
}

// While a law ramps the torque, it can move power and pitch a long way at exactly one speed.
void SpeedEvidence::watch_steadiness(Duration step) {
  const double torque_nm = inputs_[torque].value;
  steady_for_ += step;
  if (!std::ranges::all_of(inputs_, &WatchedInput::is_good) || inputs_[rotor_speed].change != 0 ||
      std::fabs(torque_nm - steady_at_.torque_nm) >= rated_.torque_nm / 50) {
    steady_for_ = 0ns;
    steady_at_.torque_nm = torque_nm;
  }
  if (steady_for_ <= generator_lag()) {
    steady_at_ = {steady_at_.torque_nm, inputs_[power].value, inputs_[flow].value,
                  inputs_[pitch].value};
  }
  const double unresolved_w =
      rated_.watts_per_torque_and_speed() * load_nm_ * 2 * resolution_rad_s();
  const bool is_jolted = restraint_ && load_nm_ <= restraint_->least_torque_nm + 1 &&
                         load_nm_ >= torques_nm_.least() + measuring_share * rated_.torque_nm &&
                         reckoned_rad_s() > reading_rad_s() + telling_rad_s();
  has_ignored_restraint_ =
      inputs_[rotor_speed].change == 0 && (has_ignored_restraint_ || is_jolted);
  should_have_moved_ = has_ignored_restraint_ ||
                       std::fabs(inputs_[power].value - steady_at_.power_w) >
                           telling_share * rated_.power_w + unresolved_w ||
                       (reading_rad_s() >= turning_rad_s && has_water_changed());
}

// Whether flow and pitch would now hold the rotor at a speed that the sensor could tell apart.
// Where they pull against each other, the model may be wrong about either by a factor of two.
bool SpeedEvidence::has_water_changed() const {
  const auto gain_nm = [&](double flow_m_s, double more_rad_s, double pitch_deg) {
    return water_torque_nm(rated_, flow_m_s, reading_rad_s() + more_rad_s, pitch_deg) -
           water_torque_nm(rated_, steady_at_.flow_m_s, reading_rad_s(), steady_at_.pitch_deg);
  };
  const double telling_nm = -gain_nm(steady_at_.flow_m_s, telling_rad_s(), steady_at_.pitch_deg);
  const double unsure_m_s = unsure_flow_m_s + 2 * inputs_[flow].mean_change;
  return std::ranges::any_of(std::array{1.0, -1.0}, [&](double sign) {
    const double flow_m_s = std::max(inputs_[flow].value - sign * unsure_m_s, 0.0);
    const double pitch_deg = inputs_[pitch].value;
    const double by_flow_nm = sign * gain_nm(flow_m_s, 0, steady_at_.pitch_deg);
    const double by_pitch_nm =
        sign * gain_nm(steady_at_.flow_m_s, 0,
                       sign * (pitch_deg - steady_at_.pitch_deg) > 0
                           ? pitch_deg
                           : approach(pitch_deg, steady_at_.pitch_deg, unsure_pitch_deg));
    return by_flow_nm + by_pitch_nm + std::min({by_flow_nm, by_pitch_nm, 0.0}) > telling_nm;
  });
}

// A law may hold a rotor in stall, which the model lacks, but then the generator shows that.
void SpeedEvidence::watch_start(const OutputCounts& demands, Duration step) {
  const double pitch_deg =
      std::max(inputs_[pitch].value, demands[standard_output::pitch_demand] / 1e3);
  is_driven_ = pitch_deg < working_pitch_deg && inputs_[flow].value >= strong_flow_m_s();
  const bool is_borne_out =
      torques_nm_.most() > rated_.torque_nm / 50 &&
      generator_rad_s(torques_nm_.most()) < reading_rad_s() + tolerance_rad_s();
  const bool is_far_behind =
      reading_rad_s() < Ratings::braking_speed_rad_s ||
      (!is_borne_out && reading_rad_s() + tolerance_rad_s() < reckoned_rad_s() / 2);
  dawdled_for_ += step;
  if (!is_driven_ || !is_far_behind || !inputs_[rotor_speed].is_good ||
      reading_rad_s() > dawdles_at_rad_s_ + noise_share * rated_.speed_rad_s()) {
    dawdled_for_ = 0ns;
    dawdles_at_rad_s_ = reading_rad_s();
  }
}

// The load only rises while the doubt lasts, because the generator measures best at a steady one.
void SpeedEvidence::restrain(const OutputCounts& demands, Duration step) {
  // A sensor that drifts takes the reckoning along, so only the generator may talk the model down.
  const double feared_rad_s =
      std::max(reckoned_rad_s(), model_rad_s_ + std::min(measured_error_rad_s_, 0.0));
  const double unseen_rad_s = feared_rad_s - reading_rad_s();
  if (unseen_rad_s <= tolerance_rad_s() / 2) return restraint_.reset();

  const double braking_nm = overspeed_torque_nm(rated_, feared_rad_s);
  const bool is_urgent = (braking_nm > 0 && unseen_rad_s > tolerance_rad_s()) ||
                         feared_rad_s > rated_.overspeed_rad_s();
  if (!is_urgent && !is_too_low_) return;
  const double holding_nm = water_nm_at(rated_.speed_rad_s()) / rated_.load_factor();
  restraint_ = {std::max({restraint_.value_or(Restraint{}).least_torque_nm, braking_nm,
                          probing_share * rated_.torque_nm, is_too_low_ ? holding_nm : 0}),
                demands[standard_output::pitch_demand] / 1e3 +
                    (braking_nm > 0 ? rated_.pitch_rate_deg_s * in_s(step) : 0)};
}

// The share of the rated speed allows for a lull, noise and a coarse sensor.
double SpeedEvidence::deepest_fall_rad_s(Duration within) const {
  return rated_.speed_rad_s() / 4 +
         rated_.peak_torque_nm() * rated_.load_factor() / rated_.inertia_kg_m2 * in_s(within);
}

// A heavy rotor gets twice the time that it should need in the weakest of the strong flows.
bool SpeedEvidence::fails_to_start(Duration patience) const {
  if (dawdled_for_ < patience) return false;
  const double water_nm = rated_.best_torque_per_flow_squared() * squared(strong_flow_m_s());
  return water_nm / rated_.inertia_kg_m2 * in_s(dawdled_for_) >= 2 * Ratings::braking_speed_rad_s;
}

bool SpeedEvidence::is_more_than_noise(double from_urad_s, double to_urad_s) const {
  return std::fabs(to_urad_s - from_urad_s) > noise_share * rated_.speed_urad_s;
}

double SpeedEvidence::water_nm_at(double speed_rad_s) const {
  return water_torque_nm(rated_, flow_scale_ * inputs_[flow].value, speed_rad_s,
                         inputs_[pitch].value);
}

double SpeedEvidence::reading_rad_s() const { return std::max(inputs_[rotor_speed].value, 0.0); }

// It errs low, and by much under a light load or one that changes.
double SpeedEvidence::generator_rad_s(double torque_nm) const {
  if (!inputs_[power].is_good || torque_nm < rated_.torque_nm / 20) return 0;
  torque_nm += torque_offset_share * rated_.torque_nm;
  const double power_w =
      inputs_[power].value - std::min(inputs_[power].step, rated_.power_w / 20.0);
  return power_w / (rated_.watts_per_torque_and_speed() * torque_nm);
}

bool SpeedEvidence::is_generator_loaded() const {
  return torques_nm_.least() >= measuring_share * rated_.torque_nm;
}

Duration SpeedEvidence::generator_lag() const {
  return std::max(inputs_[torque].lag, inputs_[power].lag);
}

// A sensor whose only change so far was its failure is not as coarse as that.
double SpeedEvidence::resolution_rad_s() const {
  return std::min(inputs_[rotor_speed].step, std::max(one_rpm_rad_s, rated_.speed_rad_s() / 10));
}

double SpeedEvidence::telling_rad_s() const {
  return telling_share * rated_.speed_rad_s() + 2 * resolution_rad_s();
}

double SpeedEvidence::tolerance_rad_s() const {
  return tolerance_share * rated_.speed_rad_s() + resolution_rad_s() / 2;
}

// In a weaker flow even an unloaded rotor stays below its rated speed, and a real one may not
// start.
double SpeedEvidence::strong_flow_m_s() const {
  return rated_.matching_flow_m_s(rated_.speed_rad_s()) / 2;
}

}  // namespace tidal
