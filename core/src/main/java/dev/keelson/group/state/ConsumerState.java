package dev.keelson.group.state;

import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a member's record that the consumer protocol (KIP-848) adds. The maps never change.
 * They give, for each partition, the member epoch in which the member was given it.
 *
 * @param epoch the member epoch. It rises with every change to the two maps.
 * @param knownEpoch an earlier epoch that the member is known to have heard of. It may still use
 *     this one, since the answer that told it of a later one can be lost.
 * @param away whether it is a static member that has stopped, and is expected back
 * @param revoking the partitions that it has been told to give up, and may still be reading
 */
public record ConsumerState(
    Subscription subscription,
    int epoch,
    int knownEpoch,
    boolean away,
    SortedMap<PartitionKey, Integer> assigned,
    SortedMap<PartitionKey, Integer> revoking) {

  public static final SortedMap<PartitionKey, Integer> NO_PARTITIONS = Collections.emptySortedMap();

  /** For an entry here, and for another in the group's index of the partitions that are held. */
  private static final int PARTITION_BYTES = 128;

  public ConsumerState with(Subscription next) {
    return new ConsumerState(next, epoch, knownEpoch, away, assigned, revoking);
  }

  /** The epoch since which the member has held a partition, or null if it does not hold it. */
  public @Nullable Integer heldSince(PartitionKey partition) {
    Integer since = assigned.get(partition);
    return since != null ? since : revoking.get(partition);
  }

  int weightBytes() {
    return 2 * GroupRecord.OVERHEAD_BYTES
        + subscription.weightBytes()
        + PARTITION_BYTES * (assigned.size() + revoking.size());
  }
}
