# List the port of each role that runs on each host.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: bitlark
    scheme: https # Use http until HTTPS is on.
    # tls_config: {ca_file: ca.crt} # For a private authority.
    static_configs:
      - targets: ["HOST_A:8080", "HOST_A:8081", "HOST_A:8082"]
      - targets: ["HOST_B:8080", "HOST_B:8081", "HOST_B:8082"]
      - targets: ["HOST_C:8080", "HOST_C:8081", "HOST_C:8082"]
      # - targets: ["HOST_A:8090"] # An ingress serves its metrics without TLS.
      #   labels: {__scheme__: http}
