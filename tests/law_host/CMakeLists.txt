if(NOT TARGET tidal-law-host)
  return()
endif()

tidal_tests(law_host tidal_hosted_law)
target_compile_definitions(law_host_tests PRIVATE TIDAL_BINARY_DIR="${CMAKE_BINARY_DIR}")
add_dependencies(law_host_tests example-discon)

# quirky_library(NAME [definitions...])
function(quirky_library name)
  add_library(${name} MODULE libraries/quirky.c)
  target_compile_definitions(${name} PRIVATE ${ARGN})
  target_compile_options(${name} PRIVATE -O2 -fstack-protector-all)
  target_link_libraries(${name} PRIVATE m)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  add_dependencies(law_host_tests ${name})
endfunction()

quirky_library(quirky)
quirky_library(quirky-thread-local THREAD_LOCAL)
quirky_library(quirky-huge TABLE_WORDS=8000000)
quirky_library(quirky-executable-stack)
target_link_options(quirky-executable-stack PRIVATE LINKER:-z,execstack)

add_test(NAME law_host.ABuiltInLawThatCallsLibmIsRefused
         COMMAND ${PROJECT_SOURCE_DIR}/scripts/check-law-objects $<TARGET_FILE:quirky>)
set_tests_properties(law_host.ABuiltInLawThatCallsLibmIsRefused
                     PROPERTIES PASS_REGULAR_EXPRESSION "between processors: cos exp .*sin")
