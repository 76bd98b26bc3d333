// This function has a file to itself so that a build with other laws can leave it out.
#include "core/control/shipped_laws.hpp"

namespace tidal {

std::span<const ControlLaw> linked_laws() {
  static constexpr auto laws = std::to_array({pitch_and_brake, storm_control});
  return laws;
}

}  // namespace tidal
