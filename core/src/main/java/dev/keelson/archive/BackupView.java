package dev.keelson.archive;

import java.util.function.Consumer;

/** What the layers above the cluster need to know of its backup. */
public interface BackupView {
  /** For how long a deleted stream may come back. Any loop may ask. */
  long restorableMillis();

  /**
   * Waits a little until a restore would have the users, rules and revocations that this node has
   * now, or later ones. Only for the control loop.
   */
  void awaitAccounts(Consumer<Boolean> isStored);

  /**
   * Stands in for a commit's marker in a deleted partition, which may yet be restored. Any loop may
   * call, and should try again unless {@code isSettled} is told true.
   */
  void keepCommit(long partitionId, String transaction, Consumer<Boolean> isSettled);

  /** Whether {@link #keepCommit} has kept that commit. There is no answer if the bucket fails. */
  void findCommit(long partitionId, String transaction, Consumer<Boolean> ifKnown);
}
