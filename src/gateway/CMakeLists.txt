tidal_folders(core json storage ledger accounts api server client terminal)
