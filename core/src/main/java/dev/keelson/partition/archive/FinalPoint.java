package dev.keelson.partition.archive;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.loop.Loop;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.store.StoredLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Saves what the bucket lacks of a replica whose stream has been deleted, before its log goes. The
 * partition commits nothing any more, so the messages go into a {@link Chain}, which only this
 * point names. Any replica may do so, and {@code stream restore} takes the one that got furthest.
 * The replica must be fenced meanwhile. This runs on its shard.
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
      long term,
      long startOffset,
      boolean isTiered) {}

  private final Loop loop;
  private final Archive archive;
  private final Source source;
  private final BooleanSupplier mustGiveUp;
  private final Runnable done;
  private final String folder;
  private final long beganNanos;
  private Stamp stamp;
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
    // The replicas share a term, so each counts from a place of its own.
    stamp =
        new Stamp(
            source.recovery.version(), source.term, loop.random().nextLong(1L << 40, 1L << 62));
  }

  /** A follower waits a little, and then usually finds that its leader has saved everything. */
  public void start(boolean wasLeader) {
    loop.schedule(wasLeader ? 0 : retryNanos(), this::lookUp);
    loop.schedule(retryNanos(), this::watch);
  }

  public boolean isOver() {
    return isOver;
  }

  private void watch() {
    long waitedNanos = loop.nanos() - beganNanos;
    long patienceNanos = 2 * archive.client.settings().intervalNanos();
    if (mustGiveUp.getAsBoolean()
        || (waitedNanos > patienceNanos
            && (archive.client.isDistrustedFor(patienceNanos)
                || waitedNanos > archive.client.settings().graceNanos()))) {
      end();
    } else if (!isOver) {
      loop.schedule(retryNanos(), this::watch);
    }
  }

  private void lookUp() {
    persist(
        0,
        this::lastSoundPoint,
        last -> {
          if (last.filter(this::hasEverything).isPresent()) {
            end();
          } else {
            copyFrom(
                last.filter(_ -> !source.isTiered)
                    .map(RestorePoint::chain)
                    .filter(chain -> chain.endsBetween(source.startOffset, endOffset()))
                    .map(chain -> chain.from(source.startOffset))
                    .orElseGet(this::newChain));
          }
        });
  }

  private Optional<RestorePoint> lastSoundPoint(Bucket bucket) throws IOException {
    try {
      Optional<RestorePoint> last =
          RestorePoint.orFinal(
                  RestorePoint.newestSince(source.recovery, bucket, folder),
                  source.recovery,
                  bucket,
                  folder)
              .map(RestorePoint.Stored::point);
      return last.isPresent() && last.get().chain().isStored(bucket, folder)
          ? last
          : Optional.empty();
    } catch (Bucket.BadObjectException _) {
      return Optional.empty();
    }
  }

  private boolean hasEverything(RestorePoint point) {
    return point.endOffset() >= endOffset()
        && (point.index() >= source.state.appliedIndex()
            || point.startOffset() == source.startOffset);
  }

  private Chain newChain() {
    long tieredOffset =
        source.isTiered ? source.state.unarchivedOffset() : source.log.startOffset();
    return Chain.startingAt(
        Math.max(source.startOffset, tieredOffset), tieredOffset > source.startOffset);
  }

  private void copyFrom(Chain chain) {
    if (isOver) {
      return;
    }
    stamp = stamp.next();
    if (chain.endOffset() >= endOffset()) {
      write(chain, stamp);
    } else if (archive.client.isTrusted()) {
      new ChainUpload(
              loop,
              archive,
              source.log,
              source.state::stableOffset,
              chain,
              endOffset(),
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
    PartitionState state = source.state;
    state.setTime(source.log.serviceMillis());
    ByteBuffer encoded = state.encode(0, 0).flip();
    var point =
        new RestorePoint(
            state.appliedIndex(),
            source.startOffset,
            endOffset(),
            state.archive().readAt(source.log.serviceMillis()),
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
        _ -> end());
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

  private void end() {
    if (!isOver) {
      isOver = true;
      done.run();
    }
  }

  private long endOffset() {
    return source.state.endOffset();
  }

  private long retryNanos() {
    return archive.client.settings().retryNanos();
  }
}
