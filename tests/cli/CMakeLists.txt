tidal_tests(cli tidal_cli_input)
add_dependencies(cli_tests tidal)

foreach(subject Help Usage Completion Files ForcedColdStart ScriptedOrders Backups ChoiceOfGateway
                BridgePackages Terminal)
  add_test(NAME cli.${subject}
           COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/command_line_test.py ${subject})
  set_tests_properties(cli.${subject} PROPERTIES TIMEOUT 600
                                                 ENVIRONMENT TIDAL_BINARY_DIR=${CMAKE_BINARY_DIR})
endforeach()
