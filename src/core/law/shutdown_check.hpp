// Finds out whether a library has latched a shutdown, before Tidal erases its state.
//
// DISCON has no record that says so. ROSCO just feathers, over more than a minute, and at first
// that looks like regulation. If the turbine is stopped for another reason meanwhile, erasing the
// library would undo its shutdown. So the library is first shown a rotor at half speed, whose
// blades follow its demand. One that regulates goes towards fine pitch. One that has shut down
// goes towards feather, or stays there. Or it takes the load off and then sets a record, so no
// library passes while its torque is still falling.
#pragma once

#include <cstdint>

#include "core/base/time.hpp"

namespace tidal {

enum class LibraryIntent : std::uint8_t { unknown, to_run, to_stop };

// A law keeps this in its memory.
struct ShutdownCheck {
  // No check takes longer, since the pitch or the torque must move one way for it to go on.
  static constexpr Duration longest = 30min;

  float period_began_deg = 0;
  float period_began_load = 0;
  std::uint32_t calls = 0;  // in this period

  // Takes the library's demand before and after one call, each between fine pitch and feather.
  // `load` is the torque that it asks for, in rated torques.
  LibraryIntent observe(double before_deg, double pitch_deg, double load, Duration cycle) {
    if (calls++ == 0) {
      period_began_deg = static_cast<float>(before_deg);
      period_began_load = static_cast<float>(load);
    }
    if (cycle * calls < period) return LibraryIntent::unknown;
    calls = 0;
    const double rise_deg = pitch_deg - period_began_deg;
    if (pitch_deg >= unloading_deg) {
      return rise_deg > -least_move_deg ? LibraryIntent::to_stop : LibraryIntent::unknown;
    }
    const bool is_unloading = rise_deg >= least_move_deg || period_began_load - load >= least_shed;
    return is_unloading ? LibraryIntent::unknown : LibraryIntent::to_run;
  }

 private:
  static constexpr Duration period = 5s;
  static constexpr double least_move_deg = 0.25;
  static constexpr double least_shed = 0.02;
  static constexpr double unloading_deg = 30;  // far more than a slow rotor is ever given
};

}  // namespace tidal
