tidal_tests(site tidal_site)
