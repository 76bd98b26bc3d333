// The default control law: variable speed and variable pitch, as in a wind turbine.
//
// Generator torque acts at once, but without it the rotor overspeeds in a quarter of a second.
// Pitch can shed any load, but takes nine seconds from end to end. So the rotor's speed selects the
// region:
//
//   well below the target   fine pitch, and the torque that holds the best tip-speed ratio
//   just below it           torque rises steeply, to as much as the power ceiling allows
//   at the target           that torque, while a PI loop on pitch holds the speed
//   above rated speed       more torque, whatever the ceiling, until pitch has caught up
//
// New limits from operators are ramped no faster than pitch can follow, so the last region is rare.
#include "core/control/arithmetic.hpp"
#include "core/control/power_surplus.hpp"
#include "core/control/protection.hpp"
#include "core/control/shipped_laws.hpp"

namespace tidal {
namespace {

struct TunedValues {
  double proportional_gain;
  double integral_gain_per_s;
  double gain_halving_deg;
  double power_ramp_w_s;
  double speed_ramp_rad_s2;
  double cut_in_m_s;
  double cut_out_m_s;
};

TunedValues tuned_values(const Tuning& tuning) {
  const auto at = [&](std::size_t index) -> double {
    return shipped_parameters[index].or_default(tuning[index]);
  };
  return {at(0), at(1), at(2), at(3) * 1e3, at(4) / 1e3, at(5) / 1e3, at(6) / 1e3};
}

// Whatever the tuned ramp, power above an export cap is shed at the fastest that may be tuned.
constexpr double shedding_w_s = shipped_parameters[3].maximum * 1e3;

constexpr double torque_rate_nm_s = 40'000;  // for the reference model; scaled by rated torque

// Torque is flat within this share of the target speed, and steep on either side.
constexpr double speed_band = 0.04;
constexpr double steep_rad_s = 0.1;  // from no torque to rated

// Another law may hand over a rotor that it held this much above rated speed, in thousandths.
constexpr int most_inherited_speed = 80;

// Anti-windup: the pitch demand is never further than this from the measured pitch.
constexpr double pitch_lead_deg = 1;
constexpr double end_stop_deg = 5;  // how far short of feather real blades may stop

constexpr double connecting_speed_rad_s = 0.25;
constexpr double flow_averaging_s = 10;
constexpr double flow_hysteresis = 0.1;

// A longer gap between steps counts as this long, or the command would jump to make up for it.
constexpr Duration longest_step = 100ms;

struct PitchLawState {
  double pitch_deg;  // the last demand, which is also the PI loop's integrator
  double torque_nm;
  double speed_rad_s;  // the last usable reading
  double target_speed_rad_s;
  double power_ceiling_w;
  double mean_flow_m_s;
  Protection protection;
  Mode mode;
  // These flags are bytes because memory may hold any bits, and most are not valid in a bool.
  std::uint8_t initialized;  // zero in blank memory
  std::uint8_t flow_is_workable;
  std::uint8_t inherited_speed;  // above rated, in thousandths; see bear_inherited_speed
  PowerSurplus surplus;
  std::array<std::uint8_t, 2> unused;  // so that there is no padding
};
static_assert(sizeof(PitchLawState) == pitch_and_brake_bytes);

// One step's input, in the law's own units and ranges.
struct StepInput {
  double flow_m_s;
  double speed_rad_s;
  double pitch_deg;
  double torque_nm;
  double power_w;
  double power_limit_w;
  double export_cap_w;
  double speed_limit_rad_s;
  double step_s;
  TunedValues tuned;
  Ratings rated;
};

StepInput step_input(const LawInput& input) {
  const Sensors& sensors = input.sensors;
  const Setpoints& setpoints = input.setpoints;
  const Ratings& rated = input.ratings;
  const auto speed_limit_urad_s =
      std::clamp(setpoints.speed_limit_urad_s, rated.lowest_speed_urad_s, rated.speed_urad_s);
  return {
      .flow_m_s = sensors.flow_mm_s / 1e3,
      .speed_rad_s = std::max(sensors.rotor_speed_urad_s / 1e6, 0.0),
      .pitch_deg = std::clamp(sensors.pitch_mdeg / 1e3, 0.0, Ratings::feathered_deg),
      .torque_nm = std::clamp<double>(sensors.torque_nm, 0, rated.peak_torque_nm()),
      .power_w = std::clamp<double>(sensors.power_w, 0, rated.power_w),
      .power_limit_w = std::clamp<double>(setpoints.power_limit_w, 0, rated.power_w),
      .export_cap_w =
          std::clamp<double>(input.export_cap_w.value_or(rated.power_w), 0, rated.power_w),
      .speed_limit_rad_s = speed_limit_urad_s / 1e6,
      .step_s = in_s(std::clamp(input.elapsed, 0ns, longest_step)),
      .tuned = tuned_values(setpoints.tuning),
      .rated = rated,
  };
}

// The memory arrives over the network, and may hold anything. A state that this law could not have
// stored is treated as blank. Blank memory demands a feathered rotor until there is a usable
// reading.
PitchLawState load_state(const LawMemory& memory, const Ratings& rated) {
  const auto state = load<PitchLawState>(memory);
  const bool valid = state.initialized == 1 && state.mode <= Mode::last &&
                     is_between(state.pitch_deg, 0, Ratings::feathered_deg) &&
                     is_between(state.torque_nm, 0, rated.peak_torque_nm()) &&
                     is_between(state.speed_rad_s, 0, 10) &&
                     is_between(state.target_speed_rad_s, 0, rated.speed_rad_s()) &&
                     is_between(state.power_ceiling_w, 0, rated.power_w) &&
                     is_between(state.mean_flow_m_s, 0, 10);
  return valid ? state
               : PitchLawState{.pitch_deg = Ratings::feathered_deg, .protection = state.protection};
}

// Bumpless transfer after a safe stop or a loss of memory: continues from the measured values.
void track_sensors(PitchLawState& state, const StepInput& now) {
  state.pitch_deg = now.pitch_deg;
  state.torque_nm = now.torque_nm;
  state.speed_rad_s = now.speed_rad_s;
  state.target_speed_rad_s =
      std::clamp(now.speed_rad_s, now.speed_limit_rad_s, now.rated.speed_rad_s());
  state.power_ceiling_w = now.power_w;
}

// Bumpless transfer from another law. That law decided from the mean flow whether to run, and a
// gust or a lull at the moment of the switch must not reverse the decision.
void continue_from(const Actuation& last, PitchLawState& state, const StepInput& now) {
  state.pitch_deg = last.pitch_mdeg / 1e3;
  state.torque_nm = last.torque_nm;
  state.mode = last.mode;
  const bool running = last.mode == Mode::starting || last.mode == Mode::generating;
  const double safe_m_s = now.tuned.cut_out_m_s * (1 - flow_hysteresis);
  const bool slack = now.flow_m_s < (now.tuned.cut_in_m_s + safe_m_s) / 2;
  const double idle_m_s = slack ? 0 : now.tuned.cut_out_m_s;
  state.flow_is_workable = running ? 1 : 0;
  state.mean_flow_m_s =
      running ? std::clamp(now.flow_m_s, now.tuned.cut_in_m_s, safe_m_s) : idle_m_s;
}

// To slow such a rotor with the generator would break every limit on power. So pitch slows it, and
// meanwhile the speed at which more torque sets in follows it down.
void bear_inherited_speed(PitchLawState& state, const LawInput& input, const StepInput& now) {
  if (input.format < 13) return;
  const int before = input.handover ? most_inherited_speed : state.inherited_speed;
  const int excess = rounded(1e3 * (now.speed_rad_s / now.rated.speed_rad_s() - 1));
  state.inherited_speed =
      static_cast<std::uint8_t>(std::clamp(excess, 0, std::min(before, most_inherited_speed)));
}

void average_flow(PitchLawState& state, const StepInput& now) {
  state.mean_flow_m_s += (now.flow_m_s - state.mean_flow_m_s) * (now.step_s / flow_averaging_s);
  const bool working = state.flow_is_workable != 0;
  const double least_m_s = now.tuned.cut_in_m_s * (working ? 1 - flow_hysteresis : 1);
  const double most_m_s = now.tuned.cut_out_m_s * (working ? 1 : 1 - flow_hysteresis);
  state.flow_is_workable = is_between(state.mean_flow_m_s, least_m_s, most_m_s) ? 1 : 0;
}

Mode next_mode(const PitchLawState& state, const StepInput& now, const LawInput& input) {
  const bool at_rest = now.speed_rad_s < Ratings::braking_speed_rad_s;
  if (!input.setpoints.run || state.flow_is_workable == 0) {
    const double short_deg = input.format < 13 ? pitch_lead_deg : end_stop_deg;
    const bool feathered = now.pitch_deg >= Ratings::feathered_deg - short_deg;
    return at_rest && feathered ? Mode::parked : Mode::stopping;
  }
  const bool connected =
      state.mode == Mode::generating ? !at_rest : now.speed_rad_s >= connecting_speed_rad_s;
  return connected ? Mode::generating : Mode::starting;
}

void ramp_limits(PitchLawState& state, const StepInput& now) {
  const double wanted_w = state.mode == Mode::generating ? now.power_limit_w : 0;
  // A falling ceiling starts from the power now being generated, so that it takes effect at once.
  const double from_w = std::min(state.power_ceiling_w, std::max(wanted_w, now.power_w));
  state.power_ceiling_w =
      std::min(approach(from_w, wanted_w, now.tuned.power_ramp_w_s * now.step_s),
               std::max(now.export_cap_w, from_w - shedding_w_s * now.step_s));
  state.target_speed_rad_s = approach(state.target_speed_rad_s, now.speed_limit_rad_s,
                                      now.tuned.speed_ramp_rad_s2 * now.step_s);
}

double next_torque_nm(const PitchLawState& state, const StepInput& now) {
  const double speed_rad_s = std::max(now.speed_rad_s, Ratings::braking_speed_rad_s);
  const double steep_nm_per_rad_s = now.rated.torque_nm / steep_rad_s;
  const double best_nm = now.rated.best_torque_per_flow_squared() / now.rated.load_factor() *
                         squared(now.rated.matching_flow_m_s(speed_rad_s));
  const double holding_nm =
      now.rated.torque_nm +
      (speed_rad_s - state.target_speed_rad_s * (1 - speed_band)) * steep_nm_per_rad_s;
  const double allowed_nm = state.surplus.torque_nm(state.power_ceiling_w, speed_rad_s, now.rated);
  const double working_nm =
      std::min({std::max(best_nm, holding_nm), allowed_nm, now.rated.torque_nm});
  const double guarded_rad_s =
      now.rated.speed_rad_s() * (1 + speed_band + state.inherited_speed / 1e3);
  const double guarding_nm = std::max(speed_rad_s - guarded_rad_s, 0.0) * steep_nm_per_rad_s;
  const double wanted_nm = std::min(working_nm + guarding_nm, now.rated.peak_torque_nm());
  const double rate_nm_s = torque_rate_nm_s * (now.rated.torque_nm / reference_model.torque_nm);
  return approach(state.torque_nm, wanted_nm, rate_nm_s * now.step_s);
}

// A PI loop in velocity form: it outputs a change of pitch, so nothing winds up at a limit.
double pitch_change_deg(const PitchLawState& state, const StepInput& now) {
  const double error_rad_s = now.speed_rad_s - state.target_speed_rad_s;
  const double change_deg = now.tuned.proportional_gain * (now.speed_rad_s - state.speed_rad_s) +
                            now.tuned.integral_gain_per_s * error_rad_s * now.step_s;
  return change_deg / (1 + now.pitch_deg / now.tuned.gain_halving_deg);
}

double next_pitch_deg(const PitchLawState& state, const StepInput& now) {
  const bool running = state.mode == Mode::starting || state.mode == Mode::generating;
  const double from_deg = approach(now.pitch_deg, state.pitch_deg, pitch_lead_deg);
  const double wanted_deg =
      running ? from_deg + pitch_change_deg(state, now) : Ratings::feathered_deg;
  return std::clamp(approach(from_deg, wanted_deg, now.rated.pitch_rate_deg_s * now.step_s), 0.0,
                    Ratings::feathered_deg);
}

void control(PitchLawState& state, const LawInput& input) {
  const StepInput now = step_input(input);
  if (state.initialized == 0 || input.stop_latched) track_sensors(state, now);
  if (state.initialized == 0) {
    state.initialized = 1;
    state.mean_flow_m_s = now.flow_m_s;
    state.flow_is_workable = now.flow_m_s >= now.tuned.cut_in_m_s ? 1 : 0;
  }
  if (input.handover && !input.stop_latched) continue_from(*input.handover, state, now);
  bear_inherited_speed(state, input, now);
  if (state.mode == Mode::generating && !input.stop_latched)
    state.surplus.observe(input, state.torque_nm, state.power_ceiling_w, now.step_s);
  average_flow(state, now);
  state.mode = next_mode(state, now, input);
  ramp_limits(state, now);
  state.torque_nm = next_torque_nm(state, now);
  state.pitch_deg = next_pitch_deg(state, now);
  state.speed_rad_s = now.speed_rad_s;
}

}  // namespace

Actuation pitch_and_brake_law(LawMemory& memory, const LawInput& input) {
  PitchLawState state = load_state(memory, input.ratings);
  const Assessment assessment = state.protection.examine(input.sensors, input.ratings);
  if (assessment.usable) control(state, input);
  store(memory, state);
  return {
      .pitch_mdeg = rounded(state.pitch_deg * 1e3),
      .torque_nm = rounded(state.torque_nm),
      .brake = state.mode == Mode::parked && state.initialized == 1,
      .mode = state.mode,
      .trip = assessment.trip,
  };
}

}  // namespace tidal
