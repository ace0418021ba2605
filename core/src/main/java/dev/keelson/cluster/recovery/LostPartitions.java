package dev.keelson.cluster.recovery;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.History;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import java.util.Objects;

/**
 * Adds partitions again that a recovery of the controller has lost, and over which keys had been
 * spread. Until then the stream's other partitions refuse numbered messages. It waits for cleanup
 * to resume, which is the operator's word that no node will return with them.
 */
public final class LostPartitions {
  private static final long RETRY_NANOS = Nanos.seconds(5);

  private final Loop control;
  private final Cluster cluster;
  private final Partitions partitions;
  private long reviewedHistory;

  public LostPartitions(Loop control, Cluster cluster, Partitions partitions) {
    this.control = control;
    this.cluster = cluster;
    this.partitions = partitions;
  }

  /** Call this before the node's loops start. */
  public void watch() {
    cluster.onChange(this::reviewAllOnce);
    partitions.onLeadership(this::review);
  }

  private boolean isDue() {
    return History.idOf(cluster.metadata()) != 0 && !PausedCleanup.isOn(cluster.metadata());
  }

  private void reviewAllOnce() {
    if (isDue() && reviewedHistory != History.idOf(cluster.metadata())) {
      reviewedHistory = History.idOf(cluster.metadata());
      cluster.metadata().placements().stream()
          .map(placement -> partitions.leadership(placement.partitionId()))
          .filter(Objects::nonNull)
          .forEach(this::review);
    }
  }

  private void review(LeaderHandle leadership) {
    if (isDue() && !leadership.isOver()) {
      leadership.spread(spread -> growTo(spread, leadership));
    }
  }

  private void growTo(int spread, LeaderHandle leadership) {
    Topic topic = cluster.metadata().topicOf(leadership.partitionId());
    if (topic != null && topic.partitions() < spread) {
      cluster.submit(
          Actor.KEELSON,
          new Command.AddPartitions(topic.id(), spread),
          _ -> control.schedule(RETRY_NANOS, () -> review(leadership)));
    }
  }
}
