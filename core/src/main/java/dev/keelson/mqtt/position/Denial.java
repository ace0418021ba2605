package dev.keelson.mqtt.position;

import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;

/** Up to this time and version of the metadata, no rule let the client read or it had no filter. */
public record Denial(long untilMillis, long untilVersion) {
  /** A session that 0.4.0 has saved has this time too, and begins at the end. */
  public static final Denial UNKNOWN = new Denial(Long.MAX_VALUE, Long.MAX_VALUE);

  public static final long NO_OFFSET = -1;

  /**
   * Where the partition went on, if a restore or a merge may have brought it back since, and else
   * {@link #NO_OFFSET}. After a recovery, a move looks the same.
   */
  public long offsetOfReturn(Metadata metadata, long partitionId) {
    Placement placement = metadata.placement(partitionId);
    if (placement == null || placement.version() <= untilVersion) {
      return NO_OFFSET;
    }
    long offset = placement.recovery().resumeOffset();
    return offset > placement.recovery().firstOffset() || partitionId < History.idOf(metadata)
        ? offset
        : NO_OFFSET;
  }
}
