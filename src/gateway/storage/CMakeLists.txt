tidal_library(gateway_storage tidal_base SQLite::SQLite3 Threads::Threads)
