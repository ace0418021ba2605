# promtool test rules rules-test.yml
rule_files: [rules.yml]

tests:
  - name: a slow disk is one ticket, and pages nobody
    interval: 1m
    input_series:
      - {series: 'keelson_disk_fitness{job="keelson", instance="n2", fitness="slow"}', values: 0 1x10}
      - {series: 'keelson_disk_pending_seconds{job="keelson", instance="n2"}', values: 0 2x10}
      - {series: 'keelson_streams_under_replicated{job="keelson", instance="n1"}', values: 0x11}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonDiskIsSlow", severity="ticket"}', value: 1}

  - name: a stream with two stalled disks pages
    interval: 1m
    input_series:
      - {series: 'keelson_streams_stuck{job="keelson", instance="n1"}', values: 0 1x10}
      - {series: 'keelson_streams_slowed{job="keelson", instance="n1"}', values: 0 1x10}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonStreamsSaveNothing", severity="page"}', value: 1}
          - {labels: '{alertname="KeelsonStreamsDependOnASlowDisk", severity="page"}', value: 1}

  - name: lag joins the coordinator's half to the leaders'
    interval: 1m
    input_series:
      - {series: 'keelson_stream_end_offset{job="keelson", instance="n1", stream="scans", partition="0"}', values: 100}
      - {series: 'keelson_stream_end_offset{job="keelson", instance="n2", stream="scans", partition="1"}', values: 50}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="dispatch", stream="scans", partition="0"}', values: 70}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="dispatch", stream="scans", partition="1"}', values: 52}
    promql_expr_test:
      - expr: group_stream:keelson_consumer_lag:sum
        eval_time: 0m
        exp_samples:
          - {labels: 'group_stream:keelson_consumer_lag:sum{job="keelson", group="dispatch", stream="scans"}', value: 30}
