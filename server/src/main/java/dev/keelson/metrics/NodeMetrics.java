package dev.keelson.metrics;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loops;
import dev.keelson.partition.NodeEvent.Kind;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.status.NodeMonitor;
import dev.keelson.status.PublishStats;
import dev.keelson.status.StageStats;
import dev.keelson.status.Timeline;
import dev.keelson.status.streams.ReplicaTally;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;

/** The metrics that come from a node's {@link NodeMonitor}. */
public final class NodeMetrics {
  private NodeMetrics() {}

  public static void register(Metrics metrics, NodeMonitor monitor) {
    metrics.gauge(
        "node_id", "The id of this node, which is its broker id.", () -> monitor.status().node());
    metrics.gauge(
        "ready", "1 if /readyz would say so.", () -> monitor.whyNotReady() == null ? 1 : 0);
    metrics.gauge(
        "controller_leader",
        "1 if this node leads the controller.",
        () -> monitor.status().leadsController() ? 1 : 0);
    metrics.gauge(
        "room_used_ratio",
        "How much of the metadata, and of the nodes' room for replicas, is in use. From 0.8 only administrators can add streams.",
        "room",
        () ->
            Map.of(
                "metadata",
                monitor.room().metadataPercent() / 100.0,
                "replicas",
                monitor.room().replicasPercent() / 100.0));
    publishes(metrics, monitor.publishes());
    disk(metrics, monitor);
    partitions(metrics, monitor);
    racks(metrics, monitor);
    certificate(metrics, monitor);
    events(metrics, monitor.timeline());
  }

  public static void registerStages(Metrics metrics, Loops loops) {
    var stages = new StageStats(loops);
    loops.onWait(stages);
    metrics.histogram(
        "publish_stage_seconds",
        "A sample of each wait inside a publish.",
        "stage",
        stages::byName);
  }

  public static void registerRelease(Metrics metrics, String version, Cluster cluster) {
    metrics.gauge(
        "release",
        "1 for the version of Keelson that this node runs.",
        "version",
        () -> Map.of(version, 1));
    metrics.gauge(
        "feature_level",
        "The cluster's feature level, as this node knows it.",
        () -> cluster.metadata().featureLevel().current());
  }

  private static void publishes(Metrics metrics, PublishStats publishes) {
    metrics.histogram(
        "publish_duration_seconds",
        "From a publish's arrival over Kafka or HTTP to its answer.",
        publishes::sinceStart);
    metrics.counter(
        "publishes", "Batches published through this node.", "outcome", publishes::byOutcome);
    metrics.counter("saved_messages", "Messages saved through this node.", publishes::messages);
    metrics.counter("saved_bytes", "The size of their batches.", publishes::bytes);
  }

  private static void disk(Metrics metrics, NodeMonitor monitor) {
    metrics.histogram(
        "fsync_duration_seconds", "Each finished write and fsync of the log.", monitor::syncs);
    metrics.gauge(
        "disk_pending_seconds",
        "The age of the oldest write that is not yet durable. Only this shows a frozen disk.",
        () -> monitor.status().disk().pendingMillis() / 1e3);
    metrics.gauge(
        "disk_free_bytes",
        "Free space under the data folder.",
        () -> (double) monitor.status().disk().freeBytes());
    metrics.gauge(
        "disk_fitness",
        "1 for the state of this node's disk, or of the node if it is sick or leaving.",
        "fitness",
        () -> {
          var states = new HashMap<String, Integer>();
          for (Fitness fitness : Fitness.values()) {
            boolean holds = fitness == monitor.status().disk().fitness();
            states.put(fitness.name().toLowerCase(Locale.ROOT), holds ? 1 : 0);
          }
          return states;
        });
  }

