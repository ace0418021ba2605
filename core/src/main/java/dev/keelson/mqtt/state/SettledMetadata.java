package dev.keelson.mqtt.state;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.PartitionFate;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.mqtt.position.Denial;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * How far the metadata had got when it was last whole. It changes in place, so a shard could
 * otherwise see a new partition's id given out before it sees the partition. Any loop may ask.
 */
public final class SettledMetadata {
  /**
   * Every partition with an id below {@code nextPartitionId} is in the metadata, or is deleted. No
   * restore, recovery or merge has brought one back after {@code returnsVersion}.
   */
  public record Mark(
      long version, long contentVersion, long nextPartitionId, long returnsVersion) {}

  private final Cluster cluster;
  private volatile Mark mark = new Mark(0, 0, 0, 0);

  /** Each merge changes these values. The metadata does not record when. */
  private Map<String, ByteBuffer> histories = Map.of();

  SettledMetadata(Cluster cluster) {
    this.cluster = cluster;
    settle();
    cluster.onChange(this::settle);
  }

  private void settle() {
    Metadata metadata = cluster.metadata();
    Map<String, ByteBuffer> before = histories;
    histories = metadata.values(ValueFamily.HISTORIES.prefix());
    long returnsVersion =
        histories.equals(before)
            ? Math.max(mark.returnsVersion(), metadata.historiesVersion())
            : metadata.version();
    mark =
        new Mark(
            metadata.version(),
            metadata.contentVersion(),
            metadata.nextPartitionId(),
            returnsVersion);
  }

  public Mark mark() {
    return mark;
  }

  /** Whether the partition's stream now has another name, as after a merge. */
  boolean hasLeft(long partitionId, String stream) {
    return cluster.metadata().fateOf(partitionId) instanceof PartitionFate.Live live
        && !live.stream().equals(stream);
  }

  /** Whether a restore or a merge may have brought the partition back since the denial. */
  boolean mayHaveReturned(long partitionId, Denial denial) {
    return cluster.metadata().placement(partitionId) == null
        || offsetOfReturn(partitionId, denial) != Denial.NO_OFFSET;
  }

  /**
   * Where the partition went on, if a restore or a merge may have brought it back since the denial,
   * and else {@link Denial#NO_OFFSET}. A move looks the same, if any partition may have come back.
   */
  public long offsetOfReturn(long partitionId, Denial denial) {
    Metadata metadata = cluster.metadata();
    Placement placement = metadata.placement(partitionId);
    Mark settled = mark;
    if (placement == null
        || placement.version() <= denial.untilVersion()
        || (placement.version() <= settled.version()
            && settled.returnsVersion() <= denial.untilVersion())) {
      return Denial.NO_OFFSET;
    }
    long offset = placement.recovery().resumeOffset();
    return offset > placement.recovery().firstOffset() || partitionId < History.idOf(metadata)
        ? offset
        : Denial.NO_OFFSET;
  }

  /** Whether what is remembered about the partition may be dropped. */
  public boolean isGone(long partitionId) {
    return partitionId < mark.nextPartitionId() && cluster.metadata().isGone(partitionId);
  }
}
