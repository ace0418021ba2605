package dev.keelson.cluster.recovery;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.History;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import java.util.List;
import java.util.Objects;

/**
 * Adds partitions again that a recovery of the controller has lost, and over which keys had been
 * spread. Until then the stream's other partitions refuse numbered messages. It waits for cleanup
 * to resume, which is the operator's word that no node will return with them.
 *
 * <p>A lost count that the stream has grown past is recorded at once, so that retries are sought in
 * its homes.
 */
public final class LostPartitions {
  private static final long RETRY_NANOS = Nanos.seconds(5);

  private final Loop control;
  private final Cluster cluster;
  private final Partitions partitions;

  /** A review is due when this changes. While cleanup is paused, any growth may pass a lost one. */
  private record Occasion(long history, int partitionsWhilePaused) {}

  private Occasion reviewed = new Occasion(0, 0);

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

  private void reviewAllOnce() {
    Metadata metadata = cluster.metadata();
    var occasion =
        new Occasion(
            History.idOf(metadata),
            PausedCleanup.isOn(metadata) ? metadata.placements().size() : 0);
    if (occasion.history != 0 && !occasion.equals(reviewed)) {
      reviewed = occasion;
      cluster.metadata().placements().stream()
          .map(placement -> partitions.leadership(placement.partitionId()))
          .filter(Objects::nonNull)
          .forEach(this::review);
    }
  }

  private void review(LeaderHandle leadership) {
    if (History.idOf(cluster.metadata()) != 0 && !leadership.isOver()) {
      leadership.spreads(spreads -> growThrough(spreads, leadership));
    }
  }

  private void growThrough(List<Integer> spreads, LeaderHandle leadership) {
    Topic topic = cluster.metadata().topicOf(leadership.partitionId());
    if (topic == null) {
      return;
    }
    boolean isPaused = PausedCleanup.isOn(cluster.metadata());
    List<Integer> due = spreads.stream().filter(n -> !isPaused || n <= topic.partitions()).toList();
    if (!topic.spreads().containsAll(due)) {
      cluster.submit(
          Actor.KEELSON,
          Command.AddPartitions.through(topic.id(), due),
          _ -> control.schedule(RETRY_NANOS, () -> review(leadership)));
    }
  }
}
