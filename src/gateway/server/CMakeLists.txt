tidal_library(gateway_server . tidal_gateway_export_limit tidal_gateway_maintenance
              tidal_gateway_modbus tidal_gateway_shift tidal_gateway_energy tidal_gateway_recordings)

# The gateway serves its own description and console, so that they cannot be of another version.
tidal_embed(gateway_server ${PROJECT_SOURCE_DIR}/spec/openapi.json)

find_program(NODE node REQUIRED)
find_program(NPM npm REQUIRED)
set(console ${PROJECT_SOURCE_DIR}/console)
set(manifest ${console}/package.json ${console}/package-lock.json ${console}/.npmrc)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${console}/src/*)

add_custom_command(
  OUTPUT node_modules/.package-lock.json
  COMMAND ${CMAKE_COMMAND} -E copy ${manifest} .
  COMMAND ${NPM} ci --omit=dev --prefer-offline --loglevel=error
  DEPENDS ${manifest}
  COMMENT "Installing the console's packages")
add_custom_command(
  OUTPUT page.inc index.html
  COMMAND ${NODE} ${console}/build.js .
  DEPENDS ${sources} ${console}/build.js ${CMAKE_CURRENT_BINARY_DIR}/node_modules/.package-lock.json
  COMMENT "Bundling the console")
target_sources(tidal_gateway_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page.inc)
