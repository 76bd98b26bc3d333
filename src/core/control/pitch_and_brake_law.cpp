// The default control law: variable speed and variable pitch, as in a wind turbine.
//
// Generator torque acts at once, but without it the rotor overspeeds in a quarter of a second.
// Pitch can shed any load, but takes nine seconds from end to end. So the rotor's speed selects the
// region:
//
//   well below the target   fine pitch, and the torque that holds the best tip-speed ratio
//   just below it           torque rises steeply, to as much as the power ceiling allows
//   at the target           that torque, while a PI loop on pitch holds the speed
//   well above rated speed  more torque, whatever the ceiling, until pitch has caught up
//
// New limits from operators are ramped no faster than pitch can follow, so the last region is rare.
#include "core/control/arithmetic.hpp"
#include "core/control/pitch_loop.hpp"
#include "core/control/power_surplus.hpp"
#include "core/control/protection.hpp"
#include "core/control/shipped_laws.hpp"

namespace tidal {
namespace {

struct TunedValues {
  PitchGains gains;
  double power_ramp_w_s;
  double speed_ramp_rad_s2;
  double cut_in_m_s;
  double cut_out_m_s;
};

TunedValues tuned_values(const Tuning& tuning, const Ratings& rated) {
  const auto at = [&](std::size_t index) -> double {
    return shipped_parameters[index].or_default(tuning[index]);
  };
  return {{at(0), at(1), at(2)},
          at(3) * 1e3 * ramp_scale(rated),
          at(4) / 1e3,
          at(5) / 1e3 * (rated.cut_in_m_s / reference_model.cut_in_m_s),
          at(6) / 1e3 * flow_scale(rated)};
}

// Whatever the tuned ramp, power above an export cap is shed at the fastest that may be tuned.
constexpr double shedding_w_s = shipped_parameters[3].maximum * 1e3;

constexpr double torque_rate_nm_s = 40'000;  // for the reference model; scaled by rated torque

// Torque is flat down to this share below the target speed, and steep below that.
constexpr double speed_band = 0.04;
// While pitched blades are on their way back, the flow can still carry the load. So with a slow
// drive the band is wider by this for each degree of pitch, up to the second figure.
constexpr double band_per_deg = 0.02;
constexpr double widest_further_band = 0.12;
constexpr double steep_rad_s = 0.1;  // from no torque to rated

// The guard's speeds are shares of rated. It sets in later with a slower drive, or each gust would
// break the power limit: at 1.08 with the quickest, and at 1.13 with the slowest.
constexpr double latest_guard = 1.14;
constexpr double earliest_guard = 1.04;
constexpr double guard_above_held_speed = 0.025;
constexpr double guard_width = 0.065;  // from no torque to the peak

// A limiter holds the speed this much lower for each second of the drive's lag, as it needs room.
constexpr double limiters_caution_per_s = 0.08;

// Under a limit on power it holds this share of rated speed. That is just enough for the other law
// to see rated speed and ask for full load, and leaves the rotor the room that this law gives it.
constexpr double held_speed_under_limit = 1.01;

// Anti-windup: a demand that is this much finer than the blades, beyond their lag, waits for them.
constexpr double waiting_deg = 6;
constexpr double end_stop_deg = 5;  // how far short of feather real blades may stop

constexpr double connecting_speed_rad_s = 0.25;
constexpr double flow_averaging_s = 10;
constexpr double flow_hysteresis = 0.1;

// A longer gap between steps counts as this long, or the command would jump to make up for it.
constexpr Duration longest_step = 100ms;

struct PitchLawState {
  PitchLoop pitch;
  double torque_nm;  // the last demand
  double target_speed_rad_s;
  double power_ceiling_w;
  double mean_flow_m_s;
  Mode mode;
  // These flags are bytes because memory may hold any bits, and most are not valid in a bool.
  std::uint8_t initialized;  // zero in blank memory
  std::uint8_t flow_is_workable;
  std::uint8_t has_yielded;      // as a limiter, to the other law's pitch
  std::uint8_t inherited_speed;  // above rated, in thousandths; see bear_inherited_speed
  std::uint8_t unused;           // so that there is no padding
  PowerSurplus surplus;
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
  double headroom = 1;  // the factor by which the pitch loop's target is above the speed limit
  TunedValues tuned;
  Ratings rated;
};

double step_in_s(const LawInput& input) {
  return in_s(std::clamp(input.elapsed, 0ns, longest_step));
}

bool is_power_limited(const LawInput& input) {
  return input.export_cap_w || input.setpoints.power_limit_w < input.ratings.power_w;
}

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
      .step_s = step_in_s(input),
      .tuned = tuned_values(setpoints.tuning, rated),
      .rated = rated,
  };
}

