tidal_programs_with_law(promise_laws laws.cpp)
target_include_directories(promise_laws_objects PRIVATE ${PROJECT_SOURCE_DIR}/tests)
