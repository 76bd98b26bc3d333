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
  bool must_write_safe_values = false;  // because the map gives some
};

// Throws InputError if the file is not a driver. The device is not opened yet.
std::unique_ptr<Driver> load_driver(const DriverLibrary& library, const SignalSet& signals);

}  // namespace tidal
