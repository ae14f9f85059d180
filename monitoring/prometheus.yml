# kestrel-targets.json lists the three nodes of `kestrel up`. For a real cluster, and whenever nodes come or go, write it
# with `kestrel cluster targets -o kestrel-targets.json`. Prometheus notices that by itself.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: kestrel
    file_sd_configs:
      - files: [kestrel-targets.json]
    # With TLS, uncomment this line. Prometheus's user must be able to read the file, and needs no certificate or token.
    # tls_config: { ca_file: /etc/kestrel/ca.pem }
