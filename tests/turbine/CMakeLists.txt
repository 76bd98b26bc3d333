tidal_tests(turbine tidal_turbine_run)
target_compile_definitions(turbine_tests PRIVATE TIDAL_DRIVERS="${CMAKE_CURRENT_BINARY_DIR}"
                                                 TIDAL_TURBINE="$<TARGET_FILE:tidal-turbine>")

# c_driver(NAME [flags...]): the example as libNAME.so. It is compiled as C, as an owner's would be.
function(c_driver name)
  set(source ${PROJECT_SOURCE_DIR}/examples/driver/files.c)
  set(headers ${PROJECT_SOURCE_DIR}/src/turbine/drivers)
  add_custom_command(OUTPUT lib${name}.so DEPENDS ${source} ${headers}/tidal_driver.h VERBATIM
                     COMMAND ${CMAKE_CXX_COMPILER} -x c -std=c99 -Wall -Wextra -Wpedantic -Werror
                             -shared -fPIC -I ${headers} ${ARGN} ${source} -o lib${name}.so)
  target_sources(turbine_tests PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/lib${name}.so)
endfunction()

c_driver(files)
c_driver(no_safe_state -Dtidal_driver_safe_state=misspelt)
c_driver(crashes_in_a_write ${CMAKE_CURRENT_SOURCE_DIR}/aborting_rename.c -Wl,-Bsymbolic -x c)
c_driver(pauses_in_a_write ${CMAKE_CURRENT_SOURCE_DIR}/pausing_rename.c -Wl,-Bsymbolic -x c)
c_driver(of_the_last_release -Dtidal_driver_write_safe_values=unknown_then)
c_driver(sends_in_a_write ${CMAKE_CURRENT_SOURCE_DIR}/sending_rename.c -Wl,-Bsymbolic -x c)
add_dependencies(turbine_tests tidal-turbine)
