package dev.keelson.cluster.metadata;

/**
 * How much of the metadata, and of the replicas that the nodes can run, is in use. Ordinary users
 * can fill neither, so that an administrator can still act. Keelson's own topics always have room.
 *
 * @param replicasPercent of the fullest among the three emptiest nodes, which the next partition
 *     needs
 */
public record Room(int metadataPercent, int replicasPercent) {
  /**
   * A snapshot must fit in one record batch. This limit leaves room for nodes, receipts and
   * Keelson's own topics, which are never refused, and for audit records on their way out.
   */
  public static final long MAX_METADATA_BYTES = 6 << 20;

  /** Even an administrator's topics leave the rest for users, rules and quotas. */
  public static final long MAX_BYTES_FOR_TOPICS = MAX_METADATA_BYTES - (384 << 10);

  /** Beyond this share of either, only an administrator can add topics or partitions. */
  public static final int ORDINARY_USERS_PERCENT = 80;

  public static Room of(Metadata metadata) {
    long replicasPercent =
        metadata.nodes().stream()
            .filter(node -> node.state() != Node.State.DRAINING)
            .mapToLong(
                node -> 100L * metadata.partitionsOn(node.id()) / Math.max(1, node.maxReplicas()))
            .sorted()
            .limit(3)
            .max()
            .orElse(0);
    return new Room((int) (100 * metadata.sizeBytes() / MAX_METADATA_BYTES), (int) replicasPercent);
  }
}
