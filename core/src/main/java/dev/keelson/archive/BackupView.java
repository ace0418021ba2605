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
   * Whether release 0.5.0 has left an object in place of that commit's marker, because the
   * partition was deleted. There is no answer if the bucket fails.
   */
  void findCommit(long partitionId, String transaction, Consumer<Boolean> ifKnown);
}
