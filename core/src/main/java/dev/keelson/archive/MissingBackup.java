package dev.keelson.archive;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The view of a node that was started with no archive. If its cluster has one, this is the same as
 * a bucket that has long been failing.
 */
public record MissingBackup(BooleanSupplier clusterHasArchive) implements BackupView {

  @Override
  public long restorableMillis() {
    return 0;
  }

  @Override
  public void awaitAccounts(Consumer<Boolean> isStored) {
    isStored.accept(!clusterHasArchive.getAsBoolean());
  }

  @Override
  public void findCommit(long partitionId, String transaction, Consumer<Boolean> ifKnown) {
    if (!clusterHasArchive.getAsBoolean()) {
      ifKnown.accept(false);
    }
  }
}
