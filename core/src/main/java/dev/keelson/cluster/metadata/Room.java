package dev.keelson.cluster.metadata;

import java.util.stream.IntStream;

/**
 * How much of the metadata, and of the replicas that the nodes can run, is in use. Ordinary users
 * can fill neither, so that an administrator can still act. Keelson's own topics always have room.
 *
 * @param replicasPercent of the fullest among the three emptiest nodes, which the next partition
 *     needs
 */
public record Room(int metadataPercent, int replicasPercent) {
  /** What every node has room for. */
  private static final long BASE_BYTES = 6 << 20;

  /** Even an administrator's topics leave this much for users, rules and quotas. */
  public static final long BYTES_KEPT_FROM_TOPICS = 384 << 10;

  /**
   * Beyond {@link #BASE_BYTES}, this much metadata takes the room of one replica on every node. So
   * the two share the memory that a node has for replicas.
   */
  private static final long BYTES_PER_REPLICA = 512;

  /**
   * A snapshot is encoded into one array, whose size doubles as it grows. Nodes of 24 GiB reach
   * this.
   */
  private static final long MAX_EXTRA_BYTES = 954 << 20;

  /**
   * The objects, the checkpoint and the recent deltas, for streams that were created one by one.
   */
  public static final long HEAP_PER_BYTE = 6;

  /** Beyond this share of either, only an administrator can add topics or partitions. */
  public static final int ORDINARY_USERS_PERCENT = 80;

  public static Room of(Metadata metadata) {
    int displaced = replicasDisplacedBy(metadata.sizeBytes());
    long replicasPercent =
        metadata.nodes().stream()
            .filter(node -> node.state() != Node.State.DRAINING)
            .mapToLong(
                node ->
                    100L
                        * (metadata.partitionsOn(node.id()) + displaced)
                        / Math.max(1, node.maxReplicas()))
            .sorted()
            .limit(3)
            .max()
            .orElse(0);
    return new Room((int) (100 * metadata.sizeBytes() / maxBytes(metadata)), (int) replicasPercent);
  }

  /** How large the metadata may be, beside the replicas of the node that has least to spare. */
  public static long maxBytes(Metadata metadata) {
    return bytesFor(spareReplicas(metadata).min().orElse(0));
  }

  /** The same by the node that has most to spare, for what one overfull node must not hold up. */
  public static long maxBytesForUrgentValues(Metadata metadata) {
    return bytesFor(spareReplicas(metadata).max().orElse(0));
  }

  private static IntStream spareReplicas(Metadata metadata) {
    return metadata.nodes().stream()
        .mapToInt(node -> Math.max(0, node.maxReplicas() - metadata.partitionsOn(node.id())));
  }

  private static long bytesFor(long spareReplicas) {
    return BASE_BYTES + Math.min(spareReplicas * BYTES_PER_REPLICA, MAX_EXTRA_BYTES);
  }

  /** How many fewer replicas each node can run beside metadata of this size. */
  public static int replicasDisplacedBy(long sizeBytes) {
    long beyondBytes = Math.max(0, sizeBytes + BYTES_KEPT_FROM_TOPICS - BASE_BYTES);
    return (int) (beyondBytes / BYTES_PER_REPLICA);
  }
}
