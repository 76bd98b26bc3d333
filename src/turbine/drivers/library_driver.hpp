// Loads an owner's driver, which has the C interface of tidal_driver.h.
#pragma once

#include <memory>
#include <string>

#include "core/sensors/signal_set.hpp"
#include "turbine/drivers/driver.hpp"

namespace tidal {

struct DriverLibrary {
  std::string path;  // absolute, so that no search path decides which code runs
  std::string settings;
};

// Throws InputError if the file is not a driver. The device is not opened yet.
std::unique_ptr<Driver> load_driver(const DriverLibrary& library, const SignalSet& signals);

// Throws InputError if the file is a driver from before tidal_driver_write_safe_values was
// required. It loads nothing, so it also serves a machine that lacks what the driver needs.
void refuse_outdated_driver(const DriverLibrary& library);

}  // namespace tidal
