package dev.keelson.partition.replica;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.store.StoredLog;
import org.jspecify.annotations.Nullable;

/**
 * The log of a stream that has left the metadata without having been hidden and sealed, as when
 * release 0.5.0 deletes it. The log stays through the grace, unless its disk is full. If the stream
 * is restored from the bucket, the messages that the bucket lacked are set aside, and so come back
 * in a returned stream.
 */
public final class UnsavedLog {
  private static final long NEVER = -1;

  private final Replica replica;
  private final LoopLinks links;
  private final Directory directory;
  private final long graceMillis;
  private long keptSinceMillis = NEVER;
  private @Nullable Runnable whenFree;
  private boolean isSettingAside;
  private boolean isSetAside;

  public UnsavedLog(Replica replica, LoopLinks links, Directory directory, long graceNanos) {
    this.replica = replica;
    this.links = links;
    this.directory = directory;
    graceMillis = Nanos.toMillis(graceNanos);
  }

  /**
   * Whether a log that has lost its slot may go. If not, {@code retry} runs when it may.
   *
   * @param present that of the partition's present placement
   */
  public boolean mayGo(RecoveryPoint present, Runnable retry) {
    StoredLog log = replica.log();
    if (mustStay()) {
      if (keptSinceMillis == NEVER) {
        keptSinceMillis = log.serviceMillis();
        replica.fence();
      }
      whenFree = retry;
      return false;
    }
    boolean wasRestored =
        !present.cuts().isEmpty()
            && !replica.isController()
            && present.restoredTerm() > log.termAt(log.lastIndex());
    long lackedOffset =
        wasRestored
            ? Math.max(present.cuts().getLast().savedOffset(), log.startOffset())
            : Long.MAX_VALUE;
    if (!isSetAside && !isSettingAside && lackedOffset < log.endOffset()) {
      isSettingAside = true;
      replica.fence();
      log.setAsideFrom(
          lackedOffset,
          () -> {
            isSettingAside = false;
            isSetAside = true;
            retry.run();
          });
    }
    return !isSettingAside;
  }

  private boolean mustStay() {
    StoredLog log = replica.log();
    return directory.mayHaveBeenDeletedUnsaved(log.id(), log.generation())
        && !replica.isHidden()
        && replica.state().logGates().sealedAt() == 0
        && log.startOffset() < log.endOffset()
        && !links.health().report().isFull()
        && (keptSinceMillis == NEVER || log.serviceMillis() - keptSinceMillis < graceMillis);
  }

  /** Called a few times a second. */
  public void review() {
    Runnable retry = whenFree;
    if (retry != null && !mustStay()) {
      whenFree = null;
      retry.run();
    }
  }
}
