package dev.keelson.cluster.returned;

import dev.keelson.partition.Transaction;
import java.util.function.Consumer;

/** The coordinators of transactions, as asked from the control loop. */
public interface Coordinators {
  /**
   * Says true only if it is certain that no marker of the transaction will come to the partition.
   */
  void isOver(Transaction transaction, long partitionId, Consumer<Boolean> done);

  /** A set-aside file has the transaction's commit, so no operator need decide it. */
  default void commitIfInDoubt(Transaction transaction) {}
}
