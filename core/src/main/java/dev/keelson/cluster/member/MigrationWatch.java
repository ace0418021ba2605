package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Migration;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ReplicaManager;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs how a {@link Migration} stands, and finds out when this node has done its part. */
final class MigrationWatch {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationWatch.class);
  private static final long GAP_NANOS = Nanos.millis(500);

  private final Cluster cluster;
  private final ReplicaManager replicas;
  private final FolderMarker marker;
  private final CoalescedTask review;
  private @Nullable String logged;

  MigrationWatch(Loop loop, Cluster cluster, ReplicaManager replicas, FolderMarker marker) {
    this.cluster = cluster;
    this.replicas = replicas;
    this.marker = marker;
    review = new CoalescedTask(loop, GAP_NANOS, this::review);
    cluster.onChange(this::reviewIfMigrating);
  }

  private void reviewIfMigrating() {
    if (cluster.metadata().isMigrating()) {
      review.ask();
    }
  }

  private void review() {
    reviewIfMigrating();
    String progress = Migration.progress(cluster);
    if (!Objects.equals(progress, logged)) {
      logged = progress;
      LOG.info("Upgrade: {}.", Objects.requireNonNullElse(progress, "the migration is done"));
    }
    replicas.describeReplicas(described -> marker.setHasHoles(described.holes() > 0));
  }
}
