# An example configuration of Prometheus. The alert rules and the dashboard rely on the job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: stackbond-server
    authorization:
      credentials_file: monitoring.token
    static_configs: &servers
      - targets: ["10.0.0.1:4704", "10.0.0.2:4704", "10.0.0.3:4704"]

  # The history of `stackbondctl show bundle --from` and of the web page, which expect this interval.
  - job_name: stackbond-channels
    metrics_path: /metrics/channels
    scrape_interval: 60s
    authorization:
      credentials_file: monitoring.token
    static_configs: *servers

  - job_name: stackbond-gateway
    authorization:
      credentials_file: monitoring.token
    static_configs:
      - targets: ["10.0.0.1:4705", "10.0.0.2:4705", "10.0.0.3:4705"]

  # `stackbondctl web` on the host of Prometheus. Most alerts come from it.
  - job_name: stackbond-health
    static_configs:
      - targets: ["127.0.0.1:4706"]
