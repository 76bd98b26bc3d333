// The command's end of proof_socket.hpp.
#pragma once

#include <filesystem>

#include "core/base/ids.hpp"

namespace tidal {

// Prints each step of the turbine's proof test, and returns whether it passed. `data` is the folder
// that the config names. Throws std::runtime_error if no service there runs that turbine.
bool supervise_proof_test(const std::filesystem::path& data, TurbineId turbine);

}  // namespace tidal
