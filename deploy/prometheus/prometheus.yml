# Scrape every gateway. Each one sees the entire array, and the alert rules compare their views.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidal
    scheme: https # http for a gateway on loopback
    tls_config:
      ca_file: authority.crt # from the site's folder
    authorization:
      credentials_file: tidal.token # a viewer's: see docs/monitoring.md
    static_configs:
      - targets: ["10.0.8.1:8080", "10.0.8.2:8080"]
