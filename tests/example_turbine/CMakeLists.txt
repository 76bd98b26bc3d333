add_test(NAME example_turbine.FenceKeepsItsRules
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/fence_test.py)
add_test(NAME example_turbine.ListensOnlyToTheHoldersOfItsSeats
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/seats_test.py)
set_tests_properties(example_turbine.FenceKeepsItsRules
                     example_turbine.ListensOnlyToTheHoldersOfItsSeats
                     PROPERTIES ENVIRONMENT PYTHONPATH=${CMAKE_SOURCE_DIR}/examples/turbine)

# At 50 ms a cycle, a test machine's stalls are shorter than the watchdog's four cycles.
foreach(horizon 0 3)
  set(name example_turbine.IsControlledByARealUnit/horizon_${horizon})
  add_test(NAME ${name}
           COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/controlled_test.py
                   --tidal ${CMAKE_BINARY_DIR}/tidal --cycle-ms 50 --horizon ${horizon})
  set_tests_properties(${name} PROPERTIES LABELS realtime RUN_SERIAL TRUE TIMEOUT 120)
endforeach()

add_test(NAME example_turbine.FollowsASeatToASpareAndBack
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/spare_test.py --tidal ${CMAKE_BINARY_DIR}/tidal)
set_tests_properties(example_turbine.FollowsASeatToASpareAndBack
                     PROPERTIES LABELS realtime RUN_SERIAL TRUE TIMEOUT 120)
