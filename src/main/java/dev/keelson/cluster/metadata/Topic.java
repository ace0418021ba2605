package dev.keelson.cluster.metadata;

import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A named set of partitions.
 *
 * @param partitionIds the partition of each partition. A partition's id is never used again.
 */
public record Topic(String name, UUID id, List<Long> partitionIds, TopicSettings settings) {
  private static final Pattern NAME = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  /** Kafka's rule, so that every topic can be reached through either door. */
  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches() && !name.equals(".") && !name.equals("..");
  }

  public int partitions() {
    return partitionIds.size();
  }

  /** The partition's partition, or -1 if there is no such partition. */
  public long partitionId(int partition) {
    return partition >= 0 && partition < partitionIds.size() ? partitionIds.get(partition) : -1;
  }
}
