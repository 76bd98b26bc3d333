tidal_library(law_trial tidal_os tidal_record fmt::fmt)
