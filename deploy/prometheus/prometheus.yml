# Scrapes one cluster. The rules expect each cluster to be a job whose name begins with "keelson".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: keelson
    static_configs:
      - targets: [127.0.0.1:8080, 127.0.0.1:8081, 127.0.0.1:8082]
    # For nodes started with --security. The user needs DESCRIBE on the cluster.
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/keelson-ca.pem}
    # basic_auth: {username: prometheus, password_file: /etc/prometheus/keelson-password}