// The memory arrives over the network, and may hold anything. A state that this law could not have
// stored is treated as blank. Blank memory demands a feathered rotor until there is a usable
// reading.
PitchLawState load_state(const LawMemory& memory, const Ratings& rated) {
  const auto state = load<PitchLawState>(memory);
  const bool valid = state.initialized == 1 && state.mode <= Mode::last && state.pitch.is_valid() &&
                     is_between(state.torque_nm, 0, rated.peak_torque_nm()) &&
                     is_between(state.target_speed_rad_s, 0, rated.speed_rad_s()) &&
                     is_between(state.power_ceiling_w, 0, rated.power_w) &&
                     is_between(state.mean_flow_m_s, 0, 10 * flow_scale(rated));
  return valid ? state : PitchLawState{.pitch = {.aim_deg = Ratings::feathered_deg}};
}

// Bumpless transfer after a safe stop or a loss of memory: continues from the measured values.
void track_sensors(PitchLawState& state, const StepInput& now) {
  state.pitch = {now.pitch_deg, 0, now.speed_rad_s};
  state.torque_nm = now.torque_nm;
  state.target_speed_rad_s =
      std::clamp(now.speed_rad_s, now.speed_limit_rad_s, now.rated.speed_rad_s());
  const double shaft_w = state.surplus.power_w(now.torque_nm, now.speed_rad_s, now.rated);
  state.power_ceiling_w = std::clamp<double>(shaft_w, now.power_w, now.rated.power_w);
}

// Bumpless transfer from another law. That law decided from the mean flow whether to run, and a
// gust or a lull at the moment of the switch must not reverse the decision.
void continue_from(const Actuation& last, PitchLawState& state, const StepInput& now) {
  state.pitch.continue_from(last.pitch_mdeg / 1e3);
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

// Another law may hand over a rotor that it held above rated speed. To slow that with the generator
// would break every limit on power. So pitch slows it, and the guard follows it down.
void bear_inherited_speed(PitchLawState& state, const LawInput& input, const StepInput& now) {
  const int most = rounded(1e3 * (highest_held_speed - 1));
  const int before = input.handover ? most : std::min<int>(state.inherited_speed, most);
  const int excess = rounded(1e3 * (now.speed_rad_s / now.rated.speed_rad_s() - 1));
  state.inherited_speed = static_cast<std::uint8_t>(std::clamp(excess, 0, before));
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
    const bool feathered = !input.sensors.is_suspect(standard_input::pitch) &&
                           now.pitch_deg >= Ratings::feathered_deg - end_stop_deg;
    return at_rest && feathered ? Mode::parked : Mode::stopping;
  }
  const bool connected =
      state.mode == Mode::generating ? !at_rest : now.speed_rad_s >= connecting_speed_rad_s;
  return connected ? Mode::generating : Mode::starting;
}

void ramp_limits(PitchLawState& state, const StepInput& now) {
  const double wanted_w = state.mode == Mode::generating ? now.power_limit_w : 0;
  // A falling ceiling starts from the power now being generated, so that it takes effect at once.
  // That is reckoned from the torque, since a meter that read low would take the load off the
  // rotor.
  const double from_w = std::min(
      state.power_ceiling_w,
      std::max(wanted_w, state.surplus.power_w(state.torque_nm, now.speed_rad_s, now.rated)));
  state.power_ceiling_w = std::min(
      approach(from_w, wanted_w, now.tuned.power_ramp_w_s * now.step_s),
      std::max(now.export_cap_w, from_w - shedding_w_s * ramp_scale(now.rated) * now.step_s));
  state.target_speed_rad_s = approach(state.target_speed_rad_s, now.speed_limit_rad_s,
                                      now.tuned.speed_ramp_rad_s2 * now.step_s);
}

double next_torque_nm(const PitchLawState& state, const StepInput& now) {
  const double speed_rad_s = std::max(now.speed_rad_s, Ratings::braking_speed_rad_s);
  const double steep_nm_per_rad_s = now.rated.torque_nm / steep_rad_s;
  const double best_nm = now.rated.best_torque_per_flow_squared() / now.rated.load_factor() *
                         squared(now.rated.matching_flow_m_s(speed_rad_s));
  const double band =
      speed_band + (1 - quiet_share(now.rated)) *
                       std::min(state.pitch.aim_deg * band_per_deg, widest_further_band);
  const double holding_nm =
      now.rated.torque_nm +
      (speed_rad_s - state.target_speed_rad_s * (1 - band)) * steep_nm_per_rad_s;
  const double allowed_nm = state.surplus.torque_nm(state.power_ceiling_w, speed_rad_s, now.rated);
  const double working_nm =
      std::min({std::max(best_nm, holding_nm), allowed_nm, now.rated.torque_nm});
  const double guarding_nm =
      guarding_torque_nm(speed_rad_s, 1 + state.inherited_speed / 1e3, now.rated);
  const double wanted_nm = std::min(working_nm + guarding_nm, now.rated.peak_torque_nm());
  const double rate_nm_s = torque_rate_nm_s * (now.rated.torque_nm / reference_model.torque_nm);
  return approach(state.torque_nm, wanted_nm, rate_nm_s * now.step_s);
}

