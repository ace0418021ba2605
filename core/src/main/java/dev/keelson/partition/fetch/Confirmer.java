package dev.keelson.partition.fetch;

import dev.keelson.partition.PartitionReader;
import java.util.function.Consumer;

/** Shows a {@link ReplicaReader} to be current, as a leader does or as a follower does. */
interface Confirmer {
  /** See {@link PartitionReader#isConfirmedFor}. */
  boolean isConfirmedFor(long ticket);

  /** A time before which nothing had committed that the reader has yet to apply. */
  default long currentAsOfNanos(long nowNanos) {
    return nowNanos;
  }

  /** See {@link PartitionReader#confirm}. */
  void confirm(long ticket, Consumer<Boolean> done);
}
