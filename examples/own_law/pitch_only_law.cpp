// A complete control law, as small as a safe one can be. docs/control-law.md walks through it.
//
// Torque always follows the curve that holds the best tip-speed ratio, so the rotor is never left
// without load, and pitch alone keeps both of the operators' limits. The price is that it generates
// at most two thirds of rated power.
#include "core/control/arithmetic.hpp"
#include "core/control/law.hpp"
#include "core/control/pitch_loop.hpp"
#include "core/control/protection.hpp"

namespace tidal {
namespace {

constexpr Parameter gain{"pitch_gain", "Degrees of pitch for each rad/s of excess", 60, 100, 150};
constexpr Parameter reset{"reset_ms", "How soon a lasting excess counts double", 500, 1'000, 4'000};
constexpr std::array parameters{gain, reset};

// Any bit pattern must be a valid State: the memory is blank at first, and arrives over the
// network.
struct State {
  std::int32_t pitch_mdeg;
  std::int32_t speed_urad_s;
  Protection protection;
};

double best_torque_nm(const Ratings& rated, double speed_rad_s) {
  return rated.best_torque_per_flow_squared() / rated.load_factor() *
         squared(rated.matching_flow_m_s(speed_rad_s));
}

// Power grows with the cube of speed, so an excess of power corresponds to a third as much speed.
double excess_rad_s(const LawInput& input) {
  const Sensors& sensors = input.sensors;
  const Setpoints& setpoints = input.setpoints;
  const double of_speed = (1.0 * sensors.rotor_speed_urad_s - setpoints.speed_limit_urad_s) / 1e6;
  const double of_power =
      (1.0 * sensors.power_w - setpoints.power_limit_w) / input.ratings.power_w / 3;
  return std::max(of_speed, of_power);
}

// A PI loop in velocity form. It outputs only a change of pitch, so retuning it is bumpless.
// A drive that lags would swing at the full gain.
double pitch_change_deg(const State& state, const LawInput& input, double step_s) {
  const Tuning& tuning = input.setpoints.tuning;
  const double gained_rad_s = (1.0 * input.sensors.rotor_speed_urad_s - state.speed_urad_s) / 1e6;
  const double resets = step_s * 1e3 / reset.or_default(tuning[1]);
  const double for_drive = quiet_share(input.ratings) / quiet_share(reference_model);
  return for_drive * gain.or_default(tuning[0]) * (gained_rad_s + excess_rad_s(input) * resets);
}

Actuation pitch_only_law(LawMemory& memory, const LawInput& input) {
  auto state = load<State>(memory);
  const Sensors& sensors = input.sensors;
  const double speed_rad_s = std::clamp(sensors.rotor_speed_urad_s / 1e6, 0.0, 2.0);
  const bool run = input.setpoints.run;
  const bool parked = !run && speed_rad_s < Ratings::braking_speed_rad_s;
  const Assessment assessment =
      state.protection.examine(sensors, input.ratings, input.elapsed, parked);

  if (input.elapsed == 0ns || input.stop_latched) state.pitch_mdeg = sensors.pitch_mdeg;
  if (input.handover && !input.stop_latched) state.pitch_mdeg = input.handover->pitch_mdeg;
  const double step_s = in_s(std::clamp<Duration>(input.elapsed, 0ms, 100ms));
  const double reach_deg = assessment.usable ? input.ratings.pitch_rate_deg_s * step_s : 0;
  const double change_deg = run ? pitch_change_deg(state, input, step_s) : reach_deg;
  const double pitch_deg = state.pitch_mdeg / 1e3 + std::clamp(change_deg, -reach_deg, reach_deg);
  state.pitch_mdeg = rounded(std::clamp(pitch_deg, 0.0, Ratings::feathered_deg) * 1e3);
  state.speed_urad_s = sensors.rotor_speed_urad_s;

  store(memory, state);
  return {.pitch_mdeg = state.pitch_mdeg,
          .torque_nm = rounded(
              std::min(best_torque_nm(input.ratings, speed_rad_s), input.ratings.torque_nm)),
          .brake = parked,
          .mode = run ? Mode::generating : (parked ? Mode::parked : Mode::stopping),
          .trip = assessment.trip};
}

}  // namespace

std::span<const ControlLaw> linked_laws() {
  static constexpr std::array laws{ControlLaw{"pitch_only", pitch_only_law, parameters}};
  return laws;
}

}  // namespace tidal
