tidal_tests(maintenance tidal_client tidal_gateway_server tidal_shell tidal_rig)

add_test(NAME maintenance.AnArrayIsUpgradedRolledBackAndHasAHostReplacedUnderLoad
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/rehearse-small ${CMAKE_BINARY_DIR})
set_tests_properties(maintenance.AnArrayIsUpgradedRolledBackAndHasAHostReplacedUnderLoad
                     PROPERTIES LABELS realtime RUN_SERIAL TRUE TIMEOUT 600)

add_test(NAME maintenance.TheRehearsalsChecksOfAReplacementCanFail
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/verdict_test.py)
