# The tests compare these pages with what the gateway's other interfaces show.
add_library(tidal_status_pages STATIC status_pages.cpp)
target_link_libraries(tidal_status_pages PUBLIC tidal_client)

# What people type is read without CLI11, and tested alone.
add_library(tidal_cli_input STATIC quantity.cpp selection.cpp)
target_link_libraries(tidal_cli_input PUBLIC tidal_base)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(status_pages|quantity|selection)[.]cpp$")

# CLI11 takes far longer to compile than any command does, so the commands are compiled as one file,
# and their private names must differ. The twin is never built: it shows clang-tidy each file alone.
add_executable(tidal ${sources})
set_target_properties(tidal PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
add_library(tidal_cli_for_lint OBJECT EXCLUDE_FROM_ALL ${sources})

# `tidal opcua` looks for the bridge beside itself.
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/opcua ${CMAKE_BINARY_DIR}/opcua SYMBOLIC)

set(commit ${CMAKE_CURRENT_BINARY_DIR}/commit.cpp)
add_custom_target(tidal_commit BYPRODUCTS ${commit} COMMENT "Naming the commit"
                  COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR} -DOUT=${commit}
                          -P ${PROJECT_SOURCE_DIR}/cmake/commit.cmake)
set_source_files_properties(${commit} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_sources(tidal PRIVATE ${commit})
add_dependencies(tidal tidal_commit)

foreach(target tidal tidal_cli_for_lint)
  target_link_libraries(${target} PRIVATE CLI11::CLI11 tidal_client tidal_status_pages
                        tidal_cli_input tidal_drill tidal_migration_folders tidal_openfast tidal_report tidal_sim tidal_hosted_law)
endforeach()
