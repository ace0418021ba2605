package dev.keelson.partition.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.loop.Loop;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.archive.RestorePoint.Stored;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.raft.Membership;
import dev.keelson.store.StoredLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Saves what the bucket lacks of a replica whose stream has been deleted, before its log goes. The
 * partition commits nothing any more, so the messages go into a {@link Chain}, which only this
 * point names. Any replica may do so, and {@code stream restore} takes the one that got furthest.
 * It then mends any holes among the older objects. The replica must be fenced meanwhile. This runs
 * on its shard.
 *
 * <p>A replica cannot know whether its last entries have committed, or others in their place. So
 * each records its {@link LastEntry}, and saves such entries only if it would win an election.
 */
public final class FinalPoint {
  /**
   * The replica as it was at the deletion.
   *
   * @param isTiered false if its backup is a chain of copies already
   */
  public record Source(
      StoredLog log,
      PartitionState state,
      RecoveryPoint recovery,
      long member,
      Membership membership,
      long startOffset,
      boolean isTiered) {}

  /** The last point that a leader wrote, and the one that a restore would now take. */
  private record Points(Optional<Stored> leaders, Optional<Stored> furthest) {}

  private static final int LOOKS_FOR_VOTES = 10;

  private final Loop loop;
  private final Archive archive;
  private final Source source;
  private final BooleanSupplier mustGiveUp;
  private final Runnable done;
  private final String folder;
  private final long beganNanos;
  private final long failuresAtStart;
  private final Reupload reupload;

  private final LastEntry last;

  /** The state after the entries that are to be saved. */
  private PartitionState saved;

  private long startOffset;
  private Stamp stamp;

  /** Whether its last messages were left out for want of votes, though they may have committed. */
  private boolean mayHaveOnlyCopy;

  private boolean isOver;

  /** {@code done} runs once, later, when the log may go. */
  public FinalPoint(
      Loop loop, Archive archive, Source source, BooleanSupplier mustGiveUp, Runnable done) {
    this.loop = loop;
    this.archive = archive;
    this.source = source;
    this.mustGiveUp = mustGiveUp;
    this.done = done;
    folder = archive.client.folderOf(source.log.id());
    beganNanos = loop.nanos();
    failuresAtStart = archive.client.failures();
    reupload = new Reupload(loop, archive, source.log, source::state, false);
    last = new LastEntry(source.log.termAt(source.log.lastIndex()), source.log.lastIndex());
    saved = source.state;
    // The replicas share a term, so each counts from a place of its own.
    stamp = new Stamp(source.recovery.version(), 0, loop.random().nextLong(1L << 40, 1L << 62));
  }

  private static PartitionState withUncommitted(PartitionState state, StoredLog log) {
    state.setTime(log.serviceMillis());
    PartitionState copy = PartitionState.decode(state.appliedIndex(), state.encode(0, 0).flip());
    copy.resumeAt(log.serviceMillis(), true);
    for (long index = state.appliedIndex() + 1; index <= log.lastIndex(); index++) {
      copy.appended(requireNonNull(log.cached(index)));
    }
    copy.commit(log.lastIndex());
    return copy;
  }

  /** A follower waits a little, and then usually finds that its leader has saved everything. */
  public void start(boolean wasLeader) {
    loop.schedule(wasLeader ? 0 : retryNanos(), this::vote);
    loop.schedule(retryNanos(), this::watch);
  }

  /** Writes no point, and only uploads again the objects that the bucket has lost. */
  public void onlyMend() {
    reupload.hurry(); // A node that is drained may soon be stopped.
    loop.execute(this::findStart);
    loop.schedule(retryNanos(), this::watch);
  }

  /** The replica may have missed a trim. No leader deletes an object that its last point needs. */
  private void findStart() {
    persist(
        0,
        bucket -> RestorePoint.newestOfAll(bucket, folder),
        newest -> {
          newest
              .map(Stored::point)
              .filter(point -> point.index() > source.state.appliedIndex())
              .ifPresent(point -> reupload.ignoreBelow(point.startOffset()));
          mend();
        });
  }

  private void mend() {
    if (isOver || reupload.hasDoneAllItCan()) {
      end();
    } else {
      reupload.review(Reupload.FOLLOWING, source.state.archive());
      loop.schedule(retryNanos() / 4, this::mend);
    }
  }

  private void onSaved() {
    if (source.state.cleanup().compactBelow() <= source.state.startOffset()) {
      findStart();
    } else {
      end();
    }
  }

  /** Whether it knows of no hole, and the bucket has failed since it began. */
  public boolean cannotLook() {
    return !reupload.isMending()
        && (!archive.client.isTrusted()
            || archive.client.isHanging()
            || archive.client.failures() > failuresAtStart);
  }

  /** Whether the log may go. */
  public boolean isDone() {
    return isOver && !mayHaveOnlyCopy;
  }

  private void watch() {
    ArchiveSettings settings = archive.client.settings();
    long patienceNanos = Math.max(2 * settings.intervalNanos(), settings.graceNanos());
    if (mustGiveUp.getAsBoolean() || loop.nanos() - beganNanos > patienceNanos) {
      end();
    } else if (!isOver) {
      loop.schedule(retryNanos(), this::watch);
    }
  }

  private void vote() {
    persist(
        0,
        bucket -> {
          last.put(source.member, bucket, folder);
          archive.client.requireMarker(bucket);
          return last;
        },
        _ -> {
          if (last.index() > source.state.appliedIndex() && hasItsTailInMemory()) {
            countVotes(LOOKS_FOR_VOTES);
          } else {
            save(source.state);
          }
        });
  }

