# Each folder uses only those before it.
tidal_folders(core json storage tls ledger accounts http orders console survey alarms history watch
              metrics api modbus server client terminal maintenance)
