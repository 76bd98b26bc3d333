add_library(tidal_scripted_peer STATIC scripted_peer.cpp)
target_include_directories(tidal_scripted_peer PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tidal_scripted_peer PUBLIC tidal_link)

add_library(tidal_rig STATIC rig.cpp)
target_link_libraries(tidal_rig PUBLIC tidal_scripted_peer tidal_plant)

add_executable(print_history print_history.cpp)
set_target_properties(print_history PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(print_history PRIVATE tidal_rig)
