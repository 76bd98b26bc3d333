tidal_folders(core json storage tls ledger accounts api server client terminal)
