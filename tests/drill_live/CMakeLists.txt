tidal_tests(drill_live REALTIME tidal_drill tidal_sim tidal_check tidal_config)
target_sources(drill_live_tests PRIVATE ../service/running_tidal.cpp)

# Sanitizers make the simulator some twenty times as slow.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_compile_definitions(drill_live_tests PRIVATE TIDAL_TWIN_TURBINES=60)
else()
  target_compile_definitions(drill_live_tests PRIVATE TIDAL_TWIN_TURBINES=400)
endif()
