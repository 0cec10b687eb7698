# List every node under `targets`, by zone. Beside this file, put ca.pem, and a token that can read no account:
#   tidewater token add prometheus --out prometheus.token
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewater
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: prometheus.token
    static_configs:
      - {targets: [a.example:7400], labels: {zone: zone-a}}
      - {targets: [b.example:7400], labels: {zone: zone-b}}
      - {targets: [c.example:7400], labels: {zone: zone-c}}
