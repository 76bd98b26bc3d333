tidal_tests(service REALTIME tidal_client tidal_site)
tidal_programs_with_law(faulty_laws faulty_laws/linked_laws_with_faults.cpp)
target_include_directories(faulty_laws_objects PRIVATE ${PROJECT_SOURCE_DIR}/tests)
add_dependencies(service_tests tidal tidal-controller tidal-plant tidal-gateway own_law faulty_laws)
