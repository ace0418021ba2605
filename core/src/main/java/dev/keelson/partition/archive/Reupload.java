package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.loop.Loop;
import dev.keelson.partition.archive.Inventory.Gap;
import dev.keelson.partition.archive.Inventory.Page;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.store.StoredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the bucket has what a replica counts as archived, and uploads again what it lacks. A
 * replica checks at its start, and whenever the bucket has lost something. A leader also does in
 * each term, each day and before a voter is moved away, and reports what it cannot mend. This runs
 * on the partition's shard.
 *
 * <p>The index does not change. Each missing object that a reader would look for is written under
 * its old name. If those that it stood for are missing too, its head lists new ones in their place.
 */
public final class Reupload {
  /** Stands in place of a term. */
  public static final long FOLLOWING = -1;

  private static final int INTERVALS_PER_DAY = 1920;

  /** A follower mends only the gaps that it has found unchanged so many times. */
  private static final int CHECKS_LEFT_TO_LEADER = 3;

  private final Loop loop;
  private final Archive archive;
  private final BucketClient client;
  private final StoredLog log;
  private final Supplier<PartitionState> state;
  private final boolean isCompacted;
  private final boolean isOfASpare;
  private long term = FOLLOWING;
  private long checkedTerm = FOLLOWING;
  private long checkedLosses = -1;
  private long checkAtNanos;
  private long retryAtNanos;
  private List<Gap> gaps = List.of();
  private int checksWithoutChange;
  private long wantedMove;
  private long checkedMove;
  private boolean skippedInherited;
  private boolean isLeaving;
  private boolean isBusy;
  private boolean isClosed;
  private @Nullable String reportedKey;

  /**
   * A log that {@code isCompacted} cannot mend objects. It has a {@link Chain} in their place, so
   * only the gaps below its start count. A follower checks what its log has, but one that {@code
   * isOfASpare} also checks what it lacks, before it leaves that to the bucket.
   */
  public Reupload(
      Loop loop,
      Archive archive,
      StoredLog log,
      Supplier<PartitionState> state,
      boolean isCompacted,
      boolean isOfASpare) {
    this.isOfASpare = isOfASpare;
    this.isCompacted = isCompacted;
    this.loop = loop;
    this.archive = archive;
    this.log = log;
    this.state = state;
    client = archive.client;
    retryAtNanos = loop.nanos();
  }

  /** Whether the bucket has been seen to have the log's archived messages since its last loss. */
  public boolean mayDropArchived() {
    return !isMending()
        && (checkedLosses == client.losses()
            || !hasObjectsFrom(heldOffset(), state.get().archive()));
  }

  /** Whether the log may have the only copy of messages that count as archived. */
  public boolean isMending() {
    return !isCompacted && !gaps.isEmpty() && gaps.getLast().endOffset() > heldOffset();
  }

  public boolean isCompacted() {
    return isCompacted;
  }

  public boolean isOfASpare() {
    return isOfASpare;
  }

  /** Whether the last check still holds, covered every object, and found no gap above the start. */
  public boolean isWhole() {
    return !skippedInherited && hasFoundNoGap();
  }

  private boolean hasFoundNoGap() {
    return checkedLosses == client.losses()
        && (gaps.isEmpty() || gaps.getLast().endOffset() <= startOffset());
  }

  /**
   * Whether the bucket has been seen to be whole since this was first asked for the move of that
   * version. The question has the next {@link #review} begin a check.
   */
  public boolean isWholeFor(long moveVersion) {
    wantedMove = moveVersion;
    return !hasObjectsFrom(startOffset(), state.get().archive())
        || (checkedMove == moveVersion && hasFoundNoGap());
  }

  /** A replica that is being moved away checks often, and leaves no gap to a leader. */
  public void setLeaving(boolean leaves) {
    checkAtNanos = leaves && !isLeaving ? loop.nanos() : checkAtNanos;
    isLeaving = leaves;
  }

  /** Ends what is under way. */
  public void close() {
    isClosed = true;
    report(List.of());
  }

