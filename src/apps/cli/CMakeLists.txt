file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidal ${sources})
target_compile_definitions(tidal PRIVATE TIDAL_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidal PRIVATE CLI11::CLI11)

# plan
target_link_libraries(tidal PRIVATE tidal_config)

# init, doctor
target_link_libraries(tidal PRIVATE tidal_site)

# up, host
target_link_libraries(tidal PRIVATE tidal_service)

# status, set, curtail, restart, reform
target_link_libraries(tidal PRIVATE tidal_gateway_terminal)

# hosts, drain, wait, undrain, upgrade
target_link_libraries(tidal PRIVATE tidal_gateway_maintenance)

# check, export
target_link_libraries(tidal PRIVATE tidal_check tidal_picture)

# sim, campaign, sweep
target_link_libraries(tidal PRIVATE tidal_sim)

# drill
target_link_libraries(tidal PRIVATE tidal_drill tidal_check)
