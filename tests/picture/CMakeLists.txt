tidal_tests(picture tidal_picture tidal_sim)
