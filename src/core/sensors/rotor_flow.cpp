#include "core/sensors/rotor_flow.hpp"

#include "core/sensors/rotor_physics.hpp"

namespace tidal {
namespace {

constexpr Duration slope_smoothing = 200ms;
constexpr Duration ratio_memory = 10s;
constexpr Duration fit_memory = 30s;
constexpr Duration least_learning = 15s;

constexpr double longest_lag_s = 30;
constexpr double largest_excess = 0.3;
constexpr double calm_slope_per_s = 0.001;  // which shows no lag

// The lag counts from when it explains the first share of the excess's variance, and fully from the
// second.
constexpr double poor_fit = 0.3;
constexpr double good_fit = 0.5;

double divisor_m_s(const RotorInputs& now) {
  return std::max(now.flow.value, now.strong_flow_m_s() / 2);
}

// The flow that would hold the rotor at its reading.
double balancing_flow_m_s(const RotorInputs& now, double pitch_deg) {
  const double drag_nm = -water_torque_nm(now.rated, 0, now.reading_rad_s(), pitch_deg);
  return std::sqrt(std::max(now.load_nm * now.rated.load_factor() + drag_nm, 0.0) /
                   water_torque_nm(now.rated, 1, 0, pitch_deg));
}

}  // namespace

void RotorFlow::observe(const RotorInputs& now, Duration step) {
  const double smoothing_s = in_s(std::max(slope_smoothing, now.flow.update));
  smoothed_m_s_ = std::lerp(smoothed_m_s_, now.flow.value, in_s(step) / smoothing_s);
  slope_per_s_ = (now.flow.value - smoothed_m_s_) / smoothing_s / divisor_m_s(now);
  m_s_ = now.flow.value * (1 + std::clamp(lag_s() * slope_per_s_, -largest_excess, largest_excess));
}

void RotorFlow::start_from_the_meter(const RotorInputs& now) {
  m_s_ = smoothed_m_s_ = now.flow.value;
}

void RotorFlow::learn_lag(const RotorInputs& now, double pitch_deg, Duration step) {
  if (pitch_deg >= working_pitch_deg || now.reading_rad_s() <= turning_rad_s || step == 0ns) return;
  learnt_for_ += step;
  const double ratio = balancing_flow_m_s(now, pitch_deg) / divisor_m_s(now);
  mean_ratio_ =
      std::lerp(mean_ratio_, ratio, in_s(step) / in_s(std::min(learnt_for_, ratio_memory)));
  const double excess = std::clamp(ratio / mean_ratio_ - 1, -largest_excess, largest_excess);
  const double weight = in_s(step) / in_s(fit_memory);
  slope_squared_ = std::lerp(slope_squared_, squared(slope_per_s_), weight);
  excess_squared_ = std::lerp(excess_squared_, squared(excess), weight);
  slope_times_excess_ = std::lerp(slope_times_excess_, slope_per_s_ * excess, weight);
}

double RotorFlow::lag_s() const {
  if (learnt_for_ < least_learning || slope_times_excess_ <= 0 || excess_squared_ <= 0) return 0;
  const double fitted_s = slope_times_excess_ / (slope_squared_ + squared(calm_slope_per_s));
  const double explained = fitted_s * slope_times_excess_ / excess_squared_;
  return std::min(fitted_s, longest_lag_s) *
         std::clamp((explained - poor_fit) / (good_fit - poor_fit), 0.0, 1.0);
}

}  // namespace tidal
