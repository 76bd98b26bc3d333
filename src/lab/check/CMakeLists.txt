tidal_library(check tidal_record tidal_os Threads::Threads)
