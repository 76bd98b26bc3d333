#include "law/faulty_laws.hpp"

namespace tidal {

std::span<const ControlLaw> linked_laws() {
  static constexpr std::array laws{pitch_and_brake, faulty::out_of_range, faulty::crashing,
                                   faulty::endless, faulty::erratic,      faulty::tripping};
  return laws;
}

}  // namespace tidal
