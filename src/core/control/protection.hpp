// When a law must give up and ask for a safe stop. A trip lasts until an operator comes, so one bad
// reading must not cause it: doubt builds up with each bad reading and drains with each good one.
#pragma once

#include <cstdint>

#include "core/control/law.hpp"

namespace tidal {

struct Assessment {
  bool usable = false;  // the readings are within range, and fit to steer by
  Trip trip = Trip::none;
};

// This is kept in a law's memory, so it must work whatever bits it holds.
struct Protection {
  std::int32_t last_speed_urad_s = 0;
  std::uint32_t doubt = 0;

  // `elapsed` is zero if there was no reading before. Unless the turbine is `parked`, a speed that
  // reads exactly as before is suspect: a live sensor has noise in its last digits.
  Assessment examine(const Sensors& sensors, const Ratings& rated, Duration elapsed, bool parked);
};

}  // namespace tidal
