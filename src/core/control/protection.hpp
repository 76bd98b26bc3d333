// The protection function of a control law: it decides when the law must trip, that is, ask for a
// safe stop. A trip lasts until an operator restarts the turbine, so one bad reading must not cause
// it. Bad readings are therefore debounced with a leaky bucket, which each good reading drains.
#pragma once

#include <cstdint>

#include "core/control/arithmetic.hpp"
#include "core/control/law.hpp"

namespace tidal {

struct Assessment {
  bool usable = false;  // the readings are plausible, so the law may act on them
  Trip trip = Trip::none;
};

// A law keeps this in its memory, so it must work whatever bits it holds.
struct Protection {
  std::int32_t last_speed_urad_s = 0;
  std::uint32_t bucket = 0;

  // `elapsed` is zero for the first reading. Unless the turbine is `parked`, a speed that is
  // exactly the same as before counts as bad, because a working sensor has noise in its last
  // digits.
  Assessment examine(const Sensors& sensors, const Ratings& rated, Duration elapsed, bool parked) {
    const double speed_rad_s = sensors.rotor_speed_urad_s / 1e6;
    const bool first = elapsed == 0ns;
    const bool jumped =
        !first && !is_plausible_change(speed_rad_s - last_speed_urad_s / 1e6, elapsed);
    const bool frozen = !parked && sensors.rotor_speed_urad_s == last_speed_urad_s;
    const bool usable = is_in_range(sensors, rated) && !jumped;
    last_speed_urad_s = sensors.rotor_speed_urad_s;

    bucket = std::min(bucket, trip_level);
    if (!usable || frozen) {
      bucket += per_bad_reading;
    } else if (bucket > 0) {
      --bucket;
    }

    if (bucket >= trip_level) return {usable, Trip::bad_sensor};
    if (usable && speed_rad_s > rated.overspeed_rad_s()) return {usable, Trip::overspeed};
    return {usable, Trip::none};
  }

 private:
  // Ten bad readings in a row cause a trip, and so does any sustained share above one in four.
  static constexpr std::uint32_t per_bad_reading = 3;
  static constexpr std::uint32_t trip_level = 30;

  // Water, generator and brake together cannot change the rotor's speed faster than this.
  static constexpr double max_acceleration_rad_s2 = 10;

  static bool is_in_range(const Sensors& sensors, const Ratings& rated) {
    return is_between(sensors.flow_mm_s / 1e3, 0, 3 * Ratings::cut_out_m_s) &&
           is_between(sensors.rotor_speed_urad_s / 1e6, -0.1, 3 * rated.speed_rad_s()) &&
           is_between(sensors.pitch_mdeg / 1e3, -1, Ratings::feathered_deg + 1) &&
           is_between(sensors.torque_nm, 0, 2 * rated.torque_nm) &&
           is_between(sensors.power_w, 0, 4.0 * rated.power_w);
  }

  static bool is_plausible_change(double change_rad_s, Duration elapsed) {
    const double limit_rad_s = max_acceleration_rad_s2 * in_s(elapsed);
    return is_between(change_rad_s, -limit_rad_s, limit_rad_s);
  }
};

}  // namespace tidal