  /**
   * Begins a check, if one is due.
   *
   * @param ledTerm the term that this replica leads, or {@link #FOLLOWING}
   * @param index with any object that the leader is about to confirm
   */
  public void review(long ledTerm, ArchiveIndex index) {
    term = ledTerm;
    long losses = client.losses();
    long move = wantedMove;
    boolean inherits = !index.inherited().isCopied();
    boolean isNews =
        losses != checkedLosses
            || inherits != skippedInherited
            || (term != FOLLOWING && (term != checkedTerm || move != checkedMove));
    boolean isRoutine =
        (term != FOLLOWING || isLeaving || !gaps.isEmpty()) && loop.nanos() >= checkAtNanos;
    if (isBusy || loop.nanos() < retryAtNanos || !(isNews || isRoutine)) {
      return;
    }
    long lowest = ownFrom(term == FOLLOWING && !isOfASpare ? heldOffset() : startOffset(), index);
    long from = isNews || gaps.isEmpty() ? lowest : Math.max(lowest, gaps.getFirst().firstOffset());
    Consumer<List<Gap>> onChecked =
        found -> {
          checkedLosses = losses;
          skippedInherited = inherits;
          checkedTerm = ledTerm;
          checkedMove = ledTerm == FOLLOWING ? 0 : move;
          long end = isCompacted ? heldOffset() : Long.MAX_VALUE;
          onGaps(
              found.stream()
                  .filter(gap -> Math.max(from, gap.firstOffset()) < Math.min(end, gap.endOffset()))
                  .toList(),
              index);
        };
    if (hasObjectsFrom(from, index)) {
      listFrom(new Page(List.of(), from, null), index, new ArrayList<>(), onChecked);
    } else {
      onChecked.accept(List.of());
    }
  }

  /** Each page takes a turn of its own, so that a long history holds up no upload. */
  private void listFrom(Page last, ArchiveIndex index, List<Gap> found, Consumer<List<Gap>> done) {
    run(
        bucket -> inventory(bucket, index).pageAfter(last),
        page -> {
          found.addAll(page.gaps());
          if (page.endOffset() < index.endOffset()) {
            listFrom(page, index, found, done);
          } else {
            done.accept(found);
          }
        });
  }

  private static boolean hasObjectsFrom(long offset, ArchiveIndex index) {
    return index.endOffset() > ownFrom(offset, index);
  }

  /** What a restored partition has inherited is checked only once all of that has been copied. */
  private static long ownFrom(long offset, ArchiveIndex index) {
    return index.inherited().isCopied() ? offset : Math.max(offset, index.inherited().endOffset());
  }

  private void onGaps(List<Gap> found, ArchiveIndex index) {
    checksWithoutChange = found.equals(gaps) ? checksWithoutChange + 1 : 0;
    gaps = found;
    isBusy = false;
    long intervalNanos = client.settings().intervalNanos();
    // Followers that would mend the same gap do not begin together.
    checkAtNanos =
        loop.nanos()
            + (gaps.isEmpty() && !isLeaving
                ? INTERVALS_PER_DAY * intervalNanos
                : loop.random().nextLong(intervalNanos / 6, intervalNanos / 2));
    if (isMending()
        && (term != FOLLOWING || isLeaving || checksWithoutChange >= CHECKS_LEFT_TO_LEADER)) {
      mendFrom(0, index);
    } else {
      report(gaps);
    }
  }

  private void mendFrom(long lowestOffset, ArchiveIndex index) {
    long lowest = Math.max(lowestOffset, heldOffset());
    Gap gap = gaps.stream().filter(each -> each.endOffset() > lowest).findFirst().orElse(null);
    if (gap == null) {
      isBusy = false;
      if (loop.nanos() < checkAtNanos) {
        report(gaps); // Nothing could be uploaded.
      }
      return;
    }
    long offset = Math.max(lowest, gap.firstOffset());
    run(
        bucket -> inventory(bucket, index).descendTo(offset),
        stop -> {
          long neededOffset = Math.max(startOffset(), Inventory.endOf(stop.earlier()));
          if (stop.isMissing() && neededOffset >= log.startOffset()) {
            rewrite(
                stop.object(),
                ArchiveIndex.of(stop.earlier()),
                neededOffset,
                () -> mendFrom(offset, index));
          } else {
            mendFrom(stop.object().endOffset(), index);
          }
        });
  }

