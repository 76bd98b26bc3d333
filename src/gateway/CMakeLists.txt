# Each folder uses only those before it.
tidal_folders(core json storage tls ledger accounts http orders console watch alarms history metrics
              api modbus server client terminal maintenance)
