package dev.keelson.mqtt.state;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;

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
   * Where the partition went on, if it may have been restored from the bucket after this version,
   * and else the highest offset. A move since looks the same.
   */
  long offsetOfRestore(long partitionId, long version) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement == null
            || placement.recovery().restoredTerm() == 0
            || placement.version() <= version
        ? Long.MAX_VALUE
        : placement.recovery().knownCuts().getFirst().resumeOffset();
  }

  /** Whether the partition's leader is to note an opening that follows this version. */
  public boolean isOpenedAfter(long partitionId, long version) {
    return LastOpening.versionFor(partitionId, cluster.metadata()) > version;
  }

  /** Whether what is remembered about the partition may be dropped. */
  public boolean isGone(long partitionId) {
    return partitionId < mark.nextPartitionId() && cluster.metadata().isGone(partitionId);
  }
}
