package dev.keelson.partition.replica;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.CleanupPolicy;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.archive.Chain;
import dev.keelson.partition.archive.ChainUpload;
import dev.keelson.partition.archive.CutMember;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.partition.archive.Stamp;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.LogDigest;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition's newest {@link RestorePoint} less than a minute old, for one term of its
 * leader. It captures the state, waits until the bucket has every message below that state's end,
 * and then writes the point. {@link Tiering} uploads a tiered partition's messages. Any other
 * partition, compacted or internal, gets a {@link Chain} of copies.
 */
final class PointWriter implements CutMember {
  /** A new leader relies on no earlier point, so it waits only this part of an interval. */
  private static final double PATIENCE_OF_NEW_LEADER = 0.1;

  /** A restore reads copies one by one, so a chain with this many more than it needs is renewed. */
  private static final int SPARE_COPIES = 64;

  private static final long UNCHANGED = Long.MIN_VALUE;

  /** A point is due when these have changed. */
  private record Extent(
      long startOffset, long endOffset, boolean isBackedUp, long sealedAt, long queueChanges) {}

  private record Capture(
      Extent extent,
      long stableOffset,
      long index,
      ByteBuffer state,
      boolean needsCut,
      long atNanos) {}

  /**
   * An earlier leader's chain.
   *
   * @param lastBatch what this log must have for the chain to be of it, or null if that is certain
   */
  private record FoundChain(Chain chain, @Nullable ByteBuffer lastBatch) {
    static final FoundChain NONE = new FoundChain(Chain.startingAt(0, false), null);
  }

  /** A point that is stored. Once its term is over, another leader may delete it. */
  static final class Written {
    private final Stamp stamp;

    private final Extent extent;
    private final Chain chain;

    private Written(Stamp stamp, Extent extent, RestorePoint point) {
      this.stamp = stamp;
      this.extent = extent;

      chain = point.chain();
    }
  }

  private final Loop loop;
  private final Archive archive;
  private final ArchiveSettings settings;
  private final Replica replica;
  private final RecoveryPoint recovery;
  private final long member;
  private final long termStartOffset;
  private final LogDigest termStartDigest;
  private final Runnable onStep;
  private Stamp stamp;
  private @Nullable Written written;
  private @Nullable Capture capture;

  /** Null until the last leader's has been looked up. */
  private @Nullable Chain chain;

  /** A shorter chain, which takes the other's place once it has caught up. */
  private @Nullable Chain renewal;

  private long changedAtNanos = UNCHANGED;

  /** The share of the interval after which to begin. It spreads partitions that began together. */
  private double patience;

  private long cut;
  private Part part = new Lost();

  private boolean isTakingOver = true;
  private long bucketLosses;

  /** How many of the bucket's losses came before this leader last saw a point there. */
  private long mendedLosses;

  private long reliesUntilNanos = Long.MIN_VALUE;
  private boolean isKnownToBeNewest;
  private boolean hasLookedUp;
  private boolean hasFailed;

  /** Whether the last leader's point lacked messages from before this term. */
  private boolean hasInheritedBacklog;

  private boolean isBusy;
  private boolean isConfirming;
  private long retryAtNanos;

  /** {@code onStep} asks for the next {@link #review}, sooner than it would come. */
  PointWriter(Loop loop, Archive archive, Replica replica, Runnable onStep) {
    this.loop = loop;
    this.archive = archive;
    this.replica = replica;
    this.onStep = onStep;
    settings = archive.client().settings();
    recovery = requireNonNull(replica.assignment()).recovery();
    member = replica.member();
    termStartOffset = replica.state().endOffset();
    termStartDigest = replica.state().logDigest();
    bucketLosses = archive.client().losses();
    mendedLosses = termStartOffset == 0 ? bucketLosses : Archive.NOT_SEEN;
    stamp = new Stamp(recovery.version(), replica.raft().term(), 0);

    patience = loop.random().nextDouble(0.1, 1);
  }

  boolean isOver() {
    return !replica.raft().isLeader()
        || replica.raft().term() != stamp.term()
        || replica.member() != member;
  }

  @Nullable Written written() {
    return written;
  }

