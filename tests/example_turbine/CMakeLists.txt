add_test(NAME example_turbine.FenceKeepsItsRules
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/fence_test.py)
add_test(NAME example_turbine.LogKeepsItsRules
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/sample_log_test.py)
add_test(NAME example_turbine.ListensOnlyToAssignedInstances
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/assignment_test.py)
add_test(NAME example_turbine.IsProtectedWhileItOpensNoCycle
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/waiting_test.py)
add_test(NAME example_turbine.SendsWhileItsSocketIsFull
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/port_test.py)
add_test(NAME example_turbine.SkipsRowsThatItDoesNotKnow
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/rows_test.py)
set_tests_properties(example_turbine.FenceKeepsItsRules
                     example_turbine.SkipsRowsThatItDoesNotKnow
                     example_turbine.LogKeepsItsRules
                     example_turbine.SendsWhileItsSocketIsFull
                     example_turbine.IsProtectedWhileItOpensNoCycle
                     example_turbine.ListensOnlyToAssignedInstances
                     PROPERTIES ENVIRONMENT PYTHONPATH=${CMAKE_SOURCE_DIR}/examples/turbine)
