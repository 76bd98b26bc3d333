tidal_library(os tidal_turbine Threads::Threads)
target_link_libraries(tidal_os PUBLIC $<$<CXX_COMPILER_ID:Clang>:atomic>) # for atomic<Address>
tidal_folders(shell supervisor roll_call)
target_compile_definitions(tidal_os PRIVATE TIDAL_RELEASE=${release})