  /** See {@link Archive#setSeenAfter}. A point from when uploads were off does not count. */
  @Nullable Long seenAfterLosses() {
    if (replica.state().endOffset() == 0) {
      return null;
    }
    boolean uploadsHaveBegun =
        written != null
            && !written.extent.isBackedUp
            && requireNonNull(replica.assignment()).policy().isBackedUp();
    return uploadsHaveBegun ? Archive.NOT_SEEN : mendedLosses;
  }

  /** See {@link Archive#HANDOVER_NANOS}. */
  void relyOnLastLeader() {
    reliesUntilNanos = loop.nanos() + Archive.HANDOVER_NANOS;
  }

  /** As {@link #seenAfterLosses}, but null while the last leader still answers for the backup. */
  @Nullable Long lossesToReport() {
    return !hasLookedUp && loop.nanos() < reliesUntilNanos ? null : seenAfterLosses();
  }

  private boolean mayHaveNoPoint() {
    Long seen = seenAfterLosses();
    return seen != null && seen != archive.client().losses();
  }

  /** For how long the newest point has been out of date, or -1. */
  long behindMillis() {
    return changedAtNanos == UNCHANGED ? -1 : Nanos.toMillis(loop.nanos() - changedAtNanos);
  }

  /** Where a tiered partition's next object should end for a point's sake, or 0. */
  long awaitedOffset() {
    long offset = capture == null ? 0 : capture.extent.endOffset;
    return offset > replica.state().unarchivedOffset() ? offset : 0;
  }

  /** Only while this replica is the established leader. */
  void review(CleanupPolicy policy, boolean isTiered) {
    Extent now = extentBy(policy);
    if (changedAtNanos == UNCHANGED) {
      boolean isCurrent = isCurrent(now);
      changedAtNanos = isCurrent ? UNCHANGED : loop.nanos();
      isTakingOver &= !isCurrent;
    }
    if (isBusy || isConfirming || !archive.client().isTrusted() || loop.nanos() < retryAtNanos) {
      return;
    }
    if (bucketLosses != archive.client().losses()) {
      bucketLosses = archive.client().losses();
      written = null;
      chain = null;
      renewal = null;
      part = new Lost();
      isTakingOver = true;
      isKnownToBeNewest = false;
    } else if (written != null && !isKnownToBeNewest) {
      Stamp own = stamp;
      run(0, bucket -> RestorePoint.keysAfter(own, bucket, folder()), this::onNewerPoints);
      return;
    }
    if (capture == null && isDue()) {
      capture(now);
    }
    boolean hasCopies = !isTiered && policy.isBackedUp();
    if ((hasCopies && chain == null) || (!hasLookedUp && (hasFailed || mayHaveNoPoint()))) {
      lookUpLastPoint();
    } else if (!hasCopies) {
      chain = Chain.startingAt(0, false);
      renewal = null;
      if (capture != null) {
        writeIfArchived(capture, now);
      }

    } else if (capture != null) {
      copyOrWrite(capture, requireNonNull(chain));
    } else if (renewal != null) {
      renew(renewal, requireNonNull(chain));
    }
  }

  /**
   * Newer points than this leader's are a successor's, or else a copy of the cluster has left them.
   * An entry that commits after they were listed shows that there was no successor.
   */
  private void onNewerPoints(List<String> keys) {
    isKnownToBeNewest = keys.isEmpty();
    retryAtNanos = keys.isEmpty() ? retryAtNanos : loop.nanos() + settings.retryNanos();
    if (!keys.isEmpty() && !isOver() && replica.raft().isAccepting()) {
      isConfirming = true;
      deleteOnceCommitted(
          replica.raft().propose(Entry.Kind.COMMAND, 0, 0, new CleanupCommand.Trim(0).encode()),
          keys);
    }
  }

  private void deleteOnceCommitted(long index, List<String> keys) {
    if (isOver()) {
      return;
    } else if (replica.log().commitIndex() < index) {
      loop.schedule(settings.retryNanos(), () -> deleteOnceCommitted(index, keys));
      return;
    }
    archive.transfer(
        0,
        bucket -> {
          for (String key : keys) {
            bucket.delete(List.of(key));
          }
          return keys;
        },
        (_, release) -> {
          release.run();
          isConfirming = false;
        });
  }

  private boolean isCurrent(Extent now) {
    return written == null
        ? now.endOffset == 0
            && now.sealedAt == 0
            && now.queueChanges == 0
            && !archive.client().wasUsedByCopy()
        : now.equals(written.extent);
  }

