// A turbine's *map*: the TOML file that declares its signals and sets up its driver.
// docs/turbine-map.md describes it.
#pragma once

#include <filesystem>
#include <variant>

#include "core/base/ids.hpp"
#include "turbine/drivers/driver_thread.hpp"
#include "turbine/drivers/library_driver.hpp"
#include "turbine/drivers/modbus_driver.hpp"
#include "turbine/setup/declarations.hpp"

namespace tidal {

struct TurbineMap {
  SignalDeclarations declared;
  PollTiming timing;
  std::variant<ModbusDevice, DriverLibrary> device;
  TomlTable device_section;
  Duration boot = 30s;  // how long the device may take to answer, when both are powered up
};

// Throws an InputError that names the line. A library's path is relative to the folder of `file`.
TurbineMap parse_turbine_map(std::string_view text, const std::filesystem::path& file,
                             RoundedInputs rounded = RoundedInputs::refused);

// Never waits for the device. Throws InputError if a library cannot be loaded.
std::unique_ptr<Driver> make_driver(const TurbineMap& map);

// Also throws std::runtime_error if the driver cannot open its device.
std::unique_ptr<Driver> open_driver(const TurbineMap& map);

// The replicas know a signal only by its position, and judge it by the site's ratings. Throws an
// InputError that says what to change, unless the map agrees with them.
void require_fit(const TurbineMap& map, const Ratings& ratings, const SignalCatalog& signals);

// The turbine's map beside the config in `folder`. Throws InputError unless it is there and fits.
TurbineMap read_fitting_map(const std::filesystem::path& folder, TurbineId turbine,
                            const Ratings& ratings, const SignalCatalog& signals);

// A map that was copied and not edited would let one turbine's commands run another, even a locked
// one. Throws InputError.
void require_separate_devices(const TurbineMap& map, const TurbineMap& other);
void require_separate_devices(std::span<const TurbineMap> maps);

}  // namespace tidal
