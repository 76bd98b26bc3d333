tidal_library(gateway_modbus tidal_gateway_api PkgConfig::modbus)
