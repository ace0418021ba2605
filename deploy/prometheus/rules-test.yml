# promtool test rules rules-test.yml
rule_files: [rules.yml]

tests:
  - name: a slow disk is one ticket, and pages nobody
    interval: 1m
    input_series:
      - {series: 'keelson_disk_fitness{job="keelson", instance="n2", fitness="slow"}', values: 0 1x10}
      - {series: 'keelson_disk_pending_seconds{job="keelson", instance="n2"}', values: 0 2x10}
      - {series: 'keelson_partitions_under_replicated{job="keelson", instance="n1"}', values: 0x11}
    promql_expr_test:
      - expr: &firing count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonDiskIsSlow", severity="ticket"}', value: 1}

  - name: replicas that stay behind and spares that stay are tickets, but a short catch-up is not
    interval: 1m
    input_series:
      - {series: 'keelson_replicas_behind{job="keelson", instance="n1", follower="2"}', values: 0 8x2 0x5 8x40}
      - {series: 'keelson_partitions_with_spare{job="keelson", instance="n1"}', values: 0 8x2 0x5 8x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="KeelsonReplicasAreBehind", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonSparesStay", severity="ticket"}', value: 1}

  - name: a sick node is one ticket, and is not said to be down
    interval: 1m
    input_series:
      - {series: 'keelson_disk_fitness{job="keelson", instance="n2", fitness="sick"}', values: 0x10 1x10}
      - {series: 'keelson_ready{job="keelson", instance="n2"}', values: 1x10 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelsonNodeIsSick", severity="ticket"}', value: 1}

  - name: one short spell of sickness alerts nobody, but relapses do
    interval: 1m
    input_series:
      - {series: 'keelson_disk_fitness{job="keelson", instance="n2", fitness="sick"}', values: 0x10 1 0x10 1 0 1 0 1 0 1 0 1 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="KeelsonNodeIsSick", severity="ticket"}', value: 1}

  - name: a node that is cut off is down, and not sick
    interval: 1m
    input_series:
      - {series: 'keelson_disk_fitness{job="keelson", instance="n2", fitness="sick"}', values: 0x10}
      - {series: 'keelson_ready{job="keelson", instance="n2"}', values: 1 0x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelsonNodeIsDown", severity="ticket"}', value: 1}

  - name: a partition with two stalled disks pages
    interval: 1m
    input_series:
      - {series: 'keelson_partitions_stuck{job="keelson", instance="n1"}', values: 0 1x10}
      - {series: 'keelson_partitions_slowed{job="keelson", instance="n1"}', values: 0 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonPartitionsSaveNothing", severity="page"}', value: 1}
          - {labels: '{alertname="KeelsonPartitionsDependOnASlowDisk", severity="page"}', value: 1}

  - name: a restart alerts nobody
    interval: 1m
    input_series:
      - {series: 'up{job="keelson", instance="n1"}', values: 1 1 0 1x10}
      - {series: 'up{job="keelson", instance="n2"}', values: 1x12}
      - {series: 'keelson_controller_leader{job="keelson", instance="n2"}', values: 0 0 1x10}
      - {series: 'keelson_partitions_under_replicated{job="keelson", instance="n2"}', values: 0 0 9 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples: []

  - name: a dead node is a ticket, and pages if its replicas are not rebuilt
    interval: 1m
    input_series:
      - {series: 'up{job="keelson", instance="n1"}', values: 1 0x40}
      - {series: 'up{job="keelson", instance="n2"}', values: 1x41}
      - {series: 'keelson_partitions_under_replicated{job="keelson", instance="n2"}', values: 0 9x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonNodeIsDown", severity="ticket"}', value: 1}
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KeelsonNodeIsDown", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonPartitionsHaveTooFewReplicas", severity="page"}', value: 1}

  - name: partitions that share a rack are a ticket, unless they are being moved
    interval: 1m
    input_series:
      - {series: 'keelson_partitions_misplaced{job="keelson", instance="n1"}', values: 600-10x50 100x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 50m
        exp_samples: []
      - expr: *firing
        eval_time: 100m
        exp_samples:
          - {labels: '{alertname="KeelsonPartitionsShareARack", severity="ticket"}', value: 1}

  - name: a cluster of which no node answers pages
    interval: 1m
    input_series:
      - {series: 'up{job="keelson", instance="n1"}', values: 1 0x10}
      - {series: 'up{job="keelson", instance="n2"}', values: 1 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelsonIsDown", severity="page"}', value: 1}
          - {labels: '{alertname="KeelsonNodeIsDown", severity="ticket"}', value: 2}

  - name: a lost majority pages
    interval: 1m
    input_series:
      - {series: 'keelson_partitions_leaderless{job="keelson", instance="n1"}', values: 0 9x10}
      - {series: 'keelson_controller_leader{job="keelson", instance="n1"}', values: 1 0x10}
      - {series: 'keelson_publishes_total{job="keelson", instance="n1", outcome="refused"}', values: 0+50x10}
      - {series: 'keelson_publishes_total{job="keelson", instance="n1", outcome="duplicate"}', values: 0+50x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonPartitionsHaveNoLeader", severity="page"}', value: 1}
          - {labels: '{alertname="KeelsonHasNoController", severity="page"}', value: 1}
          - {labels: '{alertname="KeelsonPublishesFail", severity="page"}', value: 1}

  - name: a partition with no replica up pages
    interval: 1m
    input_series:
      - {series: 'keelson_partitions_offline{job="keelson", instance="n1"}', values: 0 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelsonPartitionsAreOffline", severity="page"}', value: 1}

  - name: slow publishes through one node page, however quick the others are
    interval: 1m
    input_series:
      - {series: 'keelson_publish_duration_seconds_bucket{job="keelson", instance="n1", le="0.01"}', values: 0+9000x10}
      - {series: 'keelson_publish_duration_seconds_bucket{job="keelson", instance="n1", le="0.1"}', values: 0+9000x10}
      - {series: 'keelson_publish_duration_seconds_bucket{job="keelson", instance="n1", le="+Inf"}', values: 0+9000x10}
      - {series: 'keelson_publish_duration_seconds_bucket{job="keelson", instance="n2", le="0.01"}', values: 0+90x10}
      - {series: 'keelson_publish_duration_seconds_bucket{job="keelson", instance="n2", le="0.1"}', values: 0+100x10}
      - {series: 'keelson_publish_duration_seconds_bucket{job="keelson", instance="n2", le="+Inf"}', values: 0+100x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonPublishesAreSlow", severity="page"}', value: 1}

  - name: a disk that is filling is a ticket, and a full one pages
    interval: 1m
    input_series:
      - {series: 'keelson_disk_free_bytes{job="keelson", instance="n1"}', values: 9000-100x60}
      - {series: 'keelson_disk_free_bytes{job="keelson", instance="n2"}', values: 9000-1x60}
      - {series: 'keelson_disk_fitness{job="keelson", instance="n1", fitness="full"}', values: 0x50 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KeelsonDiskIsFilling", severity="ticket"}', value: 1}
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="KeelsonDiskIsFilling", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonDiskIsFull", severity="page"}', value: 1}

  - name: damage, a full buffer and a stalling loop are tickets
    interval: 1m
    input_series:
      - {series: 'keelson_damage_found_total{job="keelson", instance="n1"}', values: 0 0 1x20}
      - {series: 'keelson_buffer_used_bytes{job="keelson", instance="n1", buffer="store"}', values: 95x20}
      - {series: 'keelson_buffer_capacity_bytes{job="keelson", instance="n1", buffer="store"}', values: 100x20}
      - {series: 'keelson_loop_longest_cycle_seconds{job="keelson", instance="n1"}', values: 0.3x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelsonFoundDamage", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonBufferIsFull", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonLoopStalls", severity="ticket"}', value: 1}

  - name: a shard that stays behind is a ticket
    interval: 1m
    input_series:
      - {series: 'keelson_loop_longest_cycle_seconds{job="keelson", instance="n1"}', values: 0.01x20}
      - {series: 'keelson_shard_longest_wait_seconds{job="keelson", instance="n1"}', values: 0.3x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelsonLoopStalls", severity="ticket"}', value: 1}

  - name: a conflict with a leader is a ticket, and replicas that disagree are a page
    interval: 1m
    input_series:
      - {series: 'keelson_commit_conflicts_total{job="keelson", instance="n1"}', values: 0 0 1x20}
      - {series: 'keelson_partitions_diverged{job="keelson", instance="n1"}', values: 0 0 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelsonIgnoredALeader", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonReplicasDisagree", severity="page"}', value: 1}

  - name: messages that have returned are a ticket
    interval: 1m
    input_series:
      - {series: 'keelson_returned_streams{job="keelson", instance="n1"}', values: 0 0 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelsonLostMessagesReturned", severity="ticket"}', value: 1}

  - name: a failing archive is a ticket, and a damaged one is a page
    interval: 1m
    input_series:
      - {series: 'keelson_archive_failing{job="keelson", instance="n1"}', values: 0 1x20}
      - {series: 'keelson_archive_behind_seconds{job="keelson", instance="n1"}', values: 30+60x20}
      - {series: 'keelson_archive_bad_reads_total{job="keelson", instance="n2"}', values: 0+5x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonCannotUseTheArchive", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonArchiveIsBehind", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonArchiveIsDamaged", severity="page"}', value: 1}

  - name: a consumer that falls behind is a ticket, and one that is catching up is not
    interval: 1m
    input_series:
      - {series: 'keelson_partition_end_offset{job="keelson", instance="n1", stream="scans", partition="0"}', values: 900000+1000x30}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n2", group="stuck", stream="scans", partition="0"}', values: 0x30}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n2", group="replay", stream="scans", partition="0"}', values: 0+5000x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="KeelsonConsumerFallsBehind", severity="ticket"}', value: 1}

  - name: a group that never settles is a ticket, and so are groups that the metrics leave out
    interval: 1m
    input_series:
      - {series: 'keelson_group_rebalancing{job="keelson", instance="n1", group="restless"}', values: 1x30}
      - {series: 'keelson_group_rebalancing{job="keelson", instance="n1", group="deployed"}', values: 0x15 1x14}
      - {series: 'keelson_groups_omitted{job="keelson", instance="n1"}', values: 4x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="KeelsonGroupKeepsRebalancing", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonGroupsAreOmitted", severity="ticket"}', value: 1}

  - name: jobs that are old, that expire, or whose dead letters wait are tickets
    interval: 1m
    input_series:
      - {series: 'keelson_queue_oldest_job_seconds{job="keelson", instance="n1", group="stuck", stream="jobs", partition="0"}', values: 600+60x30}
      - {series: 'keelson_queue_oldest_job_seconds{job="keelson", instance="n1", group="busy", stream="jobs", partition="0"}', values: 20x30}
      - {series: 'keelson_queue_dying_jobs{job="keelson", instance="n1", group="stuck", stream="jobs", partition="0"}', values: 2x30}
      - {series: 'keelson_queue_dying_jobs{job="keelson", instance="n1", group="busy", stream="jobs", partition="0"}', values: 0x23 1 0x5}
      - {series: 'keelson_queue_expired_jobs{job="keelson", instance="n1", group="stuck", stream="jobs", partition="0"}', values: 0x20 7x10}
      - {series: 'keelson_queue_expired_jobs{job="keelson", instance="n1", group="busy", stream="jobs", partition="0"}', values: 3x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="KeelsonJobsAreOld", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonDeadLettersWait", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonJobsExpire", severity="ticket"}', value: 1}

  - name: lag joins the coordinator's half to the leaders'
    interval: 1m
    input_series:
      - {series: 'keelson_partition_end_offset{job="keelson", instance="n1", stream="scans", partition="0"}', values: 100}
      - {series: 'keelson_partition_end_offset{job="keelson", instance="n2", stream="scans", partition="1"}', values: 50}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="dispatch", stream="scans", partition="0"}', values: 70}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="dispatch", stream="scans", partition="1"}', values: 52}
    promql_expr_test:
      - expr: group_stream:keelson_consumer_lag:sum
        eval_time: 0m
        exp_samples:
          - {labels: 'group_stream:keelson_consumer_lag:sum{job="keelson", group="dispatch", stream="scans"}', value: 30}

  - name: lag counts no offset that was skipped or has expired, and leaves no partition out
    interval: 1m
    input_series:
      - {series: 'keelson_partition_end_offset{job="keelson", instance="n1", stream="scans", partition="0"}', values: 1000000050}
      - {series: 'keelson_partition_messages{job="keelson", instance="n1", stream="scans", partition="0"}', values: 150}
      - {series: 'keelson_partition_end_offset{job="keelson", instance="n2", stream="scans", partition="1"}', values: 900}
      - {series: 'keelson_partition_messages{job="keelson", instance="n2", stream="scans", partition="1"}', values: 400}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="whole", stream="scans", partition="0"}', values: 70}
      - {series: 'keelson_group_skipped_offsets{job="keelson", instance="n3", group="whole", stream="scans", partition="0"}', values: 999999900}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="whole", stream="scans", partition="1"}', values: 10}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="half", stream="scans", partition="1"}', values: 890}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="unled", stream="scans", partition="0"}', values: 1000000050}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="unled", stream="scans", partition="1"}', values: 900}
      - {series: 'keelson_group_committed_offset{job="keelson", instance="n3", group="unled", stream="scans", partition="2"}', values: 5}
    promql_expr_test:
      - expr: group_stream:keelson_consumer_lag:sum
        eval_time: 0m
        exp_samples:
          - {labels: 'group_stream:keelson_consumer_lag:sum{job="keelson", group="whole", stream="scans"}', value: 480}
      - expr: group_stream:keelson_consumer_lag:at_most{group="half"}
        eval_time: 0m
        exp_samples:
          - {labels: 'group_stream:keelson_consumer_lag:at_most{job="keelson", group="half", stream="scans"}', value: 160}

  - name: a certificate is a ticket for its last 30 days and a page for its last 3, until it is renewed
    interval: 1m
    input_series:
      # The test's clock starts at 0. These expire 30 days and 3 days after its tenth minute.
      - {series: 'keelson_certificate_expiry_timestamp_seconds{job="keelson", instance="n1"}', values: 2592600x20 71000000x10}
      - {series: 'keelson_certificate_expiry_timestamp_seconds{job="keelson", instance="n2"}', values: 259800x20 71000000x10}
      - {series: 'keelson_certificate_expiry_timestamp_seconds{job="keelson", instance="insecure"}', values: Inf Inf Inf Inf Inf Inf}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelsonCertificateExpiresSoon", severity="ticket"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelsonCertificateExpiresSoon", severity="ticket"}', value: 2}
          - {labels: '{alertname="KeelsonCertificateIsAboutToExpire", severity="page"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples: []

  - name: certificates that stay refused are a ticket, and a slow copy is not
    interval: 1m
    input_series:
      - {series: 'keelson_certificate_reload_refused{job="keelson", instance="n1"}', values: 0 1x10}
      - {series: 'keelson_certificate_reload_refused{job="keelson", instance="n2"}', values: 0x8 1 1 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeelsonRefusedNewCertificates", severity="ticket"}', value: 1}

  - name: room that is running out is a ticket, and then a page, once for the whole cluster
    interval: 1m
    input_series:
      - {series: 'keelson_room_used_ratio{job="keelson", instance="n1", room="metadata"}', values: 0.6x9 0.78x9}
      - {series: 'keelson_room_used_ratio{job="keelson", instance="n2", room="metadata"}', values: 0.6x9 0.78x9}
      - {series: 'keelson_room_used_ratio{job="keelson", instance="n1", room="replicas"}', values: 0.59x19}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KeelsonRoomIsShort", severity="ticket"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelsonRoomIsShort", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonRoomIsNearlyGone", severity="page"}', value: 1}

  - name: MQTT's refusals and skipped messages are tickets, and a rare refusal or a full cache is not
    interval: 1m
    input_series:
      - {series: 'keelson_mqtt_saved_messages_total{job="keelson", instance="n1"}', values: 0+1000x20}
      - {series: 'keelson_mqtt_refused_messages_total{job="keelson", instance="n1"}', values: 0+100x20}
      - {series: 'keelson_mqtt_saved_messages_total{job="keelson", instance="n2"}', values: 0+1000x20}
      - {series: 'keelson_mqtt_refused_messages_total{job="keelson", instance="n2"}', values: 0+1x20}
      - {series: 'keelson_mqtt_skipped_offsets_total{job="keelson", instance="n2"}', values: 0x14 40x5}
      - {series: 'keelson_buffer_used_bytes{job="keelson", instance="n2", buffer="key_filters"}', values: 100x20}
      - {series: 'keelson_buffer_capacity_bytes{job="keelson", instance="n2", buffer="key_filters"}', values: 100x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="KeelsonRefusesMqttMessages", severity="ticket"}', value: 1}
          - {labels: '{alertname="KeelsonMqttSubscribersMissMessages", severity="ticket"}', value: 1}
