add_executable(tidal-controller main.cpp)
tidal_whole_program(tidal-controller shell os unit clock wire control schedule base)
