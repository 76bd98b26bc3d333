tidal_library(gateway_api tidal_supervisor tidal_gateway_json tidal_gateway_accounts
              tidal_gateway_console tidal_gateway_alarms tidal_gateway_history tidal_config)

# The gateway serves its own description, so that the two cannot be of different versions.
set(description ${PROJECT_SOURCE_DIR}/spec/openapi.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${description})
file(READ ${description} text)
file(CONFIGURE OUTPUT openapi.inc CONTENT "R\"json(@text@)json\"\n" @ONLY)
target_include_directories(tidal_gateway_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