  private Extent extentBy(CleanupPolicy policy) {
    return new Extent(
        replica.startOffset(),
        replica.state().endOffset(),
        policy.isBackedUp(),
        replica.state().gates().sealedAt(),
        replica.state().queues().changes());
  }

  private void capture(Extent now) {
    PartitionState state = replica.state();
    state.setTime(replica.log().serviceMillis());
    capture =
        new Capture(
            now,
            state.stableOffset(),
            state.appliedIndex(),
            state.encode(0, 0).flip(),
            needsCut(),
            loop.nanos());
  }

  @Override
  public void capture(long id) {
    Extent now = extentBy(requireNonNull(replica.assignment()).policy());
    cut = id;
    if (isOver()) {
      part = new Lost();
    } else if (now.endOffset == 0 || !needsCut()) {
      part = new NotNeeded();
      // If a first transaction follows, no later point is of use before the next cut.
      if (capture == null && !isCurrent(now)) {
        patience = 0;
        capture(now);
      }
    } else if (written != null && now.equals(written.extent)) {
      boolean isThere = archive.client().isTrusted() && mendedLosses == archive.client().losses();
      part = isThere ? new Stored(written.stamp) : new Lost();
    } else {
      part = new UnderWay();
      capture(now);
      onStep.run();
    }
  }

  @Override
  public Part partOf(long id) {
    return id == cut ? part : new Lost();
  }

  private void dropCapture() {
    capture = null;
    part = part instanceof UnderWay ? new Lost() : part;
  }

  /** A hidden stream may soon have to give up its replicas, so it does not wait. */
  private boolean isDue() {
    double share = isTakingOver ? PATIENCE_OF_NEW_LEADER * patience : patience;
    return changedAtNanos != UNCHANGED
        && (replica.state().gates().sealedAt() != 0
            || (hasLookedUp && mayHaveNoPoint())
            || loop.nanos() - changedAtNanos >= (long) (share * (double) settings.intervalNanos()));
  }

  /**
   * Uploads pass over what has been trimmed since the capture, so the point has the later start.
   */
  private void writeIfArchived(Capture captured, Extent now) {
    long endOffset = captured.extent.endOffset;
    if (replica.state().archive().endOffset() > endOffset) {
      dropCapture();
    } else if (awaitedOffset() == 0 || !now.isBackedUp) {
      long archivedOffset =
          Math.min(endOffset, Math.max(now.startOffset, replica.state().unarchivedOffset()));
      var extent =
          new Extent(
              Math.min(now.startOffset, endOffset),
              endOffset,
              now.isBackedUp,
              captured.extent.sealedAt,
              captured.extent.queueChanges);
      write(captured, extent, Chain.startingAt(archivedOffset, true));
    }
  }

  /** A copy of the cluster may have left a chain with other messages, even in the same terms. */
  private void lookUpLastPoint() {
    isBusy = true;
    archive.lookUp(
        Math.min(settings.copyBytes(), replica.log().sizeBytes()),
        this::findChain,
        endingStep(
            found -> {
              hasLookedUp = true;
              dateBacklogFrom(Math.max(found.chain.endOffset(), recovery.resumeOffset()));
              FoundChain own = archive.client().wasUsedByCopy() ? FoundChain.NONE : found;
              if (own.chain.endOffset() > 0) {
                mendedLosses = bucketLosses;
              }
              goOnFrom(own);
            }));
  }

  private void goOnFrom(FoundChain found) {
    ByteBuffer batch = found.lastBatch;
    chain = batch == null ? found.chain : FoundChain.NONE.chain;
    if (batch != null && !isOver() && found.chain.endOffset() <= replica.state().endOffset()) {
      isConfirming = true;
      replica
          .log()
          .readPiece(
              Payload.baseOffset(batch),
              1,
              own -> {
                isConfirming = false;
                chain = own.payloads().contains(batch) ? found.chain : chain;
              });
    }
  }

