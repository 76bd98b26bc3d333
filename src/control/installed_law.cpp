// Alone in its file, so that a build with another law can leave it out.
#include "control/law.hpp"

namespace tidal {

ControlLaw installed_law() { return shipped_law(); }

}  // namespace tidal
