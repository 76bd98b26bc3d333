tidal_library(gateway_tls tidal_supervisor OpenSSL::Crypto)
