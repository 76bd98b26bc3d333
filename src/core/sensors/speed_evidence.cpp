#include "core/sensors/speed_evidence.hpp"

#include "core/sensors/rotor_physics.hpp"

namespace tidal {
namespace {

using namespace standard_input;

constexpr std::int32_t idle_pitch_mdeg = 75'000;

// A device that has been out of reach for so long may have stopped the rotor by itself.
constexpr Duration outage = 1s;

constexpr Duration longest_drop = 5s;  // beyond the generator's lag
// No sound reading stays below this share of the reckoning for so long, at a working speed.
constexpr double far_below_share = 0.6;
constexpr Duration longest_far_below = 10s;

// The share of rated by which speed or power must change before a steady reading is blamed.
constexpr double telling_share = 0.05;
// Changes that may go unseen, or be seen where there are none.
constexpr double unsure_flow_m_s = 0.05;
constexpr double unsure_pitch_deg = 1;

// Pitch holds the speed that is soon to be feared at this share of rated. It acts at its full rate
// from a band above that, and leaves the law alone from a band below. The second leaves room for a
// flow meter that reads low, until its error has been learnt.
constexpr double calibrated_ceiling_share = 1.10;
constexpr double first_ceiling_share = 0.95;
constexpr double ceiling_band_share = 0.05;
constexpr Duration foresight = 300ms;

// Shares of the rated torque: the least that is added, and a step that no speed can ignore.
constexpr double probing_share = 0.25;
constexpr double jolting_share = 0.2;

constexpr Duration longest_unchanged = 30s;
constexpr Duration longest_doubt_untested = 3s;
// A test sheds the load, so the generator first gets the time to bear the reading out.
constexpr Duration longest_doubt_under_load = 9s;
constexpr double testing_pace = 0.2;  // of the pitch rate
constexpr double unloaded_testing_pace = 0.5;
constexpr double unloaded_share = 0.01;  // of the rated torque
constexpr double longest_test_deg = 30;

bool is_good(const Measurement& one) { return one.quality == MeasurementQuality::good; }

double ceiling_share(const ReckonedSpeed& reckoned) {
  return reckoned.is_calibrated() ? calibrated_ceiling_share : first_ceiling_share;
}

// The model alone counts for nothing against a loaded generator. A reading that has stopped moving
// is still outrun by the carried speed.
double doubted_rad_s(const ReckonedSpeed& reckoned, const RotorInputs& now) {
  return reckoned.is_borne_out(now) ? std::max(reckoned.witnessed_rad_s(), reckoned.carried_rad_s())
                                    : reckoned.feared_rad_s();
}

}  // namespace

bool shows_rest(const InputMeasurements& all) {
  return is_good(all[rotor_speed]) && all[rotor_speed].counts / 1e6 < Ratings::braking_speed_rad_s;
}

bool shows_idle_blades(const InputMeasurements& all) {
  return is_good(all[pitch]) && all[pitch].counts >= idle_pitch_mdeg;
}

void SpeedEvidence::observe(const InputMeasurements& all, const OutputCounts& demands,
                            Duration elapsed) {
  // One value says nothing about a whole pause.
  const Duration step = std::clamp(elapsed, Duration{}, least_patience);
  now_.take(all, demands);
  const bool is_out_of_reach = all[rotor_speed].age_ms * 1ms > outage;
  if (std::exchange(was_out_of_reach_, is_out_of_reach) || demands[standard_output::brake] != 0) {
    reckoned_.start_from_the_reading(now_);
    run_ = {};
    return;
  }
  reckoned_.observe(now_, step);
  watch_level(step);
  watch_steadiness(step);
  watch_start(step);
  restrain(step);
}

// The load that follows a verdict hides the generator's speed again, so the verdict must last.
// And so one wild value of the power must not be enough for it.
void SpeedEvidence::watch_level(Duration step) {
  run_.witnessed_rad_s.add(reckoned_.witnessed_rad_s(), step,
                           now_.speed.lag + now_.power.update + least_patience);
  const double feared_rad_s = doubted_rad_s(reckoned_, now_);
  const double working_share = ceiling_share(reckoned_) - 2 * ceiling_band_share;
  const bool is_far_below =
      feared_rad_s > working_share * now_.rated.speed_rad_s() &&
      now_.reading_rad_s() + now_.resolution_rad_s() < far_below_share * feared_rad_s;
  run_.far_below_for = is_far_below ? run_.far_below_for + step : 0ns;
  run_.dropped_for = has_dropped() ? run_.dropped_for + step : 0ns;
  run_.was_below_generator =
      run_.was_below_generator ||
      run_.witnessed_rad_s.least() > reckoned_.most_reading_rad_s() + now_.tolerance_rad_s();
  run_.is_too_low = run_.is_too_low || run_.was_below_generator ||
                    run_.dropped_for > longest_drop + now_.generator_lag() ||
                    run_.far_below_for > longest_far_below;
}

// While a law ramps the torque, it can move power and pitch a long way at exactly one speed.
void SpeedEvidence::watch_steadiness(Duration step) {
  const Ratings& rated = now_.rated;
  run_.steady_for += step;
  if (!now_.are_good() || now_.speed.change != 0 ||
      std::fabs(now_.torque.value - steady_at_.torque_nm) >= rated.torque_nm / 50) {
    run_.steady_for = 0ns;
    steady_at_.torque_nm = now_.torque.value;
  }
  if (run_.steady_for <= now_.generator_lag()) {
    steady_at_ = {steady_at_.torque_nm, now_.power.value, now_.flow.value, now_.pitch.value};
  }
  if (reckoned_.is_power_settling()) steady_at_.power_w = now_.power.value;
  const double unresolved_w =
      rated.watts_per_torque_and_speed() * now_.load_nm * 2 * now_.resolution_rad_s();
  const bool is_jolted =
      run_.restraint && now_.load_nm <= run_.restraint->least_torque_nm + 1 &&
      now_.load_nm >= reckoned_.least_load_nm() + jolting_share * rated.torque_nm &&
      reckoned_.carried_rad_s() > now_.reading_rad_s() + telling_rad_s();
  run_.has_ignored_load = now_.speed.change == 0 && (run_.has_ignored_load || is_jolted);
  const bool has_ignored_test =
      run_.tested_from_deg && now_.pitch.value > *run_.tested_from_deg + longest_test_deg;
  // A heavy rotor may take seconds to cross one step of a coarse sensor, so that is only tested.
  const bool has_ignored_torques =
      run_.has_ignored_load || (now_.reading_rad_s() >= turning_rad_s && has_water_changed());
  const bool is_outrun = run_.unchanged_for > now_.speed.lag &&
                         reckoned_.carried_rad_s() > now_.reading_rad_s() + now_.noise_rad_s() +
                                                         2 * now_.resolution_rad_s();
  run_.is_test_due = now_.speed.change == 0 &&
                     (run_.is_test_due || is_outrun || (has_ignored_torques && now_.is_coarse()));
  run_.should_have_moved = has_ignored_test || (has_ignored_torques && !now_.is_coarse()) ||
                           std::fabs(now_.power.value - steady_at_.power_w) >
                               telling_share * rated.power_w + unresolved_w;
}

// Whether flow and pitch would now hold the rotor at a speed that the sensor could tell apart.
// Where they pull against each other, the model may be wrong about either by a factor of two.
bool SpeedEvidence::has_water_changed() const {
  const auto gain_nm = [&](double flow_m_s, double more_rad_s, double pitch_deg) {
    return water_torque_nm(now_.rated, flow_m_s, now_.reading_rad_s() + more_rad_s, pitch_deg) -
           water_torque_nm(now_.rated, steady_at_.flow_m_s, now_.reading_rad_s(),
                           steady_at_.pitch_deg);
  };
  const double telling_nm = -gain_nm(steady_at_.flow_m_s, telling_rad_s(), steady_at_.pitch_deg);
  const double unsure_m_s = unsure_flow_m_s + 2 * now_.flow.mean_change;
  return std::ranges::any_of(std::array{1.0, -1.0}, [&](double sign) {
    const double flow_m_s = std::max(now_.flow.value - sign * unsure_m_s, 0.0);
    const double pitch_deg = now_.pitch.value;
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
void SpeedEvidence::watch_start(Duration step) {
  const double reading_rad_s = now_.reading_rad_s();
  run_.is_driven = std::max(now_.pitch.value, now_.pitch_demand_deg) < working_pitch_deg &&
                   now_.flow.value >= now_.strong_flow_m_s();
  const bool may_be_stalled =
      std::max(now_.load_nm, now_.torque.value) > now_.rated.torque_nm / 50 &&
      reckoned_.witnessed_rad_s() < reading_rad_s + now_.tolerance_rad_s();
  const bool is_far_behind =
      reading_rad_s < Ratings::braking_speed_rad_s ||
      (!may_be_stalled && reading_rad_s + now_.tolerance_rad_s() < reckoned_.feared_rad_s() / 2);
  run_.dawdled_for += step;
  if (!run_.is_driven || !is_far_behind || !now_.speed.is_good ||
      reading_rad_s > dawdles_at_rad_s_ + now_.noise_rad_s()) {
    run_.dawdled_for = 0ns;
    dawdles_at_rad_s_ = reading_rad_s;
  }
}

// A reading in doubt must move by more than noise, since a broken wire has that too.
void SpeedEvidence::test_reading(bool is_restrained, Duration step) {
  const double reading_rad_s = now_.reading_rad_s();
  const bool has_moved = std::fabs(reading_rad_s - moved_to_rad_s_) > now_.noise_rad_s();
  if (has_moved) moved_to_rad_s_ = reading_rad_s;
  run_.doubted_for = has_moved ? 0ns : run_.doubted_for + (is_restrained ? step : 0ns);
  const bool is_unchanged = now_.speed.change == 0 && reading_rad_s >= turning_rad_s;
  run_.unchanged_for = is_unchanged ? run_.unchanged_for + step : 0ns;

  const Duration longest_doubt = reckoned_.witnessed_rad_s() > 0
                                     ? longest_doubt_under_load + now_.generator_lag()
                                     : longest_doubt_untested;
  if (!run_.is_test_due && run_.doubted_for <= longest_doubt &&
      run_.unchanged_for <= longest_unchanged) {
    run_.tested_from_deg.reset();
  } else if (!run_.tested_from_deg) {
    run_.tested_from_deg = now_.pitch.value;
  }
}

void SpeedEvidence::restrain(Duration step) {
  const double load_nm = needed_load_nm();
  double pace = needed_pitch_pace();
  test_reading(pace > -0.5, step);
  if (load_nm > 0) pace = std::max(pace, 0.0);
  if (run_.tested_from_deg) pace = std::max(pace, testing_pace);
  // A fine sensor that is sound ends this at once. Real blades may shed far less than the model's.
  if (run_.is_test_due && !now_.is_coarse()) pace = 1;
  // Nor may the model judge the pitch for a load that goes, until a reading in doubt has moved.
  const bool is_unloading = reckoned_.is_power_settling() && now_.load_nm < now_.torque.value;
  if (run_.doubted_for > 0ns && is_unloading) pace = 1;
  // A coarse reading hides much of a runaway, so it is tested at once where that costs no power.
  if (run_.doubted_for > 0ns && now_.is_coarse()) {
    const bool is_unloaded = now_.load_nm < unloaded_share * now_.rated.torque_nm;
    if (is_unloaded) pace = std::max(pace, unloaded_testing_pace);
    if (load_nm > 0) pace = 1;
  }
  if (pace <= -1) return run_.restraint.reset();
  run_.restraint = {load_nm,
                    now_.pitch_demand_deg + pace * now_.rated.pitch_rate_deg_s * in_s(step)};
}

// It only rises while the doubt lasts, because the generator measures best at a steady load.
double SpeedEvidence::needed_load_nm() const {
  const Ratings& rated = now_.rated;
  const double carried_rad_s = reckoned_.carried_rad_s();
  const double unseen_rad_s = carried_rad_s - now_.reading_rad_s();
  const double braking_nm = overspeed_torque_nm(rated, carried_rad_s);
  double load_nm = 0;
  if (unseen_rad_s > now_.tolerance_rad_s() / 2) {
    load_nm = run_.restraint.value_or(Restraint{}).least_torque_nm;
    const bool is_urgent = (braking_nm > 0 && unseen_rad_s > now_.tolerance_rad_s()) ||
                           carried_rad_s > rated.overspeed_rad_s();
    if (is_urgent) load_nm = std::max({load_nm, braking_nm, probing_share * rated.torque_nm});
  }
  if (!run_.is_too_low) return load_nm;
  // The device will keep this load while it stops the rotor.
  const double water_nm =
      water_torque_nm(rated, reckoned_.model().flow_scale * reckoned_.flow_m_s(),
                      rated.speed_rad_s(), reckoned_.pitch_deg());
  return std::max(load_nm, water_nm / rated.load_factor());
}

// As a share of the pitch rate, towards feather. At -1 the law may do as it likes.
double SpeedEvidence::needed_pitch_pace() const {
  const double feared_rad_s = doubted_rad_s(reckoned_, now_);
  if (feared_rad_s <= now_.reading_rad_s() + now_.tolerance_rad_s() / 2) return -1;
  RotorModel soon = reckoned_.model();
  soon.advance(now_, reckoned_.flow_m_s(), reckoned_.pitch_deg(), foresight);
  const double soon_rad_s = feared_rad_s + soon.speed_rad_s - reckoned_.model().speed_rad_s;
  const double excess_share = soon_rad_s / now_.rated.speed_rad_s() - ceiling_share(reckoned_);
  return std::clamp(excess_share / ceiling_band_share, -1.0, 1.0);
}

// The share of the rated speed allows for a lull, noise and a coarse sensor.
double SpeedEvidence::deepest_fall_rad_s(Duration within) const {
  return now_.rated.speed_rad_s() / 4 + now_.rated.peak_torque_nm() * now_.rated.load_factor() /
                                            now_.rated.inertia_kg_m2 * in_s(within);
}

// A heavy rotor gets twice the time that it should need in the weakest of the strong flows.
bool SpeedEvidence::fails_to_start(Duration patience) const {
  if (run_.dawdled_for < patience) return false;
  const double water_nm =
      now_.rated.best_torque_per_flow_squared() * squared(now_.strong_flow_m_s());
  return water_nm / now_.rated.inertia_kg_m2 * in_s(run_.dawdled_for) >=
         2 * Ratings::braking_speed_rad_s;
}

bool SpeedEvidence::is_more_than_noise(double from_urad_s, double to_urad_s) const {
  return std::fabs(to_urad_s - from_urad_s) / 1e6 > now_.noise_rad_s();
}

double SpeedEvidence::telling_rad_s() const {
  return telling_share * now_.rated.speed_rad_s() + 2 * now_.resolution_rad_s();
}

}  // namespace tidal
