if(NOT TARGET tidal-law-host)
  return()
endif()

# Each takes 40 s of one core. The label keeps them out of the sanitized build, which has no OpenFAST.
foreach(law pitch_and_brake rosco)
  foreach(hertz 0.5 1 2)
    add_test(NAME openfast.${law}.${hertz}Hz
             COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/figures_test.py ${CMAKE_BINARY_DIR} ${law} ${hertz})
    set_tests_properties(openfast.${law}.${hertz}Hz PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 900 LABELS model)
  endforeach()
endforeach()
add_test(NAME openfast.recording COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/recording_test.py ${CMAKE_BINARY_DIR})
set_tests_properties(openfast.recording PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 900 LABELS model)
