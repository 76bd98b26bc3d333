tidal_tests(service REALTIME tidal_service tidal_site)
add_dependencies(service_tests tidal tidal-controller tidal-plant tidal-gateway own_law)
