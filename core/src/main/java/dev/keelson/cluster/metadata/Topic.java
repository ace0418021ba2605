package dev.keelson.cluster.metadata;

import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A named set of partitions.
 *
 * @param partitionIds the cluster-wide id of each partition, indexed by its number in the topic. An
 *     id is never used again.
 */
public record Topic(String name, UUID id, List<Long> partitionIds, TopicSettings settings) {
  private static final Pattern NAME = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  /** Kafka's rule, so that every topic can be reached through both the Kafka protocol and HTTP. */
  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches() && !name.equals(".") && !name.equals("..");
  }

  public int partitions() {
    return partitionIds.size();
  }

  /** The cluster-wide id of the partition with this number, or -1 if there is no such partition. */
  public long partitionId(int partition) {
    return partition >= 0 && partition < partitionIds.size() ? partitionIds.get(partition) : -1;
  }
}