  private boolean hasItsTailInMemory() {
    return LongStream.rangeClosed(source.state.appliedIndex() + 1, last.index())
        .allMatch(index -> source.log.cached(index) != null);
  }

  private void countVotes(int looksLeft) {
    persist(
        0,
        bucket -> LastEntry.byMemberIn(bucket, folder),
        votes -> {
          if (source.membership.isMajority(
              voter ->
                  votes.containsKey(voter) && last.hasReached(requireNonNull(votes.get(voter))))) {
            save(withUncommitted(source.state, source.log));
          } else if (looksLeft == 0 || votes.keySet().containsAll(source.membership.voters())) {
            mayHaveOnlyCopy =
                looksLeft == 0 && source.state.logEndOffset() > source.state.endOffset();
            save(source.state);
          } else {
            loop.schedule(retryNanos(), () -> countVotes(looksLeft - 1));
          }
        });
  }

  /** Another final point's last entries may differ from this log's, so no chain goes on from it. */
  private void save(PartitionState state) {
    saved = state;
    startOffset = Math.max(source.startOffset, state.startOffset());
    long term = source.log.termAt(Math.min(state.appliedIndex(), last.index()));
    stamp = new Stamp(stamp.history(), term, stamp.count());
    persist(
        0,
        this::findPoints,
        found -> {
          mayHaveOnlyCopy &=
              found.furthest.filter(best -> best.lastEntry().hasReached(last)).isEmpty();
          if (found.furthest.filter(this::hasEverything).isPresent()) {
            onSaved();
          } else {
            copyFrom(
                found
                    .leaders
                    .filter(_ -> !source.isTiered)
                    .map(stored -> stored.point().chain())
                    .filter(chain -> chain.endsBetween(startOffset, saved.endOffset()))
                    .map(chain -> chain.from(startOffset))
                    .orElseGet(this::newChain));
          }
        });
  }

  private Points findPoints(Bucket bucket) throws IOException {
    try {
      Optional<Stored> leaders = RestorePoint.newestWhole(source.recovery, bucket, folder);
      return new Points(leaders, RestorePoint.orFinal(leaders, source.recovery, bucket, folder));
    } catch (Bucket.BadObjectException _) {
      return new Points(Optional.empty(), Optional.empty());
    }
  }

  private boolean hasEverything(Stored stored) {
    RestorePoint point = stored.point();
    return stored.lastEntry().hasReached(new LastEntry(stamp.term(), saved.appliedIndex()))
        || (stored.term() == stamp.term()
            && point.endOffset() == saved.endOffset()
            && point.startOffset() == startOffset);
  }

  private Chain newChain() {
    long tieredOffset = source.isTiered ? saved.unarchivedOffset() : source.log.startOffset();
    return Chain.startingAt(Math.max(startOffset, tieredOffset), tieredOffset > startOffset);
  }

  private void copyFrom(Chain chain) {
    if (isOver) {
      return;
    }
    stamp = stamp.next();
    if (chain.endOffset() >= saved.endOffset()) {
      write(chain, stamp);
    } else if (archive.client.isTrusted()) {
      new ChainUpload(
              loop,
              archive,
              source.log,
              source::state,
              chain,
              saved.endOffset(),
              stamp,
              result -> onCopied(chain, result))
          .start();
    } else {
      onCopied(chain, new ChainUpload.Failed());
    }
  }

  private void onCopied(Chain chain, ChainUpload.Result result) {
    switch (result) {
      case ChainUpload.Longer(Chain longer) -> copyFrom(longer);
      case ChainUpload.Broken() when chain.copies().isEmpty() || isOver -> end();
      case ChainUpload.Broken() -> copyFrom(newChain());
      case ChainUpload.Failed() -> loop.schedule(retryNanos(), () -> copyFrom(chain));
    }
  }

  private void write(Chain chain, Stamp name) {
    saved.setTime(source.log.serviceMillis());
    ByteBuffer encoded = saved.encode(0, 0).flip();
    var point =
        new RestorePoint(
            saved.appliedIndex(),
            startOffset,
            saved.endOffset(),
            saved.archive().readAt(source.log.serviceMillis()),
            chain,
            encoded,
            false);
    persist(
        encoded.remaining(),
        bucket -> {
          point.putFinal(bucket, folder, name);
          archive.client.requireMarker(bucket);
          return point;
        },
        _ -> onSaved());
  }

  private <T> void persist(long bytes, BucketClient.Job<T> job, Consumer<T> then) {
    archive.transfer(
        bytes,
        job,
        (result, release) -> {
          release.run();
          if (isOver) {
            return;
          } else if (result == null) {
            loop.schedule(retryNanos(), () -> persist(bytes, job, then));
          } else {
            then.accept(result);
          }
        });
  }

  /** Leaves the log alone from now on. */
  public void cancel() {
    isOver = true;
    reupload.close();
  }

  private void end() {
    if (!isOver) {
      cancel();
      if (mayHaveOnlyCopy) {
        // The entries that were left out may commit a transaction that began before them.
        source.log.setAsideFrom(source.state.stableOffset(), this::release);
      } else {
        release();
      }
    }
  }

  private void release() {
    mayHaveOnlyCopy = false;
    done.run();
  }

  private long retryNanos() {
    return archive.client.settings().retryNanos();
  }
}
