package dev.keelson.mqtt.state;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import java.util.stream.Stream;

/**
 * How far the metadata had got when it was last whole. It changes in place, so a shard could
 * otherwise see a new partition's id given out before it sees the partition. Any loop may ask.
 */
public final class SettledMetadata {
  /** Every partition with an id below {@code nextPartitionId} is in the metadata, or is deleted. */
  public record Mark(long version, long contentVersion, long nextPartitionId) {}

  private final Cluster cluster;
  private volatile Mark mark = new Mark(0, 0, 0);

  SettledMetadata(Cluster cluster) {
    this.cluster = cluster;
    settle();
    cluster.onChange(this::settle);
  }

  private void settle() {
    Metadata metadata = cluster.metadata();
    mark = new Mark(metadata.version(), metadata.contentVersion(), metadata.nextPartitionId());
  }

  public Mark mark() {
    return mark;
  }

  /** Whether the partition's stream is hidden, or has been restored under another name. */
  boolean hasLeft(long partitionId, String stream) {
    Topic owner = cluster.metadata().ownerOf(partitionId);
    return owner != null && (owner.isHidden() || !owner.name().equals(stream));
  }

  /**
   * Where a subscription begins in an older partition in which it has no place. If the partition
   * has been restored from the bucket, it was deleted when the subscription was made, so that is
   * where it went on. In any doubt it is earlier, so that messages are repeated and not skipped.
   */
  public long offsetOfRestore(long partitionId) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement == null || placement.recovery().restoredTerm() == 0
        ? 0
        : placement.recovery().knownCuts().getFirst().resumeOffset();
  }

  /**
   * Whether an older partition may have been absent when {@code thenNextId} was the next id: it has
   * been restored from the bucket, or a recovery between the two ids may have lacked it.
   */
  boolean mayHaveBeenAbsent(long partitionId, long thenNextId) {
    Metadata metadata = cluster.metadata();
    Placement placement = metadata.placement(partitionId);
    return placement == null
        || placement.recovery().restoredTerm() != 0
        || Stream.concat(History.lineageOf(metadata).stream(), Stream.of(History.idOf(metadata)))
            .anyMatch(history -> partitionId < history && history <= thenNextId);
  }

  /** Whether what is remembered about the partition may be dropped. */
  public boolean isGone(long partitionId) {
    return partitionId < mark.nextPartitionId() && cluster.metadata().isGone(partitionId);
  }
}
