package dev.keelson.partition.replica;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.loop.Loop;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.state.ArchiveCommand;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Copies a restored partition's objects into its cluster's own folder, for one term of its leader.
 * The oldest go first, since the old cluster may be alive, and would delete those first. An object
 * that cannot be copied holds up no other.
 */
final class Inheritance {
  /**
   * Expired objects are copied too, so that their expiry can be undone. But the old cluster may
   * have deleted them, so after this many failures its folder is searched for them.
   */
  private static final int PATIENCE_WITH_EXPIRED = 30;

  private final Loop loop;
  private final Archive archive;
  private final Replica replica;
  private final Runnable onStep;

  /** An offset in each object below {@link #nextOffset} that has to be tried again. */
  private final ArrayDeque<Long> failed = new ArrayDeque<>();

  private long nextOffset;
  private int failuresOfExpired;
  private long goneBelowOffset;
  private boolean isBusy;
  private long retryAtNanos;
  private long recordedAtNanos;

  Inheritance(Loop loop, Archive archive, Replica replica, Runnable onStep) {
    this.loop = loop;
    this.archive = archive;
    this.replica = replica;
    this.onStep = onStep;
    recordedAtNanos = loop.nanos();
  }

  /**
   * Copies the next object, and now and then gives the progress to put in the log.
   *
   * @param hasOwnPoint whether the cluster's own folder has what is not tiered
   * @param collectedOffset nothing needs the objects below this, and the later ones through which
   *     they are found may be gone
   */
  ArchiveCommand.@Nullable Copied review(boolean hasOwnPoint, long collectedOffset) {
    if (isBusy || loop.nanos() < retryAtNanos) {
      return null;
    }
    ArchiveIndex index = replica.state().archive();
    ArchiveIndex.Inherited left = index.inherited();
    long neededOffset =
        Math.min(Math.max(goneBelowOffset, collectedOffset), replica.state().startOffset());
    long startOffset = Math.max(left.fromOffset(), neededOffset);
    long endOffset = Math.min(left.endOffset(), index.endOffset());
    nextOffset = Math.max(nextOffset, startOffset);
    long copiedOffset = Math.max(startOffset, failed.stream().reduce(nextOffset, Math::min));
    if (copiedOffset >= endOffset) {
      return hasOwnPoint ? new ArchiveCommand.Copied(left.endOffset()) : null;
    } else if (copiedOffset > startOffset
        && loop.nanos() - recordedAtNanos > archive.client().settings().intervalNanos()) {
      recordedAtNanos = loop.nanos();
      return new ArchiveCommand.Copied(copiedOffset);
    }
    if (failuresOfExpired >= PATIENCE_WITH_EXPIRED) {
      findWhatIsLeft(copiedOffset);
      return null;
    }
    long offset = nextOffset < endOffset ? nextOffset : Math.max(startOffset, failed.remove());
    if (offset < endOffset) {
      copy(index, offset);
    }
    return null;
  }

  private void findWhatIsLeft(long offset) {
    isBusy = true;
    failuresOfExpired = 0;
    archive.transfer(
        0,
        _ -> archive.client().inheritedFrom(replica.partitionId(), offset),
        (leftFrom, release) -> {
          release.run();
          isBusy = false;
          goneBelowOffset = Math.max(goneBelowOffset, leftFrom == null ? 0 : leftFrom);
        });
  }

  private void copy(ArchiveIndex index, long offset) {
    isBusy = true;
    archive.copyInherited(
        replica.partitionId(),
        index,
        offset,
        result -> {
          isBusy = false;
          nextOffset = Math.max(nextOffset, result == null ? 0 : result.endOffset());
          if (result == null || !result.isDone()) {
            retryAtNanos = loop.nanos() + archive.client().settings().retryNanos();
            failuresOfExpired += offset < replica.state().startOffset() ? 1 : 0;
            if (offset < nextOffset) {
              failed.add(offset);
            }
          }
          onStep.run();
        });
  }
}
