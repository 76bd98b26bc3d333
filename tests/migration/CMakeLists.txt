# The fixtures are what five releases stored; make_fixtures.py says how they were made.
set(formats 2 10 11 12 13)

tidal_tests(migration tidal_migration_folders tidal_gateway_energy ${CMAKE_DL_LIBS})
target_compile_definitions(migration_tests PRIVATE TIDAL_FIXTURES="${CMAKE_CURRENT_BINARY_DIR}")

add_library(shifted_wall_clock MODULE clock/shifted_wall_clock.cpp)
set_target_properties(shifted_wall_clock PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

function(upgrade_test name test format)
  add_test(NAME migration.${name}/format_${format} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
           COMMAND ${in_a_lane} python3 upgrade_test.py ${test} ${format})
  set_tests_properties(migration.${name}/format_${format} PROPERTIES LABELS realtime TIMEOUT 120
                       ENVIRONMENT TIDAL_BINARY_DIR=${CMAKE_BINARY_DIR})
endfunction()

foreach(format ${formats})
  set(archive ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/format-${format}.tar.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
  file(REMOVE_RECURSE ${CMAKE_CURRENT_BINARY_DIR}/format-${format})
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/format-${format}
       PATTERNS up/run/data up/run/records)

  upgrade_test(AnArrayKeepsEverything up ${format})
  upgrade_test(ASiteKeepsEverything site ${format})
  upgrade_test(ABackupIsRestored backup ${format})
  upgrade_test(RecordsAreExportedAndChecked records ${format})
endforeach()
upgrade_test(AHeldSiteKeepsItsHoldAndItsLibrary held 12)
upgrade_test(AHeldSiteKeepsItsHoldAndItsLibrary held 13)
upgrade_test(ACheckNamesWhatWouldNotStartAndChangesNothing check 13)

set(archive ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/format-13-three-hosts.tar.xz)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
file(REMOVE_RECURSE ${CMAKE_CURRENT_BINARY_DIR}/format-13-three-hosts)
file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/format-13-three-hosts)
upgrade_test(ARegroupedSiteKeepsEverything regroup 13-three-hosts)
upgrade_test(ASiteIsRegroupedThoughASpareHasTakenOver regroup_away 13-three-hosts)
upgrade_test(ABackupGivesAnotherSiteGroupsAndStartsNoLatchedTurbine other_site 13)
