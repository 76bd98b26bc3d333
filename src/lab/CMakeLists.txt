tidal_folders(scenario check picture law sim drill)
