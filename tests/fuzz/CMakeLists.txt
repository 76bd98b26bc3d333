add_library(tidal_insider STATIC insider.cpp)
target_link_libraries(tidal_insider PUBLIC tidal_rig tidal_gateway_server)

add_subdirectory(findings)

# The fuzz preset instruments everything for libFuzzer, so a fuzzer costs only its own file.
if(NOT CMAKE_CXX_FLAGS MATCHES fuzzer-no-link)
  return()
endif()

add_library(fuzz_driver OBJECT driver.cpp)
target_link_libraries(fuzz_driver PUBLIC tidal_rig)
target_compile_definitions(fuzz_driver PUBLIC TIDAL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
add_custom_target(fuzzers)

# fuzzer(NAME RUNS [libraries...]): targets/NAME.cpp as a program, and as a test of RUNS inputs.
function(fuzzer name runs)
  add_executable(fuzz_${name} targets/${name}.cpp)
  set_target_properties(fuzz_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz
                                                OUTPUT_NAME ${name})
  target_link_libraries(fuzz_${name} PRIVATE fuzz_driver ${ARGN})
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
  # Leaks are looked for at the end, and not after each input that leaves something allocated.
  add_test(NAME fuzz.${name}
           COMMAND fuzz_${name} -runs=${runs} -seed=1 -timeout=60 -verbosity=0 -detect_leaks=0)
endfunction()

fuzzer(codec 100000 tidal_insider tidal_record)
fuzzer(outsider 2000 tidal_insider)
fuzzer(insider 1000 tidal_insider)
fuzzer(rows 20000 tidal_link)
fuzzer(store 20000 tidal_os)
fuzzer(record_file 5000 tidal_record)
fuzzer(recording_file 5000 tidal_recording)
fuzzer(checker 1000 tidal_sim)
fuzzer(config 5000 tidal_config)
fuzzer(scenario 5000 tidal_scenario)
fuzzer(modbus 20000 tidal_gateway_modbus)
fuzzer(http 10000 tidal_insider)
