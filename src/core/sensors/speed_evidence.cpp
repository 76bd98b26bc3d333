#include "core/sensors/speed_evidence.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

using namespace standard_input;

constexpr std::int32_t idle_pitch_mdeg = 75'000;
constexpr std::int32_t fine_pitch_mdeg = 5'000;

// A device that has been out of reach for so long may have stopped the rotor by itself.
constexpr Duration outage = 1s;
// A rise that is more than noise.
constexpr double telling_rise_rad_s = Ratings::braking_speed_rad_s / 4;

// The mean flow is compared only once it has forgotten what came before the steady spell.
constexpr Duration flow_mean_time = 4s;
constexpr Duration flow_mean_settles = 10s;
constexpr double telling_power_share = 0.1;
constexpr double telling_flow_share = 0.04;
// To hold its speed in a changing flow, the reference model needs three times this pitch, or more.
constexpr double least_pitch_deg_per_m_s = 3;

bool is_good(const Measurement& one) { return one.quality == MeasurementQuality::good; }

bool are_good(const InputMeasurements& all) {
  return std::all_of(all.begin(), all.begin() + count, is_good);
}

double most_torque_nm(const InputMeasurements& all, const OutputCounts& demands) {
  return std::max(all[torque].counts, demands[standard_output::torque_demand]);
}

bool explains_power(const Ratings& rated, const InputMeasurements& all, double torque_nm) {
  const double fastest_rad_s = all[rotor_speed].counts / 1e6 + rated.speed_rad_s() / 5;
  return all[power].counts < rated.watts_per_torque_and_speed() * torque_nm * fastest_rad_s;
}

}  // namespace

bool shows_rest(const InputMeasurements& all) {
  return is_good(all[rotor_speed]) && all[rotor_speed].counts / 1e6 < Ratings::braking_speed_rad_s;
}

bool shows_idle_blades(const InputMeasurements& all) {
  return is_good(all[pitch]) && all[pitch].counts >= idle_pitch_mdeg;
}

SpeedEvidence::SpeedEvidence(const SignalSet& signals)
    : rated_(signals.ratings), lag_(least_patience) {
  for (const std::size_t input : {rotor_speed, torque, power}) {
    lag_ = std::max(lag_, 3 * signals.inputs.at(input).update);
  }
}

bool SpeedEvidence::SeenSteps::has_changed_to(std::int32_t counts) {
  const double change = std::fabs(1.0 * counts - std::exchange(last, counts).value_or(counts));
  if (change > 0) least = std::min(least, change);
  return change > 0;
}

void SpeedEvidence::observe(const InputMeasurements& all, const OutputCounts& demands,
                            Duration elapsed) {
  // One value says nothing about a whole pause.
  const Duration step = std::clamp(elapsed, Duration{}, least_patience);
  watch_rest(all, demands, step);
  watch_dawdling(all, demands, step);
  watch_steadiness(all, demands, step);
  watch_flow(all, step);
  watch_power(all, step);
  watch_generator(all, demands, step);
}

// In a weaker flow even an unloaded rotor stays below its rated speed, and a real one may not
// start.
double SpeedEvidence::strong_flow_m_s() const {
  return rated_.matching_flow_m_s(rated_.speed_rad_s()) / 2;
}

void SpeedEvidence::watch_rest(const InputMeasurements& all, const OutputCounts& demands,
                               Duration step) {
  // A bad value proves nothing either way, so the last good one stands for it.
  if (is_good(all[flow])) last_good_.flow_mm_s = std::fabs(1.0 * all[flow].counts);
  if (is_good(all[pitch])) last_good_.pitch_mdeg = all[pitch].counts;
  const double flow_m_s = last_good_.flow_mm_s / 1e3;
  const double pitch_deg =
      std::max(last_good_.pitch_mdeg, demands[standard_output::pitch_demand]) / 1e3;
  may_be_stalled_ = demands[standard_output::torque_demand] * rated_.load_factor() >
                    rated_.best_torque_per_flow_squared() * squared(flow_m_s) *
                        (1 - pitch_deg / Ratings::feathered_deg);

  is_driven_ = demands[standard_output::brake] == 0 && pitch_deg < working_pitch_deg &&
               flow_m_s >= strong_flow_m_s();
  if (!is_driven_) {
    was_turning_ = false;
    at_rest_for_.reset();
  } else if (shows_rest(all)) {
    at_rest_for_ = at_rest_for_.value_or(0ns) + step;
  } else if (is_good(all[rotor_speed])) {
    was_turning_ = was_turning_ || all[rotor_speed].counts / 1e6 >= turning_rad_s;
    at_rest_for_.reset();
  }
  if (all[rotor_speed].age_ms * 1ms > outage) was_turning_ = false;
}

// The share of the rated speed allows for a lull, noise and a coarse sensor.
double SpeedEvidence::deepest_fall_rad_s(Duration within) const {
  return rated_.speed_rad_s() / 4 +
         rated_.peak_torque_nm() * rated_.load_factor() / rated_.inertia_kg_m2 * in_s(within);
}

