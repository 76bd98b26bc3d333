// Examines the machine that it runs on, before the array runs or beside it.
#pragma once

#include "apps/site/diagnosis.hpp"

namespace tidal {

// The machine's parts are those that its keyring is for. Throws InputError for a file that would
// keep `tidal host` from starting.
Diagnosis examine(const std::filesystem::path& config, Duration span);

}  // namespace tidal
