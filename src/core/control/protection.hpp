// The protection function of a control law: it says whether the law may act on its readings, and
// trips on overspeed, that is, asks for a safe stop. It does not judge the sensors. The turbine
// does, and stops by itself if one stays bad (core/sensors/sensor_monitor.hpp).
#pragma once

#include <cstdint>

#include "core/control/arithmetic.hpp"
#include "core/control/law.hpp"

namespace tidal {

struct Assessment {
  bool usable = false;  // the readings are plausible, so the law may act on them
  Trip trip = Trip::none;
};

// A site's own law may keep this in its memory. A law's fingerprint covers that memory, and a
// unit's disks name its law by the fingerprint. So these fields must hold what they did in earlier
// releases, although nothing reads them. Such laws also pass `examine` two more arguments.
struct Protection {
  std::int32_t last_speed_urad_s = 0;
  std::uint32_t unused = 0;

  Assessment examine(const Sensors& sensors, const Ratings& rated, Duration /*elapsed*/ = {},
                     bool /*parked*/ = false) {
    last_speed_urad_s = sensors.rotor_speed_urad_s;
    const bool is_too_fast = !sensors.is_suspect(standard_input::rotor_speed) &&
                             sensors.rotor_speed_urad_s / 1e6 > rated.overspeed_rad_s();
    return {sensors.suspect == 0, is_too_fast ? Trip::overspeed : Trip::none};
  }
};

}  // namespace tidal
