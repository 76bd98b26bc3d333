# tidal_library(NAME FOLDER [libraries...]): the sources of that folder as the target tidal_NAME.
function(tidal_library name folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.hpp)
  add_library(tidal_${name} STATIC ${sources})
  set_target_properties(tidal_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(tidal_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tidal_${name} PUBLIC ${ARGN})
endfunction()

# tidal_whole_program(TARGET LAYER...): links a program that wakes with cold caches, and pays for each
# page that it touches (journal/cpu.md). It is optimized as a whole, from its layers' sources,
# and linked statically. Whatever it does not call is dropped, and with it the layers' need for their
# other libraries. Name the top layer first.
function(tidal_whole_program target top_layer)
  if(CMAKE_CXX_FLAGS MATCHES -fsanitize)
    target_link_libraries(${target} PRIVATE tidal_${top_layer})
    return()
  endif()
  foreach(layer ${top_layer} ${ARGN})
    target_sources(${target} PRIVATE $<TARGET_PROPERTY:tidal_${layer},SOURCES>)
  endforeach()
  set_target_properties(${target} PROPERTIES INTERPROCEDURAL_OPTIMIZATION ON
                                             EXPORT_COMPILE_COMMANDS OFF) # or linted twice
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${target} PRIVATE ${sodium_STATIC_LDFLAGS} ${xxhash_STATIC_LDFLAGS})
  target_link_libraries(${target} PRIVATE $<$<CXX_COMPILER_ID:Clang>:atomic>)
  target_compile_definitions(${target} PRIVATE TIDAL_RELEASE=${release})
  target_compile_options(${target} PRIVATE -fPIE)
  target_link_options(${target} PRIVATE -static-pie LINKER:--gc-sections)

  # Its code fills one huge page of the file, for os::load_in_huge_pages.
  set(padding ${CMAKE_BINARY_DIR}/huge-page.ld)
  file(CONFIGURE OUTPUT ${padding} CONTENT
       "SECTIONS { .padding : { BYTE(0); . = ALIGN(0x200000); } } INSERT AFTER .fini;\n")
  target_link_options(${target} PRIVATE LINKER:-z,max-page-size=0x200000,-T,${padding})
endfunction()

set(in_a_lane ${PROJECT_SOURCE_DIR}/scripts/in-a-lane ${CMAKE_BINARY_DIR})

# tidal_tests(NAME [REALTIME FILTER] [libraries...]): the GoogleTest sources of a folder as one program.
# That is the folder NAME if there is one here, and else this folder.
# REALTIME tests start Tidal's own programs, found in TIDAL_BINARY_DIR, and carry the label
# `realtime` unless they end in /simulated. Those that match FILTER have the machine to themselves,
# and each of the others has a lane: see scripts/in-a-lane.
function(tidal_tests name)
  cmake_parse_arguments(arg "" REALTIME "" ${ARGN})
  set(folder .)
  if(IS_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${name})
    set(folder ${name})
  endif()
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_tests PRIVATE TIDAL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_tests PRIVATE GTest::gtest_main GTest::gmock
                                              ${arg_UNPARSED_ARGUMENTS})
  set(discovery TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  if(arg_REALTIME)
    target_compile_definitions(${name}_tests PRIVATE TIDAL_BINARY_DIR="${CMAKE_BINARY_DIR}")
    gtest_discover_tests(${name}_tests ${discovery} NO_PRETTY_VALUES TEST_FILTER ${arg_REALTIME}
                         PROPERTIES TIMEOUT 600 LABELS realtime RUN_SERIAL TRUE)
    # CMake 3.25 has no other way to put a command in front of the tests that it discovers.
    set_property(TARGET ${name}_tests PROPERTY CROSSCOMPILING_EMULATOR ${in_a_lane})
    gtest_discover_tests(${name}_tests ${discovery} NO_PRETTY_VALUES
                         TEST_FILTER -*/simulated:${arg_REALTIME}
                         PROPERTIES TIMEOUT 600 LABELS realtime)
    set_property(TARGET ${name}_tests PROPERTY CROSSCOMPILING_EMULATOR)
    list(APPEND discovery NO_PRETTY_VALUES TEST_FILTER */simulated)
  endif()
  gtest_discover_tests(${name}_tests ${discovery} PROPERTIES TIMEOUT 600)
endfunction()

# tidal_programs_with_law(NAME source...): Tidal's four programs again, as the target NAME and in a
# folder of that name, with the control laws that these sources define. They are only linked anew.
function(tidal_programs_with_law name)
  add_library(${name}_objects OBJECT ${ARGN})
  target_link_libraries(${name}_objects PRIVATE tidal_control)
  add_custom_target(${name})
  add_custom_target(${name}_check COMMAND_EXPAND_LISTS VERBATIM DEPENDS ${name}_objects COMMAND
                    ${PROJECT_SOURCE_DIR}/scripts/check-law-objects $<TARGET_OBJECTS:${name}_objects>)
  foreach(program tidal tidal-controller tidal-gateway tidal-plant)
    set(twin ${name}-${program})
    add_executable(${twin} $<TARGET_OBJECTS:${name}_objects>
                           $<FILTER:$<TARGET_OBJECTS:${program}>,EXCLUDE,/linked_laws[.]>)
    foreach(property LINK_LIBRARIES LINK_OPTIONS INTERPROCEDURAL_OPTIMIZATION)
      get_property(value TARGET ${program} PROPERTY ${property})
      set_property(TARGET ${twin} PROPERTY ${property} ${value})
    endforeach()
    set_target_properties(${twin} PROPERTIES OUTPUT_NAME ${program} LINKER_LANGUAGE CXX
                                             RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/${name})
    add_dependencies(${twin} ${program} ${name}_check)
    add_dependencies(${name} ${twin})
  endforeach()
  if(TARGET tidal-law-host) # the programs look for these beside themselves
    file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/${name})
    foreach(part tidal-law-host openfast tidal-openfast-bridge.so)
      file(CREATE_LINK ../${part} ${CMAKE_BINARY_DIR}/${name}/${part} SYMBOLIC)
    endforeach()
  endif()
endfunction()

# tidal_embed(NAME FILE...): lets tidal_NAME's sources `#include "FILE.inc"`, a string of its text.
function(tidal_embed name)
  foreach(file ${ARGN})
    cmake_path(ABSOLUTE_PATH file)
    cmake_path(GET file FILENAME file_name)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
    file(READ ${file} text)
    file(CONFIGURE OUTPUT ${file_name}.inc CONTENT "R\"text(@text@)text\"\n" @ONLY)
  endforeach()
  target_include_directories(tidal_${name} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