// Times how long a lightly loaded rotor at fine pitch has stayed far below its best speed. A law
// may hold one there in stall, but then the generator's power bears the reading out.
void SpeedEvidence::watch_dawdling(const InputMeasurements& all, const OutputCounts& demands,
                                   Duration step) {
  const double speed_rad_s = all[rotor_speed].counts / 1e6;
  const double flow_m_s = last_good_.flow_mm_s / 1e3;
  const double torque_nm = most_torque_nm(all, demands);
  const bool is_borne_out =
      torque_nm > rated_.torque_nm / 50 && explains_power(rated_, all, torque_nm);
  const bool should_rise = is_driven_ && are_good(all) && all[rotor_speed].age_ms * 1ms <= outage &&
                           all[pitch].counts <= fine_pitch_mdeg && !is_borne_out &&
                           rated_.matching_flow_m_s(speed_rad_s) < 0.75 * flow_m_s &&
                           torque_nm * rated_.load_factor() <
                               rated_.best_torque_per_flow_squared() * squared(flow_m_s) / 2;
  dawdled_for_ += step;
  if (!should_rise || speed_rad_s > dawdles_at_rad_s_ + telling_rise_rad_s) {
    dawdled_for_ = 0ns;
    dawdles_at_rad_s_ = speed_rad_s;
  }
}

// A heavy rotor gets twice the time that it should need in the weakest of the strong flows.
bool SpeedEvidence::fails_to_start(Duration patience) const {
  const Duration waited = std::max(at_rest_for_.value_or(0ns), dawdled_for_);
  if (waited < patience) return false;
  const double water_nm = rated_.best_torque_per_flow_squared() * squared(strong_flow_m_s());
  return water_nm / rated_.inertia_kg_m2 * in_s(waited) >= 2 * Ratings::braking_speed_rad_s;
}

// Times how long speed and torque have stood still, with the rotor at work and every input good.
void SpeedEvidence::watch_steadiness(const InputMeasurements& all, const OutputCounts& demands,
                                     Duration step) {
  const std::int32_t speed_urad_s = all[rotor_speed].counts;
  steady_for_ += step;
  if (!are_good(all) || speed_steps_.has_changed_to(speed_urad_s) ||
      speed_urad_s / 1e6 < turning_rad_s || demands[standard_output::brake] != 0 ||
      std::fabs(1.0 * all[torque].counts - torque_then_nm_) >= rated_.torque_nm / 100) {
    steady_for_ = 0ns;
    torque_then_nm_ = all[torque].counts;
  }
}

// The share by which the speed may change within two steps of its sensor.
double SpeedEvidence::unresolved_share(const InputMeasurements& all) const {
  return 2 * speed_steps_.least / all[rotor_speed].counts;
}

void SpeedEvidence::watch_flow(const InputMeasurements& all, Duration step) {
  ignores_the_flow_ = false;
  if (!is_good(all[flow])) return;
  const double flow_mm_s = std::fabs(1.0 * all[flow].counts);
  const double weight = in_s(step) / in_s(flow_mean_time);
  const double off_mm_s = flow_mm_s - mean_flow_mm_s_.value_or(flow_mm_s);
  const double mean_mm_s = mean_flow_mm_s_.emplace(flow_mm_s - off_mm_s * (1 - weight));
  flow_scatter_mm_s_ += (std::fabs(off_mm_s) - flow_scatter_mm_s_) * weight;
  flow_steps_.has_changed_to(all[flow].counts);
  if (steady_for_ < flow_mean_settles) {
    settled_ = {mean_mm_s, all[pitch].counts};
    return;
  }
  const double rise_mm_s = mean_mm_s - settled_.flow_mm_s;
  const double shed_mm_s =
      (1.0 * all[pitch].counts - settled_.pitch_mdeg) / least_pitch_deg_per_m_s;
  const double made_up_mm_s = rise_mm_s * shed_mm_s > 0 ? std::fabs(shed_mm_s) : 0;
  const double share = telling_flow_share + unresolved_share(all);
  ignores_the_flow_ = std::fabs(rise_mm_s) - made_up_mm_s >
                      share * settled_.flow_mm_s + flow_steps_.least + flow_scatter_mm_s_;
}

void SpeedEvidence::watch_power(const InputMeasurements& all, Duration step) {
  if (steady_for_ < lag_) settled_power_w_ = all[power].counts;
  const double rise_w = all[power].counts - settled_power_w_;
  const bool is_ahead = rise_w > rated_.power_w / 20.0 &&
                        rise_w > settled_power_w_ * (telling_power_share + unresolved_share(all));
  outrun_for_ = is_ahead ? outrun_for_ + step : 0ns;
}

// Power over torque is a second measure of the speed, whatever the law does to the torque. A slow
// power meter overstates it too while the load falls, so the power must also be rising.
void SpeedEvidence::watch_generator(const InputMeasurements& all, const OutputCounts& demands,
                                    Duration step) {
  const double speed_rad_s = all[rotor_speed].counts / 1e6;
  const double power_w = all[power].counts;
  const double torque_nm = most_torque_nm(all, demands);
  if (!are_good(all) || torque_nm < rated_.torque_nm / 10 ||
      speed_rad_s > belied_at_rad_s_ + telling_rise_rad_s ||
      explains_power(rated_, all, torque_nm)) {
    belied_at_rad_s_ = speed_rad_s;
    least_power_w_ = power_w;
  }
  least_power_w_ = std::min(least_power_w_, power_w);
  belied_for_ = power_w > least_power_w_ + rated_.power_w / 100.0 ? belied_for_ + step : 0ns;
}

}  // namespace tidal
