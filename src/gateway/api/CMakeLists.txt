tidal_library(gateway_api tidal_supervisor tidal_gateway_orders tidal_gateway_metrics
              tidal_gateway_console tidal_gateway_watch tidal_config)

# The gateway serves its own description, so that the two cannot be of different versions.
tidal_embed(gateway_api ${PROJECT_SOURCE_DIR}/spec/openapi.json)
