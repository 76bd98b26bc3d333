# It is never sanitized, since OpenFAST is not.
string(REGEX REPLACE "-f(no-)?sanitize[^ ]*" "" CMAKE_CXX_FLAGS "${CMAKE_CXX_FLAGS}")

add_library(tidal-openfast-bridge MODULE bridge.cpp)
target_include_directories(tidal-openfast-bridge PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_target_properties(tidal-openfast-bridge PROPERTIES PREFIX ""
                                                       LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
