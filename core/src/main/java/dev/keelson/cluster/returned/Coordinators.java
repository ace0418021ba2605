package dev.keelson.cluster.returned;

import dev.keelson.partition.Transaction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The coordinators of transactions, as asked from the control loop. */
public interface Coordinators {
  /** A coordinator's decision to commit. */
  record Commit(Transaction transaction, long wallMillis, List<Long> partitions) {}

  /**
   * Says true only if it is certain that no marker of the transaction will come to the partition.
   */
  void isOver(Transaction transaction, long partitionId, Consumer<Boolean> done);

  /** Whether a recovery may have given up the decision, so that an abort proves nothing. */
  default boolean mayHaveForgotten(Transaction transaction) {
    return false;
  }

  /** For each record in a batch of the coordinators' topic, its ID's commits that lack markers. */
  default List<Map.Entry<String, List<Commit>>> commitsIn(ByteBuffer batch) {
    return List.of();
  }

  /** The partitions of the coordinators' topics. */
  default List<Long> coordinatedIds() {
    return List.of();
  }
}
