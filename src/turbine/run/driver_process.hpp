// Runs the driver in an owner's library in a process of its own, one for each turbine. So a driver
// that crashes, exits or writes wildly looks like a dead device, and touches no other turbine.
#pragma once

#include "turbine/setup/turbine_map.hpp"

namespace tidal {

inline constexpr std::string_view driver_title = "driver of turbine ";

// `program` must call `serve_driver` if its only argument begins with `driver_title`. It is started
// by the first call, and again after it has died. It ends with the thread that made that call.
std::unique_ptr<Driver> driver_in_process(const std::filesystem::path& program, TurbineId turbine,
                                          const DriverLibrary& library, const SignalSet& signals);

// Returns the exit status.
int serve_driver();

}  // namespace tidal
