cmake_minimum_required(VERSION 3.25)
project(tidal VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

# No object names the checkout's folder, so every checkout on a machine shares one cache.
find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} ${CCACHE})
endif()
add_compile_options(-fdebug-prefix-map=${PROJECT_SOURCE_DIR}=.)

# Replicas must compute the same bits on every host, so no fused multiply-add.
add_compile_options(-ffp-contract=off)
add_compile_options(-Wall -Wextra -Wpedantic -Wshadow -Wconversion -Wno-sign-conversion
                    -Wno-missing-field-initializers -Werror)

# Each program tells its release, and the linker's digest of it: see src/os/this_build.cpp.
string(REPLACE . , release ${PROJECT_VERSION})
add_link_options(LINKER:--build-id)

include(cmake/libraries.cmake)
include(cmake/targets.cmake)

add_subdirectory(src)
add_subdirectory(examples/own_law)
enable_language(C)
add_subdirectory(examples/discon)
add_subdirectory(bench)
add_subdirectory(deploy)

enable_testing()
add_subdirectory(tests)
