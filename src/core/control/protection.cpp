#include "core/control/protection.hpp"

#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

// Ten bad readings in a row cause a trip. So, in the end, does any share above one in four.
constexpr std::uint32_t doubt_per_bad_reading = 3;
constexpr std::uint32_t tripping_doubt = 30;

// Water, generator and brake together cannot change the rotor's speed faster.
constexpr double greatest_acceleration_rad_s2 = 10;

bool is_in_range(const Sensors& sensors, const Ratings& rated) {
  return is_between(sensors.flow_mm_s / 1e3, 0, 3 * Ratings::cut_out_m_s) &&
         is_between(sensors.rotor_speed_urad_s / 1e6, -0.1, 3 * rated.speed_rad_s()) &&
         is_between(sensors.pitch_mdeg / 1e3, -1, Ratings::feathered_deg + 1) &&
         is_between(sensors.torque_nm, 0, 2 * rated.torque_nm) &&
         is_between(sensors.power_w, 0, 4.0 * rated.power_w);
}

bool is_within_reach(double change_rad_s, Duration elapsed) {
  const double reach_rad_s = greatest_acceleration_rad_s2 * in_s(elapsed);
  return is_between(change_rad_s, -reach_rad_s, reach_rad_s);
}

}  // namespace

Assessment Protection::examine(const Sensors& sensors, const Ratings& rated, Duration elapsed,
                               bool parked) {
  const double speed_rad_s = sensors.rotor_speed_urad_s / 1e6;
  const bool first = elapsed == 0ns;
  const bool jumped = !first && !is_within_reach(speed_rad_s - last_speed_urad_s / 1e6, elapsed);
  const bool frozen = !parked && sensors.rotor_speed_urad_s == last_speed_urad_s;
  const bool usable = is_in_range(sensors, rated) && !jumped;
  last_speed_urad_s = sensors.rotor_speed_urad_s;

  doubt = std::min(doubt, tripping_doubt);
  if (!usable || frozen) {
    doubt += doubt_per_bad_reading;
  } else if (doubt > 0) {
    --doubt;
  }

  if (doubt >= tripping_doubt) return {usable, Trip::bad_sensor};
  if (usable && speed_rad_s > rated.overspeed_rad_s()) return {usable, Trip::overspeed};
  return {usable, Trip::none};
}

}  // namespace tidal
