# Scrapes the cluster of deploy/cluster.toml. Any node lists all the others; name the admin ports of two, on different machines.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

# Prometheus tells nobody by itself. Run Alertmanager beside it, with alertmanager.yml.
alerting:
  alertmanagers:
    - static_configs: [{targets: ["localhost:9093"]}]

scrape_configs:
  - job_name: meridian
    scheme: https # For a cluster without keys, use http here and below, and leave out tls_config.
    tls_config: &trust
      ca_file: /etc/meridian/keys/authorities/nodes.pem
      # From 'meridian keys --operator monitor'. It can only read, and without it the alerts on money and events never fire.
      cert_file: /etc/meridian/keys/operators/monitor.pem
      key_file: /etc/meridian/keys/operators/monitor.key
    http_sd_configs:
      - {url: "https://10.0.0.1:7400/view/targets", tls_config: *trust}
      - {url: "https://10.0.0.2:7400/view/targets", tls_config: *trust}
  # 'meridian backup --continuous --metrics 10.0.0.3:7390'. It shows nothing but two ages.
  - job_name: meridian-backup
    static_configs: [{targets: ["10.0.0.3:7390"]}]
  # 'meridian web --metrics 10.0.0.4:7391'.
  - job_name: meridian-web
    static_configs: [{targets: ["10.0.0.4:7391"]}]
