add_executable(tidal-skeleton-replica replica_main.cpp bare_replica.cpp)
tidal_whole_program(tidal-skeleton-replica os wire control schedule base)

add_executable(tidal-skeleton main.cpp skeleton.cpp bare_plant.cpp)
target_link_libraries(tidal-skeleton PRIVATE tidal_config tidal_supervisor CLI11::CLI11
                                             nlohmann_json::nlohmann_json)
add_dependencies(tidal-skeleton tidal-skeleton-replica)
