add_test(NAME example_turbine.FenceKeepsItsRules
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/fence_test.py)
add_test(NAME example_turbine.ListensOnlyToTheHoldersOfItsSeats
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/seats_test.py)
set_tests_properties(example_turbine.FenceKeepsItsRules
                     example_turbine.ListensOnlyToTheHoldersOfItsSeats
                     PROPERTIES ENVIRONMENT PYTHONPATH=${CMAKE_SOURCE_DIR}/examples/turbine)
