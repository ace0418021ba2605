package dev.keelson.store;

/**
 * When a log is compacted. These are Kafka's topic settings, with ages counted in the folder's time
 * in service.
 *
 * @param tombstoneMillis how long a tombstone stays, at least, once the values before it are gone
 * @param minLagMillis how old a record must be before it is compacted, or removes an older one
 * @param maxLagMillis the age at which a record makes compaction due, whatever the ratio
 * @param minDirtyRatio the share of the log's bytes that must be new for compaction to be due
 * @param segmentMillis the age at which a segment is closed. An open one is never compacted.
 * @param segmentBytes the size at which a segment is closed, unless the store's own is smaller
 */
public record CompactionPolicy(
    long tombstoneMillis,
    long minLagMillis,
    long maxLagMillis,
    double minDirtyRatio,
    long segmentMillis,
    long segmentBytes) {}
