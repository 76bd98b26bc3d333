// Reads what a map says about the two speeds and the overspeed switch, and refuses a turbine whose
// rotor they could not protect. None of these keys has a default, because no check can measure them
// on a parked rotor.
#pragma once

#include "turbine/setup/declarations.hpp"

namespace tidal {

// Throws an InputError that shows all there is to add, if the map is one for a single speed.
void require_protection(TomlTable& root);

// For `rotor_speed` or `second_speed`, once its unit and its `update_ms` have been read.
void read_speed_keys(TomlTable& section, InputSignal& speed, const Ratings& ratings, Duration poll);

}  // namespace tidal