void move_pitch(PitchLawState& state, const StepInput& now, const Sensors& sensors) {
  const Ratings& rated = now.rated;
  double rate_deg_s = state.pitch.wanted_deg_s(
      now.speed_rad_s, state.target_speed_rad_s * now.headroom, now.step_s, now.tuned.gains, rated);
  // A reading can make the demand wait on its way to fine, but never moves it.
  const double behind_deg = waiting_deg + rated.pitch_lag_s() * rated.pitch_rate_deg_s;
  if (!sensors.is_suspect(standard_input::pitch) &&
      now.pitch_deg > state.pitch.aim_deg + behind_deg) {
    rate_deg_s = std::max(rate_deg_s, 0.0);
  }
  const bool running = state.mode == Mode::starting || state.mode == Mode::generating;
  state.pitch.move(running ? rate_deg_s : rated.pitch_rate_deg_s, now.step_s, rated);
}

void control(PitchLawState& state, const LawInput& input, const StepInput& now) {
  if (state.initialized == 0 || input.stop_latched) track_sensors(state, now);
  if (state.initialized == 0) {
    state.initialized = 1;
    state.mean_flow_m_s = now.flow_m_s;
    state.flow_is_workable = now.flow_m_s >= now.tuned.cut_in_m_s ? 1 : 0;
  }
  if (input.handover && !input.stop_latched) continue_from(*input.handover, state, now);
  bear_inherited_speed(state, input, now);
  const bool was_generating = state.mode == Mode::generating;
  if (was_generating && !input.stop_latched && input.sensors.suspect == 0)
    state.surplus.observe(input, state.torque_nm, state.power_ceiling_w, now.step_s);
  if (!input.sensors.is_suspect(standard_input::flow)) average_flow(state, now);
  state.mode = next_mode(state, now, input);
  // The rotor has come to rest against the law's will, so its device may have feathered it.
  if (was_generating && state.mode == Mode::starting)
    state.pitch.continue_from(std::max(state.pitch.aim_deg, now.pitch_deg));
  ramp_limits(state, now);
  state.torque_nm = next_torque_nm(state, now);
  move_pitch(state, now, input.sensors);
  // The command that releases a stop begins where the blades are.
  if (input.stop_latched) state.pitch.lead_deg = 0;
}

// A rotor under load must be controlled in every cycle, and that needs only its speed. So the law
// goes on through any other bad reading, but it starts or takes over nothing on one.
bool can_go_on(const PitchLawState& state, const LawInput& input) {
  const bool is_loaded = state.mode == Mode::generating || state.mode == Mode::stopping;
  return state.initialized == 1 && is_loaded && !input.stop_latched &&
         !input.sensors.is_suspect(standard_input::rotor_speed);
}

Actuation step(LawMemory& memory, const LawInput& input, const StepInput& now) {
  PitchLawState state = load_state(memory, input.ratings);
  const Assessment assessment = Protection{}.examine(input.sensors, input.ratings);
  if (assessment.usable || can_go_on(state, input)) control(state, input, now);
  store(memory, state);
  return {
      .pitch_mdeg = rounded(state.pitch.demand_deg() * 1e3),
      .torque_nm = rounded(state.torque_nm),
      .brake = state.mode == Mode::parked && state.initialized == 1,
      .mode = state.mode,
      .trip = assessment.trip,
  };
}

}  // namespace

double guarding_torque_nm(double speed_rad_s, double held_speed, const Ratings& rated) {
  const double from = std::max(held_speed + guard_above_held_speed,
                               latest_guard - (latest_guard - earliest_guard) * quiet_share(rated));
  return std::max(speed_rad_s / rated.speed_rad_s() - from, 0.0) / guard_width *
         rated.peak_torque_nm();
}

Actuation pitch_and_brake_law(LawMemory& memory, const LawInput& input) {
  return step(memory, input, step_input(input));
}

Actuation pitch_and_brake_limiter(LawMemory& memory, const LawInput& input) {
  StepInput now = step_input(input);
  now.tuned = tuned_values({}, input.ratings);
  if (input.setpoints.speed_limit_urad_s >= input.ratings.speed_urad_s) {
    now.headroom = is_power_limited(input)
                       ? held_speed_under_limit
                       : highest_held_speed - limiters_caution_per_s * input.ratings.pitch_lag_s();
  }
  return step(memory, input, now);
}

ChosenPitch choose_pitch(LawMemory& memory, double last_deg, double wanted_deg,
                         const LawInput& input) {
  PitchLawState state = load_state(memory, input.ratings);
  const double limiters_deg = state.pitch.demand_deg();
  const bool may_lower = state.has_yielded != 0 && !is_power_limited(input);
  const bool yields = wanted_deg >= limiters_deg || (may_lower && limiters_deg <= last_deg);
  if (yields) {
    const double reach_deg = input.ratings.pitch_rate_deg_s * step_in_s(input);
    state.pitch.continue_from(
        std::clamp(approach(last_deg, wanted_deg, reach_deg), 0.0, Ratings::feathered_deg));
  }
  state.has_yielded = yields ? 1 : 0;
  store(memory, state);
  return {state.pitch.demand_deg(), !yields};
}

}  // namespace tidal
