tidal_tests(law tidal_law_trial tidal_insider)

