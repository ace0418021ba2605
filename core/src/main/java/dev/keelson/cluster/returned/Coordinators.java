package dev.keelson.cluster.returned;

import dev.keelson.partition.Transaction;
import java.util.function.Consumer;

/** The coordinators of transactions, as asked from the control loop. */
public interface Coordinators {
  /** What a transaction's coordinator has left to do in one partition. */
  enum Stage {
    /** The transaction is open or in doubt, or the coordinator does not answer. */
    UNDECIDED,

    /**
     * The partition has its marker, or will get it. An operator's decision stays at this stage,
     * since it is repeated to whoever asks.
     */
    DECIDED,

    /** It is certain that no marker will come. */
    OVER
  }

  void findStage(Transaction transaction, long partitionId, Consumer<Stage> done);

  /** A set-aside file has the transaction's commit, so no operator need decide it. */
  default void commitIfInDoubt(Transaction transaction) {}
}
