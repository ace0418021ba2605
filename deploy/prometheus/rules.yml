# "page" means that clients are affected, or soon will be. "ticket" means that Keelson has coped,
# and something needs repair. docs/incidents.md says what to do.
groups:
  - name: keelson-figures
    rules:
      # By node, because one node's partitions are too few to move a whole cluster's p99.
      - record: instance:keelson_publish_duration_seconds:p99
        expr: histogram_quantile(0.99, rate(keelson_publish_duration_seconds_bucket[1m]))
      # A group's coordinator knows its offsets, and each partition's leader the rest. So the halves
      # of a lag come from different nodes, up to a scrape apart.
      - record: stream_partition:keelson_partition_messages:max
        expr: max by (job, stream, partition) (keelson_partition_messages)
      - record: group_stream_partition:keelson_group_committed_offset:max
        expr: max by (job, group, stream, partition) (keelson_group_committed_offset)
      - record: group_stream_partition:keelson_consumer_lag:offsets
        expr: |
          clamp_min(
            max by (job, stream, partition) (keelson_partition_end_offset)
              - on (job, stream, partition) group_right ()
            (group_stream_partition:keelson_group_committed_offset:max
                + max by (job, group, stream, partition) (keelson_group_skipped_offsets)
              or group_stream_partition:keelson_group_committed_offset:max), 0)
      # Messages that have expired are not waiting to be read.
      - record: group_stream_partition:keelson_consumer_lag:messages
        expr: |
          (stream_partition:keelson_partition_messages:max
            < on (job, stream, partition) group_right group_stream_partition:keelson_consumer_lag:offsets)
          or group_stream_partition:keelson_consumer_lag:offsets
      # The messages of a stream's partitions in which the group has committed nothing.
      - record: group_stream:keelson_consumer_lag:uncommitted
        expr: |
          sum by (job, stream) (stream_partition:keelson_partition_messages:max)
            - on (job, stream) group_right
          sum by (job, group, stream) (
            stream_partition:keelson_partition_messages:max
              + on (job, stream, partition) group_right 0 * group_stream_partition:keelson_group_committed_offset:max)
      - record: group_stream:keelson_consumer_lag:at_most
        expr: |
          sum by (job, group, stream) (
            group_stream_partition:keelson_consumer_lag:messages or group_stream:keelson_consumer_lag:uncommitted)
      # Absent while it is unknown: a partition has messages and no commit, or has no leader.
      - record: group_stream:keelson_consumer_lag:sum
        expr: |
          group_stream:keelson_consumer_lag:at_most
          unless group_stream:keelson_consumer_lag:uncommitted > 0
          unless count by (job, group, stream) (group_stream_partition:keelson_group_committed_offset:max)
            > count by (job, group, stream) (group_stream_partition:keelson_consumer_lag:messages)

  - name: keelson-clients
    rules:
      # Every other page needs a node to report it.
      - alert: KeelsonIsDown
        expr: sum by (job) (up{job=~"keelson.*"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node of {{ $labels.job }} answers."
      - alert: KeelsonPartitionsHaveNoLeader
        expr: sum by (job) (keelson_partitions_leaderless) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas know of no leader. Bring a majority of their nodes back."
      - alert: KeelsonPartitionsAreOffline
        expr: max by (job) (keelson_partitions_offline) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Every replica of {{ $value }} partitions is down. Bring their nodes back."
      - alert: KeelsonPartitionsSaveNothing
        expr: sum by (job) (keelson_partitions_stuck) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} partitions are saving nothing. `keelson status` names the disks that they wait for."
      - alert: KeelsonPartitionsDependOnASlowDisk
        expr: sum by (job) (keelson_partitions_slowed) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} partitions have no majority without a slow disk. `keelson status` names the nodes."
      - alert: KeelsonPublishesFail
        expr: sum by (job, instance) (rate(keelson_publishes_total{outcome=~"refused|unknown"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing publishes, or cannot confirm them."
      - alert: KeelsonPublishesAreSlow
        expr: instance:keelson_publish_duration_seconds:p99 > 0.02
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Publish p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: KeelsonHasNoController
        expr: sum by (job) (keelson_controller_leader) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Partitions still work, but no stream can be created and no lost replica is rebuilt.
      - alert: KeelsonRoomIsShort
        expr: max by (job, room) (keelson_room_used_ratio) >= 0.6
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the room for {{ $labels.room }} is in use. `keelson audit` shows who creates streams."
      - alert: KeelsonRoomIsNearlyGone
        expr: max by (job, room) (keelson_room_used_ratio) >= 0.75
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the room for {{ $labels.room }} is in use. From 80%, only administrators can add streams."
      - alert: KeelsonConsumerFallsBehind
        expr: group_stream:keelson_consumer_lag:at_most > 100000 and deriv(group_stream:keelson_consumer_lag:at_most[10m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.group }} is up to {{ $value | humanize }} messages behind in {{ $labels.stream }}."
      - alert: KeelsonGroupKeepsRebalancing
        expr: max by (job, group) (keelson_group_rebalancing) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.group }} does not settle. A member may be crashing, or too slow between polls."
      - alert: KeelsonJobsAreOld
        expr: max by (job, group, stream) (keelson_queue_oldest_job_seconds) > 900
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A job of {{ $labels.group }} in {{ $labels.stream }} is {{ $value | humanizeDuration }} old. Add workers, or see why they fail."
      - alert: KeelsonDeadLettersWait
        expr: sum by (job, group) (min_over_time(keelson_queue_dying_jobs[5m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Dead letters of {{ $labels.group }} are not being stored. `keelson group describe` says why."
      - alert: KeelsonJobsExpire
        expr: sum by (job, group, stream) (increase(keelson_queue_expired_jobs[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Retention has deleted jobs of {{ $labels.group }} in {{ $labels.stream }} before they were done."
      - alert: KeelsonGroupsAreOmitted
        expr: keelson_groups_omitted > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The lag of {{ $value }} groups on {{ $labels.instance }} is not watched. Delete groups that are no longer used."

  - name: keelson-nodes
    rules:
      - alert: KeelsonNodeIsDown
        expr: |
          up{job=~"keelson.*"} == 0
          or (keelson_ready == 0 unless ignoring (fitness) keelson_disk_fitness{fitness="sick"} == 1)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or is cut off from its peers."
      # A node that keeps relapsing is never sick for long at a stretch, so this adds the spells up.
      - alert: KeelsonNodeIsSick
        expr: avg_over_time(keelson_disk_fitness{fitness="sick"}[10m]) > 0.2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is far later than its peers. Check its CPU and network: `keelson status` says which."
      # By then the default --rebuild-after has passed, and they should have been replaced.
      - alert: KeelsonPartitionsHaveTooFewReplicas
        expr: sum by (job) (keelson_partitions_under_replicated) > 0
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} partitions have been a replica short for half an hour."
      - alert: KeelsonReplicasAreBehind
        expr: sum by (job, follower) (keelson_replicas_behind) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas on node {{ $labels.follower }} are behind. Stop no other node before `keelson node check` allows it."
      # Spares hide a bad node from the clients, and from the alert for too few replicas.
      - alert: KeelsonSparesStay
        expr: sum by (job) (keelson_partitions_with_spare) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "In {{ $value }} partitions a spare votes, and older messages have one copy fewer. `keelson status` names the node to repair."
      # Moving every partition to a new rack may take hours, so this waits until the number stops falling.
      - alert: KeelsonPartitionsShareARack
        expr: |
          max by (job) (keelson_partitions_misplaced) > 0
          unless max by (job) (keelson_partitions_misplaced) < max by (job) (keelson_partitions_misplaced offset 15m)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} partitions share a rack needlessly, and are not being moved. Look for a slow or full node."
      - alert: KeelsonDiskIsSlow
        expr: keelson_disk_fitness{fitness="slow"} == 1 or ignoring (fitness) keelson_disk_pending_seconds > 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a slow disk. `keelson status` says whether any partition waits for it."
      - alert: KeelsonDiskIsFilling
        expr: predict_linear(keelson_disk_free_bytes[1h], 4 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within four hours."
      - alert: KeelsonDiskIsFull
        expr: keelson_disk_fitness{fitness="full"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} stores no more messages. Shorten retention, or add nodes."
      - alert: KeelsonFoundDamage
        expr: increase(keelson_damage_found_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Data on {{ $labels.instance }} failed its checksum. Plan to replace the disk."
      - alert: KeelsonReplicasDisagree
        expr: keelson_partitions_diverged > 0
        labels: {severity: page}
        annotations:
          summary: "Replicas on {{ $labels.instance }} disagree with their leader on what is saved. Keep every data folder."
      - alert: KeelsonLostMessagesReturned
        expr: max by (job) (keelson_returned_streams) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Lost messages have come back. Publish again those that are still wanted, and delete the returned stream that `keelson status` names."
      - alert: KeelsonCannotUseTheArchive
        expr: keelson_archive_failing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps its messages on its disk. `keelson status` says why."
      - alert: KeelsonArchiveIsBehind
        expr: max by (job) (keelson_archive_behind_seconds) > 300
        labels: {severity: ticket}
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind, and the disks fill meanwhile."
      - alert: KeelsonArchiveIsDamaged
        expr: increase(keelson_archive_bad_reads_total[10m]) > 3
        labels: {severity: page}
        annotations:
          summary: "An object is missing or damaged, and its readers wait. `keelson status` names it."
      - alert: KeelsonIgnoredALeader
        expr: increase(keelson_commit_conflicts_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} ignored a leader that differs on a committed entry. See its log."
      - alert: KeelsonCertificateExpiresSoon
        expr: keelson_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it with `keelson secure`."
      - alert: KeelsonCertificateIsAboutToExpire
        expr: keelson_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "Within three days, no client or node will be able to connect to {{ $labels.instance }}. Renew its certificate."
      - alert: KeelsonRefusedNewCertificates
        expr: keelson_certificate_reload_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use the files in its --security folder, and would not start again. See its log."
      - alert: KeelsonBufferIsFull
        expr: keelson_buffer_used_bytes{buffer!="key_filters"} / keelson_buffer_capacity_bytes > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.buffer }} buffer of {{ $labels.instance }} stays full."
      - alert: KeelsonRefusesMqttMessages
        expr: |
          rate(keelson_mqtt_refused_messages_total[5m]) > 0.05 * rate(keelson_mqtt_saved_messages_total[5m])
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing MQTT messages. Its log has the reasons for closed connections."
      - alert: KeelsonMqttSubscribersMissMessages
        expr: increase(keelson_mqtt_skipped_offsets_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "MQTT subscribers of {{ $labels.instance }} have passed over messages that had expired or could not be read. `keelson client list` shows backlogs."
      - alert: KeelsonLoopStalls
        expr: keelson_loop_longest_cycle_seconds > 0.1 or keelson_shard_longest_wait_seconds > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Work waits for the control loop or a shard of {{ $labels.instance }} for {{ $value | humanizeDuration }}."
