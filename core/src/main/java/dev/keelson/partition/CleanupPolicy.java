package dev.keelson.partition;

import dev.keelson.store.LocalRetention;
import org.jspecify.annotations.Nullable;

/**
 * What a partition must keep, from its topic's settings. Kafka's names for them are in brackets.
 *
 * @param compacts whether a message goes once a later one has its key ({@code cleanup.policy})
 * @param retentionMillis how long messages are kept; -1 for no limit, or if {@code cleanup.policy}
 *     does not delete
 * @param retentionBytes how much is kept; -1 for no limit, or if {@code cleanup.policy} does not
 *     delete
 * @param deleteRetentionMillis how long compaction keeps a tombstone ({@code delete.retention.ms})
 * @param minDirtyRatio ({@code min.cleanable.dirty.ratio})
 * @param isOfCoordinator whether it holds the state of groups, transactions or MQTT, which Keelson
 *     itself keeps small. So full disks go on taking its messages, and its spares copy all of it.
 * @param local what each replica keeps of the archived messages ({@code local.retention.ms} and
 *     {@code local.retention.bytes}); null if the partition is never tiered
 * @param isBackedUp whether its messages go to the bucket, tiered or not
 */
public record CleanupPolicy(
    boolean compacts,
    long retentionMillis,
    long retentionBytes,
    long deleteRetentionMillis,
    long minCompactionLagMillis,
    long maxCompactionLagMillis,
    double minDirtyRatio,
    long segmentMillis,
    long segmentBytes,
    boolean isOfCoordinator,
    @Nullable LocalRetention local,
    boolean isBackedUp) {

  /** Nothing goes unless the partition's owner trims it. */
  public static final CleanupPolicy KEEP_ALL =
      new CleanupPolicy(
          false,
          -1,
          -1,
          0,
          0,
          Long.MAX_VALUE,
          1,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          false,
          null,
          false);

  /** Whether no message that {@code other} must keep may go by this policy. */
  public boolean keepsAsMuchAs(CleanupPolicy other) {
    // No limit is -1, which is the highest of all without a sign.
    return Long.compareUnsigned(retentionMillis, other.retentionMillis) >= 0
        && Long.compareUnsigned(retentionBytes, other.retentionBytes) >= 0
        && (!compacts
            || (other.compacts
                && deleteRetentionMillis >= other.deleteRetentionMillis
                && minCompactionLagMillis >= other.minCompactionLagMillis));
  }
}
