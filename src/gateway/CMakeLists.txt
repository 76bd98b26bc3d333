tidal_folders(core json storage tls ledger accounts console watch alarms history api modbus server client terminal maintenance)
