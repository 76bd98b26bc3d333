tidal_library(gateway_client tidal_gateway_json OpenSSL::SSL Threads::Threads)
