# The process that runs a DISCON library, and the part of libc that it replaces for that library.
# Neither is ever sanitized: the sanitizers need the addresses, signals and system calls that the
# host takes over.
string(REGEX REPLACE "-f(no-)?sanitize[^ ]*" "" CMAKE_CXX_FLAGS "${CMAKE_CXX_FLAGS}")
pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)

add_library(tidal-law-runtime MODULE runtime.cpp)
set_target_properties(tidal-law-runtime PROPERTIES PREFIX ""
                                                   LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# Its assertions would load all of libstdc++ beside every library.
target_compile_options(tidal-law-runtime PRIVATE -fno-builtin -fno-exceptions -U_GLIBCXX_ASSERTIONS)

# Its own addresses are fixed too, since the library's stack holds some of them.
add_executable(tidal-law-host main.cpp confinement.cpp guarded_call.cpp imaginary_machine.cpp
                              loading.cpp own_memory.cpp pages.cpp scrubber.cpp)
target_link_libraries(tidal-law-host PRIVATE PkgConfig::seccomp)
target_link_options(tidal-law-host PRIVATE -no-pie -static-libstdc++ -static-libgcc)
add_dependencies(tidal-law-host tidal-law-runtime)

foreach(target tidal-law-host tidal-law-runtime)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_options(${target} PRIVATE LINKER:-z,now,--as-needed)
endforeach()