  /** Uploads the messages from an offset up to a missing object, and then that object. */
  private void rewrite(ArchivedObject missing, ArchiveIndex stored, long offset, Runnable done) {
    checkAtNanos = loop.nanos();
    if (offset >= missing.name().firstOffset()) {
      upload(
          new Upload.Plan(
              offset,
              offset,
              missing.endOffset(),
              Long.MAX_VALUE,
              stored.roots(),
              read -> read.endOffset() == missing.endOffset() ? missing : null),
          _ -> done.run());
      return;
    }
    upload(
        new Upload.Plan(
            offset,
            offset,
            missing.name().firstOffset(),
            client.settings().objectBytes(),
            stored.roots(),
            read -> partOf(missing, stored, offset, read)),
        part ->
            rewrite(
                missing,
                stored.offer(part, 0, 0).confirm(part.name().nonce()),
                part.endOffset(),
                done));
  }

  /** A part has the missing object's age and size, so that it expires no sooner than it should. */
  private ArchivedObject partOf(
      ArchivedObject missing, ArchiveIndex stored, long offset, Upload.Content read) {
    return stored.next(
        new ObjectName(
            offset,
            read.endOffset(),
            missing.name().history(),
            ObjectName.nonceAfter(stored.last().name(), loop.random().nextInt())),
        0,
        missing.endBytes() - stored.last().endBytes(),
        missing.storedMillis(),
        read.maxTimeMillis());
  }

  /**
   * Names the first gap as if it were an object. That ends where the log begins, at the latest,
   * since the rest can be mended once the operator has given up what is before it.
   */
  private void report(List<Gap> left) {
    if (reportedKey != null) {
      client.forgetDamage(reportedKey);
      reportedKey = null;
    }
    long startOffset = startOffset();
    Gap gap = left.stream().filter(each -> each.endOffset() > startOffset).findFirst().orElse(null);
    if (gap != null && term != FOLLOWING) {
      long first = Math.max(startOffset, gap.firstOffset());
      long end = heldOffset() > first ? Math.min(heldOffset(), gap.endOffset()) : gap.endOffset();
      reportedKey = client.folderOf(log.id()) + new ObjectName(first, end, 0, 0);
      client.noteDamage(
          new Bucket.BadObjectException(reportedKey, Bucket.BadObjectException.MISSING));
    }
  }

  private long startOffset() {
    return state.get().startOffset();
  }

  private long heldOffset() {
    return Math.max(startOffset(), log.startOffset());
  }

  private Inventory inventory(Bucket bucket, ArchiveIndex index) {
    return new Inventory(bucket, client.folderOf(log.id()), log.id(), index);
  }

  private void upload(Upload.Plan plan, Consumer<ArchivedObject> then) {
    archive.uploads.await(
        turn -> {
          if (isClosed) {
            turn.pass();
          } else {
            new Upload(loop, client, log, plan, turn, object -> goOn(object, then)).readNextBlock();
          }
        });
  }

  /** An unmounted folder lists as empty, so the marker must be there before and after. */
  private <T> void run(BucketClient.Job<T> job, Consumer<T> then) {
    isBusy = true;
    archive.transfer(
        0,
        bucket -> {
          client.requireMarker(bucket);
          T result = job.run(bucket);
          client.requireMarker(bucket);
          return result;
        },
        (result, release) -> {
          release.run();
          goOn(result, then);
        });
  }

  private <T> void goOn(@Nullable T result, Consumer<T> then) {
    if (result == null || isClosed || !client.isTrusted()) {
      isBusy = false;
      checksWithoutChange = Math.min(checksWithoutChange, CHECKS_LEFT_TO_LEADER);
      checkAtNanos = loop.nanos();
      retryAtNanos = loop.nanos() + client.settings().retryNanos();
    } else {
      then.accept(result);
    }
  }
}
