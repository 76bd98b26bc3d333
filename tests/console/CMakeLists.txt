# The tests in console/test, which drive Chromium against live arrays.
file(GLOB suites CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/console/test/*.test.ts)
foreach(suite ${suites})
  cmake_path(GET suite STEM name)
  add_test(NAME console.${name} COMMAND npm --silent test build/${name}.test.js
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/console)
  set_tests_properties(console.${name} PROPERTIES LABELS realtime RUN_SERIAL TRUE TIMEOUT 600
                       ENVIRONMENT TIDAL_BINARY_DIR=${CMAKE_BINARY_DIR})
endforeach()
