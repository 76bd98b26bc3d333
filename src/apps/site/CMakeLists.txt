tidal_library(site tidal_roll_call tidal_config tidal_gateway_maintenance tidal_gateway_tls
              nlohmann_json::nlohmann_json)

# `tidal init` fills in the example config, so that its comments are written only once.
set(example ${PROJECT_SOURCE_DIR}/deploy/array.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${example})
file(READ ${example} text)
file(CONFIGURE OUTPUT example_config.inc CONTENT "R\"toml(@text@)toml\"\n" @ONLY)
target_include_directories(tidal_site PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
