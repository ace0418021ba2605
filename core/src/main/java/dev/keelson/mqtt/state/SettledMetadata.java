package dev.keelson.mqtt.state;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.PartitionFate;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.mqtt.position.Denial;

/**
 * How far the metadata had got when it was last whole. It changes in place, so a shard could
 * otherwise see a new partition's id given out before it sees the partition. Any loop may ask.
 */
public final class SettledMetadata {
  /** Every partition with an id below {@code nextPartitionId} is in the metadata, or is deleted. */
  public record Mark(long version, long contentVersion, long nextPartitionId) {
    static Mark of(Metadata metadata) {
      return new Mark(metadata.version(), metadata.contentVersion(), metadata.nextPartitionId());
    }
  }

  private final Cluster cluster;
  private volatile Mark mark;

  SettledMetadata(Cluster cluster) {
    this.cluster = cluster;
    mark = Mark.of(cluster.metadata());
    cluster.onChange(() -> mark = Mark.of(cluster.metadata()));
  }

  public Mark mark() {
    return mark;
  }

  /** Whether the partition's stream now has another name, as after a merge. */
  boolean hasLeft(long partitionId, String stream) {
    return cluster.metadata().fateOf(partitionId) instanceof PartitionFate.Live live
        && !live.stream().equals(stream);
  }

  /** Whether the offset was given out before the partition's last recovery or restore. */
  boolean precedesRecovery(long partitionId, long offset) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement != null && offset < placement.recovery().resumeOffset();
  }

  /** Whether a restore or a merge may have brought the partition back since the denial. */
  boolean mayHaveReturned(long partitionId, Denial denial) {
    return cluster.metadata().placement(partitionId) == null
        || denial.offsetOfReturn(cluster.metadata(), partitionId) != Denial.NO_OFFSET;
  }

  /** Whether what is remembered about the partition may be dropped. */
  public boolean isGone(long partitionId) {
    return partitionId < mark.nextPartitionId() && cluster.metadata().isGone(partitionId);
  }
}
