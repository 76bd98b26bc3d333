include(GoogleTest)

# One program for each folder: its name, and the libraries that it tests.
tidal_tests(base tidal_base)
tidal_tests(control tidal_plant)
tidal_tests(wire tidal_wire)
tidal_tests(clock tidal_clock)
tidal_tests(link tidal_scripted_peer)
tidal_tests(actuator tidal_plant tidal_scripted_peer)
tidal_tests(plant tidal_plant)

tidal_tests(unit tidal_unit tidal_insider)

tidal_tests(record tidal_record)
tidal_tests(recording tidal_recording)
tidal_tests(os tidal_shell)
tidal_tests(site tidal_supervisor)

tidal_tests(gateway tidal_gateway_server tidal_status_pages tidal_client tidal_site tidal_rig)
tidal_tests(maintenance tidal_client tidal_gateway_server tidal_shell tidal_rig)

tidal_tests(scenario tidal_scenario)
tidal_tests(check tidal_report tidal_sim)
tidal_tests(report tidal_report tidal_sim)
tidal_tests(law tidal_sim tidal_insider)
tidal_tests(drill tidal_drill)

# Folders that need more than a line have a file of their own.
file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
