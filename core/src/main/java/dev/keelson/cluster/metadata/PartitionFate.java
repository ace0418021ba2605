package dev.keelson.cluster.metadata;

import dev.keelson.partition.RecoveryPoint;

/**
 * What has become of a partition, as {@link Metadata#fateOf} tells it. Whoever remembers something
 * about a partition keeps its id and its {@linkplain Live#history history}, and asks for the rest.
 */
public sealed interface PartitionFate {
  /** The partition exists. */
  record Live(RecoveryPoint recovery) implements PartitionFate {
    /**
     * Changes with each recovery or restore of the partition, which may have given up messages. A
     * fact about the partition's content holds for one history only.
     */
    public long history() {
      return recovery.term();
    }
  }

  /** No client can reach the partition. */
  enum Absent implements PartitionFate {
    /**
     * It is hidden, or newer than this copy of the metadata, or a merge or the restore that is
     * under way may yet bring it back. Whatever is remembered about it or owed to it must be kept.
     */
    MAY_RETURN,

    /** Its replicas were deleted. To restore it from the bucket begins a new history. */
    GONE
  }
}