  private static void partitions(Metrics metrics, NodeMonitor monitor) {
    metrics.gauge(
        "partitions_led", "Partitions that this node leads.", () -> monitor.status().leads());
    metrics.gauge(
        "partitions_followed",
        "Other partitions with a replica here.",
        () -> monitor.status().follows());
    metrics.gauge(
        "partitions_leaderless",
        "Replicas here whose partitions have no leader.",
        () -> monitor.status().leaderless());
    metrics.gauge(
        "partitions_offline",
        "Partitions whose every replica is down. Only the controller's leader counts them.",
        () -> (double) monitor.offlinePartitions());
    metrics.gauge(
        "partitions_under_replicated",
        "Partitions led here that have a voter down, behind or missing, or damaged here.",
        () -> monitor.status().underReplicated());
    metrics.gauge(
        "partitions_slowed",
        "Partitions led here that have no majority without a slow disk.",
        () -> monitor.status().waiting().slowed());
    metrics.gauge(
        "partitions_stuck",
        "Partitions led here that have messages to save, and have saved none for five seconds.",
        () -> monitor.status().waiting().stuck());
    metrics.gauge(
        "partitions_diverged",
        "Replicas here that disagree with their leader on what is committed.",
        monitor::divergedReplicas);
    metrics.gauge(
        "replica_backlog_entries",
        "Saved entries of partitions led here that are not yet durable on a follower.",
        "follower",
        () -> monitor.status().backlogByFollower());
    metrics.gauge(
        "partitions_with_spare",
        "Partitions led here in which a spare votes. Their older messages have one copy fewer.",
        () -> monitor.status().withSpare());
    metrics.gauge(
        "replicas_behind",
        "Replicas of partitions led here that are up, and have not been caught up for two seconds.",
        "follower",
        () -> byNode(monitor, ReplicaTally::behind));
    metrics.gauge(
        "replicas_replaced",
        "Replicas of partitions led here whose vote a spare has.",
        "follower",
        () -> byNode(monitor, ReplicaTally::replaced));
    metrics.gauge(
        "spares",
        "The spares of partitions led here, by the node that holds them.",
        "holder",
        () -> byNode(monitor, ReplicaTally::spares));
  }

  private static Map<Integer, Integer> byNode(
      NodeMonitor monitor, ToIntFunction<ReplicaTally> figure) {
    var figures = new HashMap<Integer, Integer>();
    monitor.status().backlogByFollower().keySet().forEach(node -> figures.put(node, 0));
    monitor
        .status()
        .replicasByNode()
        .forEach((node, tally) -> figures.put(node, figure.applyAsInt(tally)));
    return figures;
  }

  private static void certificate(Metrics metrics, NodeMonitor monitor) {
    metrics.gauge(
        "certificate_expiry_timestamp_seconds",
        "When the certificate in use, or its authority's, expires. Infinite without --security.",
        () -> {
          var certificate = monitor.status().certificate();
          return certificate == null ? Double.POSITIVE_INFINITY : certificate.expiryMillis() / 1e3;
        });
    metrics.gauge(
        "certificate_reload_refused",
        "1 while the --security folder holds certificates that this node cannot use.",
        () -> {
          var certificate = monitor.status().certificate();
          return certificate != null && certificate.reloadRefused() ? 1 : 0;
        });
  }

  private static void racks(Metrics metrics, NodeMonitor monitor) {
    metrics.gauges(
        "partitions_misplaced",
        "Partitions, the controller's included, that could be spread over the racks better than they"
            + " are. Only the controller's leader counts them.",
        () -> List.of(monitor.rackAudit()),
        audit -> new Metrics.Series(Labels.EMPTY, audit.get().misplaced().total()));
    metrics.gauges(
        "partitions_exposed_to_rack_loss",
        "Partitions, the controller's included, that would lose their majority with one rack. Only the"
            + " controller's leader counts them.",
        () -> List.of(monitor.rackAudit()),
        audit -> new Metrics.Series(Labels.EMPTY, audit.get().exposed().total()));
  }

  private static void events(Metrics metrics, Timeline timeline) {
    metrics.counter(
        "leader_changes",
        "Elections won here, and partitions given away from here.",
        "cause",
        () ->
            Map.of(
                "election",
                timeline.total(Kind.ELECTED),
                "hand_off",
                timeline.total(Kind.HANDED_OFF),
                "hand_back",
                timeline.total(Kind.HANDED_BACK),
                "hand_over",
                timeline.total(Kind.HANDED_OVER),
                "reassignment",
                timeline.total(Kind.REASSIGNED)));
    metrics.counter(
        "lost_quorums",
        "Times that this node stopped leading a partition because it had no majority.",
        () -> timeline.total(Kind.LOST_QUORUM));
    metrics.counter(
        "catch_ups",
        "Times that this node began to catch a follower up from disk.",
        () -> timeline.total(Kind.CATCH_UP_BEGAN));
    metrics.counter(
        "damage_found",
        "Times that stored entries failed their checksum.",
        () -> timeline.total(Kind.DAMAGE_FOUND));
    metrics.counter(
        "commit_conflicts",
        "Times that a replica here ignored a leader that differs on a committed entry.",
        () -> timeline.total(Kind.CONFLICT));
    metrics.counter(
        "repairs",
        "Times that damaged entries were replaced from a peer.",
        () -> timeline.total(Kind.REPAIRED));
  }
}
