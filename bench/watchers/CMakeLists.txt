add_executable(tidal-watchers main.cpp audience.cpp ages.cpp)
target_link_libraries(tidal-watchers PRIVATE tidal_drill CLI11::CLI11 nlohmann_json::nlohmann_json)
