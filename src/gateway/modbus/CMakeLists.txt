tidal_library(gateway_modbus tidal_gateway_http tidal_os PkgConfig::modbus)
