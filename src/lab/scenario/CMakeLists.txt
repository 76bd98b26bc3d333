tidal_library(scenario tidal_config tidal_gateway_core tidal_os nlohmann_json::nlohmann_json fmt::fmt)
