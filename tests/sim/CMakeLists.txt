tidal_tests(sim tidal_sim tidal_report)

# Sanitizers make a seed some twenty times as slow.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_compile_definitions(sim_tests PRIVATE TIDAL_SEEDS=100)
else()
  target_compile_definitions(sim_tests PRIVATE TIDAL_SEEDS=2000)
endif()
