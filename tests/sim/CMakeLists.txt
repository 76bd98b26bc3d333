tidal_tests(sim tidal_sim tidal_report)

# Sanitizers make a seed some twenty times as slow.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_compile_definitions(sim_tests PRIVATE TIDAL_SEEDS=100)
  set(stride 11)
else()
  target_compile_definitions(sim_tests PRIVATE TIDAL_SEEDS=2000)
  set(stride 1)
  # Its limit is a rate, which at the size of the other tests comes to less than one cycle.
  add_test(NAME sim.OnePercentLossKeepsItsScenariosLimitAtItsOwnSize
           COMMAND tidal sim ${PROJECT_SOURCE_DIR}/scenarios/one-percent-loss.toml
                   --out ${CMAKE_CURRENT_BINARY_DIR}/one-percent-loss)
  set_tests_properties(sim.OnePercentLossKeepsItsScenariosLimitAtItsOwnSize PROPERTIES TIMEOUT 900)
endif()
set_property(SOURCE evacuation_test.cpp PROPERTY COMPILE_DEFINITIONS TIDAL_SWEEP_STRIDE=${stride})
