tidal_folders(scenario check picture sim drill)
