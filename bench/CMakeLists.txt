add_executable(tidal-skeleton-replica skeleton/replica.cpp)
tidal_whole_program(tidal-skeleton-replica os wire control schedule base)

add_executable(tidal-skeleton skeleton/skeleton.cpp)
target_link_libraries(tidal-skeleton PRIVATE tidal_config tidal_supervisor CLI11::CLI11
                                             nlohmann_json::nlohmann_json)
add_dependencies(tidal-skeleton tidal-skeleton-replica)

add_executable(tidal-watchers watchers.cpp)
target_link_libraries(tidal-watchers PRIVATE tidal_drill CLI11::CLI11 nlohmann_json::nlohmann_json)

add_executable(tidal-law-bench law_host.cpp)
target_link_libraries(tidal-law-bench PRIVATE tidal_hosted_law)

add_executable(tidal-law-month law_month.cpp)
target_link_libraries(tidal-law-month PRIVATE tidal_hosted_law)

add_executable(tidal-gateway-bench gateways.cpp)
target_link_libraries(tidal-gateway-bench PRIVATE tidal_drill CLI11::CLI11 nlohmann_json::nlohmann_json)

add_executable(tidal-cycle-times cycle_times.cpp)
target_link_libraries(tidal-cycle-times PRIVATE tidal_check)
