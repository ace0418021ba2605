package dev.keelson.cluster.metadata;

import dev.keelson.partition.Partitions;
import java.time.Duration;

/**
 * What can be set for each topic.
 *
 * @param retentionMillis how long messages are kept, or -1 for no limit
 * @param retentionBytes how much each partition keeps, or -1 for no limit
 * @param maxMessageBytes the longest record batch that may be published
 * @param internal whether Keelson keeps the topic for its own use
 */
public record TopicSettings(
    long retentionMillis, long retentionBytes, int maxMessageBytes, boolean internal) {

  /** Kafka's defaults: a week, and a mebibyte plus the 12 bytes in front of a batch. */
  public static final TopicSettings DEFAULT =
      new TopicSettings(Duration.ofDays(7).toMillis(), -1, (1 << 20) + 12, false);

  public boolean isValid() {
    return retentionMillis >= -1
        && retentionBytes >= -1
        && maxMessageBytes > 0
        && maxMessageBytes <= Partitions.MAX_BATCH_BYTES;
  }
}
