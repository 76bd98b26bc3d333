// Reads where a map's signals are in a Modbus device, and refuses what cannot work.
#pragma once

#include "turbine/drivers/modbus_driver.hpp"
#include "turbine/setup/declarations.hpp"

namespace tidal {

// `section` is [modbus].
ModbusDevice read_modbus_device(TomlTable& section, SignalDeclarations& declared,
                                RoundedInputs rounded);

}  // namespace tidal
