#include "core/sensors/reckoned_speed.hpp"

#include "core/sensors/rotor_physics.hpp"

namespace tidal {
namespace {

constexpr Duration longest_smoothing = 3s;  // the time constant of a power meter

// Shares of the rated torque. Under less load, a meter's offset hides the speed.
constexpr double torque_offset_share = 0.005;
constexpr double measuring_share = 0.05;
constexpr double settled_share = 0.03;  // of the rated power
// Of the rated speed, for a power meter that reads low.
constexpr double power_error_share = 0.04;

// The flow's scale changes in this time by the model's error, as a share of rated up to a limit.
constexpr Duration calibration_time = 1s;
constexpr double largest_error_share = 0.2;
constexpr double calibrating_pitch_deg = 60;
constexpr double least_flow_scale = 0.5;
constexpr double largest_flow_scale = 2;
constexpr Duration least_calibration = 3s;
constexpr double calibrating_share = 0.9;  // of the rated speed

// A power that is computed from the speed bears out any reading. So the generator is not believed
// if it asks for a flow below these shares: of the meter's, of what it was in the last half minute,
// and of what it was when the reading fell suddenly. A meter that read low may come right at any
// time, so the second is never taken for more than the meter's.
constexpr double plausible_of_meter = 0.6;
constexpr double plausible_of_late = 0.78;
constexpr double plausible_after_a_fall = 0.95;
constexpr Duration settling_time = 20s;

// Of the rated speed. A PLC's filter spreads a sudden fall over several readings.
constexpr double sudden_share_per_s = 0.3;

double watts_per_rad_s(const RotorInputs& now, double torque_nm) {
  return now.rated.watts_per_torque_and_speed() * torque_nm;
}

double power_step_w(const RotorInputs& now) {
  return std::min(now.power.step, now.rated.power_w / 20.0);
}

// It errs low, and by much under a light load or one that changes.
double generator_rad_s(const RotorInputs& now, double torque_nm) {
  if (!now.power.is_good || torque_nm < measuring_share * now.rated.torque_nm) return 0;
  return (now.power.value - power_step_w(now)) /
         watts_per_rad_s(now, torque_nm + torque_offset_share * now.rated.torque_nm);
}

// Whether the reading and the load need a flow of at least this share of the meter's.
bool is_plausible(const RotorInputs& now, double flow_m_s, double pitch_deg, double least_scale) {
  const double least_flow_m_s = std::max(least_scale, plausible_of_meter) * flow_m_s;
  const double reading_rad_s = now.reading_rad_s() + now.resolution_rad_s() / 2;
  return water_torque_nm(now.rated, least_flow_m_s, reading_rad_s, pitch_deg) <=
         now.load_nm * now.rated.load_factor();
}

}  // namespace

// The step is implicit, or the model of a light rotor would swing.
void RotorModel::advance(const RotorInputs& now, double flow_m_s, double pitch_deg, Duration step) {
  const auto gain_at = [&](double at_rad_s) {
    const double water_nm = water_torque_nm(now.rated, flow_scale * flow_m_s, at_rad_s, pitch_deg);
    return (water_nm - now.load_nm * now.rated.load_factor()) / now.rated.inertia_kg_m2 *
           in_s(step);
  };
  const double gain_rad_s = gain_at(speed_rad_s);
  const double damping =
      (gain_rad_s - gain_at(speed_rad_s + now.noise_rad_s())) / now.noise_rad_s();
  speed_rad_s = std::max(speed_rad_s + gain_rad_s / (1 + damping), 0.0);
}

void ReckonedSpeed::observe(const RotorInputs& now, Duration step) {
  flow_.observe(now, step);
  run_models(now, step);
  torques_nm_.add(now.load_nm, step, now.generator_lag());
  torques_nm_.add(now.torque.value, 0ns, now.generator_lag());
  readings_rad_s_.add(now.reading_rad_s(), step, now.power.lag);
  model_speeds_rad_s_.add(model_.speed_rad_s, step, now.speed.lag);
  weigh_reading(now);
  weigh_generator(now, step);
  guard_calibration(now, step);
  calibrate_flow(now, step);
  if (!has_dropped_) flow_.learn_lag(now, pitch_deg_, step);
}

// The scale is kept, but the meter may err otherwise once the tide has turned.
void ReckonedSpeed::start_from_the_reading(const RotorInputs& now) {
  pitch_deg_ = now.pitch.value;
  flow_.start_from_the_meter(now);
  model_.speed_rad_s = now.reading_rad_s();
  carried_ = earlier_ = {model_};
  has_dropped_ = false;
  witnessed_rad_s_ = rising_work_ = 0;
  smoothed_w_ = now.power.value;
  if (now.flow.value < now.strong_flow_m_s() / 2) least_plausible_scale_ = 0;
}

// Blades follow their demand, as far as they can have done so since they were last measured.
void ReckonedSpeed::run_models(const RotorInputs& now, Duration step) {
  const double rate_deg_s = now.rated.pitch_rate_deg_s;
  pitch_deg_ = approach(pitch_deg_, now.pitch_demand_deg, rate_deg_s * in_s(step));
  pitch_deg_ = approach(now.pitch.value, pitch_deg_, rate_deg_s * in_s(now.pitch.lag));
  for (RotorModel* model : {&model_, &carried_.model, &earlier_.model}) {
    model->advance(now, flow_m_s(), pitch_deg_, step);
  }
}

// A reading that falls suddenly below the model is not carried on from, so that the steps of one
// fall add up. One that was too high may only be coming right.
void ReckonedSpeed::weigh_reading(const RotorInputs& now) {
  const auto is_far_below = [&](const CarriedReading& from) {
    return now.reading_rad_s() + now.tolerance_rad_s() < from.speed_rad_s();
  };
  const double sudden_rad_s =
      std::min(now.tolerance_rad_s(),
               sudden_share_per_s * now.rated.speed_rad_s() * in_s(now.speed.lag / 2) +
                   now.resolution_rad_s());
  const bool falls = -now.speed.change > sudden_rad_s;
  // A wild value may have hidden the first steps back from an overspeed that the model never saw.
  const bool comes_right = carried_.offset_rad_s > now.tolerance_rad_s() &&
                           carried_rad_s() > now.rated.overspeed_rad_s() &&
                           now.reading_rad_s() + now.noise_rad_s() >= model_.speed_rad_s;
  has_dropped_ =
      is_far_below(carried_) && (has_dropped_ || (falls && is_far_below(earlier_) && !comes_right));
  const bool may_be_dropping = falls && -now.speed.change <= now.tolerance_rad_s() &&
                               now.reading_rad_s() < std::min(carried_rad_s(), model_.speed_rad_s);
  // What the model has lost beside a reading that stands still is no credit against a later gain.
  if (now.speed.change == 0 && !now.is_coarse()) {
    carried_.offset_rad_s += std::max(now.reading_rad_s() - carried_rad_s(), 0.0);
  }
  if (has_dropped_ || may_be_dropping || now.speed.change == 0) return;
  // A coarse reading rises as the rotor passes the lower edge of its step.
  const double rounded_up_rad_s =
      now.is_coarse() && now.speed.change > 0 ? now.resolution_rad_s() / 2 : 0;
  earlier_ = std::exchange(carried_,
                           {model_, now.reading_rad_s() - rounded_up_rad_s - model_.speed_rad_s});
}

// A smoothed power may still show an earlier load or speed, and one that stands still may be
// frozen.
void ReckonedSpeed::weigh_generator(const RotorInputs& now, Duration step) {
  const double smoothing = in_s(step) / in_s(longest_smoothing);
  const double believed_rad_s = readings_rad_s_.most() + now.tolerance_rad_s();
  const double work = torques_nm_.most() * believed_rad_s;
  fading_work_ = std::max(work, std::lerp(fading_work_, work, smoothing));
  const double least_work = least_load_nm() * now.reading_rad_s();
  rising_work_ = std::min(least_work, std::lerp(rising_work_, least_work, smoothing));
  const double shown_w = watts_per_rad_s(now, now.torque.value) * now.reading_rad_s();
  smoothed_w_ = std::lerp(smoothed_w_, shown_w, smoothing);
  is_power_settling_ = std::fabs(smoothed_w_ - shown_w) > settled_share * now.rated.power_w;
  const double least_rad_s = generator_rad_s(now, fading_work_ / believed_rad_s);
  witnessed_rad_s_ = now.power.change != 0 ? least_rad_s : std::min(witnessed_rad_s_, least_rad_s);
}

void ReckonedSpeed::guard_calibration(const RotorInputs& now, Duration step) {
  if (has_dropped_ || now.has_speed_jumped) {
    least_plausible_scale_ = plausible_after_a_fall * model_.flow_scale;
  } else if (model_.speed_rad_s < now.reading_rad_s() + now.tolerance_rad_s() &&
             pitch_deg_ < working_pitch_deg && now.reading_rad_s() > turning_rad_s) {
    least_plausible_scale_ =
        std::lerp(least_plausible_scale_, plausible_of_late * std::min(model_.flow_scale, 1.0),
                  in_s(step) / in_s(settling_time));
  }
}

// Any evidence may raise the scale. But a reading that drifts low would take it down too, so only
// the generator may lower it.
void ReckonedSpeed::calibrate_flow(const RotorInputs& now, Duration step) {
  if (pitch_deg_ > calibrating_pitch_deg || now.flow.value < now.strong_flow_m_s() / 2) return;
  const double least_rad_s =
      std::max(now.reading_rad_s() - now.resolution_rad_s() / 2, witnessed_rad_s_);
  double error_rad_s = std::max(least_rad_s - model_speeds_rad_s_.most(), 0.0);
  const std::optional<double> most_rad_s = highest_possible_rad_s(now);
  if (most_rad_s) {
    error_rad_s += std::min(std::max(*most_rad_s, least_rad_s) - model_.speed_rad_s, 0.0);
  }
  const bool is_matched = now.reading_rad_s() > calibrating_share * now.rated.speed_rad_s() &&
                          model_.speed_rad_s < now.reading_rad_s() + now.tolerance_rad_s() / 2;
  if (most_rad_s || is_matched) calibrated_for_ += step;
  const double share =
      std::clamp(error_rad_s / now.rated.speed_rad_s(), -largest_error_share, largest_error_share);
  model_.flow_scale =
      std::clamp(model_.flow_scale * (1 + share * in_s(step) / in_s(calibration_time)),
                 least_flow_scale, largest_flow_scale);
}

bool ReckonedSpeed::is_calibrated() const { return calibrated_for_ >= least_calibration; }

// By the generator, if that is to be believed. It errs high, and by much after the power has risen.
std::optional<double> ReckonedSpeed::highest_possible_rad_s(const RotorInputs& now) const {
  const Ratings& rated = now.rated;
  const double torque_nm = rising_work_ / std::max(now.reading_rad_s(), turning_rad_s);
  if (has_dropped_ || !now.power.is_good || torque_nm < measuring_share * rated.torque_nm ||
      !is_plausible(now, flow_m_s(), pitch_deg_, least_plausible_scale_)) {
    return std::nullopt;
  }
  return (now.power.value + power_step_w(now)) /
             watts_per_rad_s(now, torque_nm - torque_offset_share * rated.torque_nm) +
         power_error_share * rated.speed_rad_s();
}

// A smoothed power that is on its way up agrees with a low reading for a moment. So it must also
// rule out an overspeed.
bool ReckonedSpeed::is_borne_out(const RotorInputs& now) const {
  const std::optional<double> most_rad_s = highest_possible_rad_s(now);
  if (!most_rad_s || *most_rad_s > now.rated.overspeed_rad_s()) return false;
  const double margin_rad_s = now.tolerance_rad_s() / 2;
  const auto speed_at = [&](double torque_nm) {
    return now.power.value / watts_per_rad_s(now, torque_nm);
  };
  return speed_at(least_load_nm()) < readings_rad_s_.least() + margin_rad_s &&
         speed_at(torques_nm_.most()) > now.reading_rad_s() - 2 * margin_rad_s;
}

}  // namespace tidal
