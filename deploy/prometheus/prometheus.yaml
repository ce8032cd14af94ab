# A configuration for Prometheus 2.42 or later. Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  # FlipstoreProcessDown covers the jobs whose names contain "flipstore".
  - job_name: flipstore
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: prometheus.token}
    static_configs:
      - targets: [ca.internal:7402, cb.internal:7402, cc.internal:7402, a1.internal:7411]