  /** Blocks. */
  private FoundChain findChain(Bucket bucket) throws IOException {
    RestorePoint last =
        RestorePoint.newestWhole(recovery, bucket, folder())
            .map(RestorePoint.Stored::point)
            .orElse(null);
    if (last == null) {
      return FoundChain.NONE;
    } else if (last.chain().copies().isEmpty()
        || last.leadersState().logDigest().equals(termStartDigest)) {
      return new FoundChain(last.chain(), null);
    }
    try {
      List<ByteBuffer> batches = last.chain().copies().getLast().read(bucket, folder());
      return batches.isEmpty() ? FoundChain.NONE : new FoundChain(last.chain(), batches.getLast());
    } catch (Bucket.BadObjectException _) {
      return FoundChain.NONE;
    }
  }

  /** A message that the last point lacks has waited since it was stored, whoever led then. */
  private void dateBacklogFrom(long backedUpOffset) {
    long offset = Math.max(backedUpOffset, replica.startOffset());
    if (!isOver()
        && offset < termStartOffset
        && requireNonNull(replica.assignment()).policy().isBackedUp()) {
      hasInheritedBacklog = true;
      long nowMillis = replica.log().serviceMillis();
      long ageMillis =
          nowMillis - Math.min(nowMillis, replica.log().ages().storedMillis(offset + 1));
      changedAtNanos = loop.nanos() - Nanos.millis(Math.max(ageMillis, behindMillis()));
    }
  }

  private void copyOrWrite(Capture captured, Chain before) {
    Extent extent = captured.extent;
    boolean goesOn = before.endsBetween(extent.startOffset, extent.endOffset);
    Chain present = goesOn ? before.from(extent.startOffset) : newChain(extent.startOffset);
    long tieredOffset = Math.max(extent.startOffset, replica.state().archive().endOffset());
    chain = present;
    if (present.startOffset() > tieredOffset) {
      startAgain(); // The log has dropped what was trimmed after the capture.
    } else if (present.endOffset() < extent.endOffset) {
      extend(present, extent.endOffset, longer -> chain = longer, this::startAgain);
    } else if (present.compactedOffset() > captured.stableOffset) {
      dropCapture();
    } else {
      write(captured, extent, present);
      if (renewal == null && isWasteful(present)) {
        renewal = newChain(extent.startOffset);
      }
    }
  }

  private void startAgain() {
    dropCapture();
    chain = Chain.startingAt(0, false);
  }

  private Chain newChain(long startOffset) {
    long logStart = replica.log().startOffset();
    return Chain.startingAt(Math.max(startOffset, logStart), logStart > startOffset);
  }

  private boolean isWasteful(Chain present) {
    long bytes = replica.log().sizeBytes();
    return present.bytes() > 2 * bytes + settings.copyBytes()
        || present.copies().size() > SPARE_COPIES + 4 * bytes / settings.copyBytes();
  }

  private void renew(Chain shorter, Chain present) {
    if (shorter.endOffset() < present.endOffset()) {
      extend(shorter, present.endOffset(), longer -> renewal = longer, () -> renewal = null);
    } else {
      chain = shorter;
      renewal = null;
    }
  }

  private void extend(Chain from, long targetOffset, Consumer<Chain> ifLonger, Runnable ifBroken) {
    isBusy = true;
    stamp = stamp.next();
    Consumer<ChainUpload.Result> done =
        result -> {
          switch (result) {
            case ChainUpload.Longer(Chain longer) -> ifLonger.accept(longer);
            case ChainUpload.Broken() -> ifBroken.run();
            case ChainUpload.Failed() -> {}
          }
          endStep(result instanceof ChainUpload.Longer);
        };
    new ChainUpload(loop, archive, replica.log(), replica::state, from, targetOffset, stamp, done)
        .start();
  }

  private void write(Capture captured, Extent extent, Chain copies) {
    ArchiveIndex objects = replica.state().archive().readAt(replica.log().serviceMillis());
    var point =
        new RestorePoint(
            captured.index,
            extent.startOffset,
            copies.endOffset(),
            objects,
            copies,
            captured.state,
            captured.needsCut);
    stamp = stamp.next();
    Stamp attempt = stamp;
    String folder = folder();
    run(
        captured.state.remaining(),
        bucket -> {
          RestorePoint best = extent.isBackedUp ? point : keepingTheLast(point, bucket, folder);
          best.put(bucket, folder, attempt);
          archive.client().requireStored(bucket, folder + attempt.nameOfPoint());
          return new Written(attempt, extent, best);
        },
        stored -> {
          written = stored;
          mendedLosses = bucketLosses;
          if (!captured.equals(capture)) {
            return; // A cut has asked for a later one.
          }
          part = part instanceof UnderWay ? new Stored(stored.stamp) : part;
          capture = null;
          changedAtNanos =
              replica.state().endOffset() == extent.endOffset ? UNCHANGED : captured.atNanos;
          patience = isTakingOver ? patience : 1;
          isTakingOver = false;
        });
  }

