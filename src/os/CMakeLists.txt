tidal_library(os tidal_turbine Threads::Threads)
tidal_folders(shell supervisor roll_call)
target_compile_definitions(tidal_os PRIVATE TIDAL_RELEASE=${release})
