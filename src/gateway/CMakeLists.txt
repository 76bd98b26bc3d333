tidal_folders(core json storage tls ledger accounts console api server client terminal)