  /**
   * Blocks. With uploads off, the last point stays the backup: it has the copies of a compacted
   * log, and the producers as they were at its end. Only its start moves.
   */
  private RestorePoint keepingTheLast(RestorePoint next, Bucket bucket, String folder)
      throws IOException {
    RestorePoint last =
        RestorePoint.newestSince(recovery, bucket, folder)
            .map(RestorePoint.Stored::point)
            .orElse(null);
    archive.client().requireMarker(bucket);
    if (last == null
        && recovery.seedTerm() > 0
        && !RestorePoint.seedsIn(bucket, folder).isEmpty()) {
      last = RestorePoint.seed(bucket, folder, recovery.seedTerm());
      last.chain().copyInherited(bucket, folder);
    }
    return last != null
            && last.endOffset() >= next.endOffset()
            && last.endOffset() > next.startOffset()
        ? last.startingAt(next.startOffset())
        : next;
  }

  /**
   * Gives the offset below which no restore needs an object: neither from this term's last point,
   * nor from the one in the newest cut. It is 0 if that cannot be told.
   */
  void findUnneededOffset(LongConsumer done) {
    long ownStart = written == null ? 0 : written.extent.startOffset;
    if (ownStart == 0 || !needsCut()) {
      done.accept(ownStart);
      return;
    }
    archive.lookUpForDeletion(
        bucket -> pointToRestore(bucket).map(found -> found.point().startOffset()).orElse(0L),
        start -> done.accept(start == null ? 0 : Math.min(start, ownStart)));
  }

  private boolean needsCut() {
    return archive.needsCut(replica.partitionId(), replica.state());
  }

  private Optional<RestorePoint.Stored> pointToRestore(Bucket bucket) throws IOException {
    return archive.pointToRestore(replica.partitionId(), recovery, bucket);
  }

  /**
   * Deletes what is older than a point that has been stored for the whole period of grace, unless a
   * restore would still start from an older one. Every later leader goes on from that point or a
   * newer one. False if it is too early to tell which copies are in use.
   */
  boolean deleteBefore(Written kept) {
    if (written == null) {
      return false;
    }
    Set<String> inUse =
        Stream.of(kept.chain, chain, renewal, written.chain)
            .filter(Objects::nonNull)
            .flatMap(each -> each.copies().stream())
            .map(Chain.Copy::name)
            .collect(Collectors.toCollection(HashSet::new));
    String folder = folder();
    boolean needsCut = needsCut();
    archive.transfer(
        0,
        bucket -> {
          if (needsCut) {
            RestorePoint.Stored needed = pointToRestore(bucket).orElse(null);
            if (needed == null || needed.isBefore(kept.stamp)) {
              return false;
            }
            needed.point().chain().copies().forEach(copy -> inUse.add(copy.name()));
          }
          RestorePoint.deleteBefore(kept.stamp, inUse, bucket, folder);
          return true;
        },
        (_, release) -> release.run());
    return true;
  }

  private <T> void run(long bytes, BucketClient.Job<T> job, Consumer<T> ifDone) {
    isBusy = true;
    archive.transfer(bytes, job, endingStep(ifDone));
  }

  private <T> BiConsumer<@Nullable T, Runnable> endingStep(Consumer<T> ifDone) {
    return (result, release) -> {
      release.run();
      if (result != null) {
        ifDone.accept(result);
      }
      endStep(result != null);
    };
  }

  /** A log cannot date all its messages, so an inherited backlog that stays counts as overdue. */
  private void endStep(boolean hasSucceeded) {
    hasFailed = written == null && (hasFailed || !hasSucceeded);
    if (hasFailed && hasInheritedBacklog) {
      changedAtNanos = Math.min(changedAtNanos, loop.nanos() - settings.maxBehindNanos());
    }
    isBusy = false;
    retryAtNanos = hasSucceeded ? retryAtNanos : loop.nanos() + settings.retryNanos();
    onStep.run();
  }

  private String folder() {
    return archive.client().folderOf(replica.partitionId());
  }
}
