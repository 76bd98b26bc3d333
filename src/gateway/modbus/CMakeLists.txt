tidal_library(gateway_modbus tidal_gateway_http PkgConfig::modbus)
