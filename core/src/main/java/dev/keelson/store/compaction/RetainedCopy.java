package dev.keelson.store.compaction;

import dev.keelson.store.Ages;
import dev.keelson.store.CleanerMarks;
import dev.keelson.store.Rebuild;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Retained;
import dev.keelson.store.segment.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Rebuild}. It first tries to copy just the offsets of the segments that it is to replace.
 * Pieces may come from any replicas, as long as their {@link CleanerMarks} are safe together and
 * with those of the retained data that stays. If they are not, it starts again, and copies all the
 * retained data, beginning with the replica that it last heard from.
 */
final class RetainedCopy implements Rebuild {
  private final Replacement.Context context;
  private final Consumer<Runnable> checkpoint;
  private final DiskLog log;
  private final LogState state;
  private final RecordFormat format;
  private final FreeSpace.@Nullable Promise room;

  private List<Segment> replaced;
  private long toOffset;
  private long nextOffset;
  private CleanerMarks marks;
  private Replacement replacement;
  private boolean awaitsDeletion;
  private boolean over;
  private boolean succeeded;

  /**
   * @param replaced consecutive segments that will not grow. If the retained data is missing, they
   *     are the first of the Raft log, or none.
   * @param fromOffset where to begin, if that is before the log's start; otherwise -1
   * @param room null if the log cannot serve without this copy, which may then use the reserve
   * @param checkpoint runs its argument once a checkpoint of the store as it is now is durable
   */
  RetainedCopy(
      Replacement.Context context,
      Consumer<Runnable> checkpoint,
      DiskLog log,
      RecordFormat format,
      List<Segment> replaced,
      long fromOffset,
      FreeSpace.@Nullable Promise room) {
    this.room = room;
    this.context = context;
    this.checkpoint = checkpoint;
    this.log = log;
    this.state = log.state();
    this.format = format;
    this.replaced = replaced;
    boolean isMissing = state.retained().isMissing();
    this.toOffset = replaced.isEmpty() ? log.base().offset() : replaced.getLast().end().offset();
    this.nextOffset =
        fromOffset >= 0
            ? fromOffset
            : isMissing ? state.startOffset() : replaced.getFirst().firstOffset();
    this.marks = isMissing || fromOffset >= 0 ? CleanerMarks.EMPTY : state.marks();
    this.replacement = newReplacement();
  }

  private Replacement newReplacement() {
    return new Replacement(context, format, log.id(), nextOffset, nowMillis());
  }

  private long nowMillis() {
    return context.contents().serviceMillis();
  }

  @Override
  public long nextOffset() {
    return nextOffset;
  }

  @Override
  public boolean isOver() {
    return over;
  }

  @Override
  public boolean succeeded() {
    return succeeded;
  }

  @Override
  public void add(Piece piece, Runnable beforeCheckpoint, Runnable whenWritten) {
    Runnable finish =
        () -> {
          beforeCheckpoint.run();
          finish(whenWritten);
        };
    // A tombstone that was purged after the range that is copied is no loss to this log.
    long purgedOffset = Math.min(piece.marks().purgedOffset(), toOffset);
    CleanerMarks joined = marks.join(new CleanerMarks(piece.marks().cleanedOffset(), purgedOffset));
    if (isStale()) {
      giveUp(whenWritten);
    } else if (nextOffset == toOffset) {
      finish.run();
    } else if (piece.payloads().isEmpty() && piece.startOffset() <= nextOffset) {
      whenWritten.run();
    } else if (piece.startOffset() > nextOffset || !joined.areSafe()) {
      startAgain(piece.startOffset());
      whenWritten.run();
    } else if (room != null && !room.spend(Replacement.bytesOf(piece.payloads()))) {
      giveUp(whenWritten);
    } else if (state.retained().isMissing() && !makeRoomFor(piece)) {
      whenWritten.run(); // The piece will be asked for again.
    } else {
      marks = joined;
      replacement.add(
          take(piece.payloads()),
          nowMillis(),
          ifWritten(nextOffset == toOffset ? finish : whenWritten, whenWritten));
    }
  }

  /**
   * Returns whether the piece can be written now. Rather than fill the disk, the copy gives up the
   * superseded segments one by one. They are only a precaution: a majority without this replica has
   * committed all that lies before the base.
   */
  private boolean makeRoomFor(Piece piece) {
    FreeSpace space = context.space();
    long leftBytes = space.bytesForMessages() - Replacement.bytesOf(piece.payloads());
    // The reserve's first quarter, and as much again, since a checkpoint takes a while.
    if (leftBytes < context.thread().settings.reserveBytes() / 2 && !awaitsDeletion) {
      List<Segment> dropped = state.dropOldestSuperseded();
      if (!dropped.isEmpty()) {
        awaitsDeletion = true;
        context.contents().discard(dropped);
        // The files go after the first checkpoint, and the second finds the room that they leave.
        checkpoint.accept(() -> checkpoint.accept(() -> awaitsDeletion = false));
      }
    }
    return leftBytes >= (awaitsDeletion ? context.thread().settings.reserveBytes() / 4 : 0);
  }

  private List<ByteBuffer> take(List<ByteBuffer> payloads) {
    var taken = new ArrayList<ByteBuffer>(payloads.size());
    for (ByteBuffer payload : payloads) {
      long endOffset = format.endOffset(payload);
      if (endOffset > nextOffset && endOffset <= toOffset && !format.isPlaceholder(payload)) {
        taken.add(payload);
      }
      nextOffset = Math.clamp(endOffset, nextOffset, toOffset);
    }
    return taken;
  }

  /** What retention has removed from the peer's log is given up here too. */
  private void startAgain(long peersStartOffset) {
    var all = new ArrayList<>(state.retained().segments());
    replaced.stream().filter(segment -> !all.contains(segment)).forEach(all::add);
    replaced = all;
    toOffset = Math.max(toOffset, log.base().offset());
    nextOffset = Math.clamp(peersStartOffset, Math.min(state.startOffset(), toOffset), toOffset);
    marks = CleanerMarks.EMPTY;
    replacement.abandon();
    replacement = newReplacement();
  }

  private void finish(Runnable whenOver) {
    replacement.finish(toOffset, nowMillis(), ifWritten(() -> replace(whenOver), whenOver));
  }

  /** The copy may hold tombstones, and how long they have aged elsewhere is not known. */
  private void replace(Runnable whenOver) {
    long cleanedOffset = Math.min(marks.cleanedOffset(), Math.max(toOffset, log.base().offset()));
    var limited = new CleanerMarks(cleanedOffset, marks.purgedOffset());
    long sinceMillis = Math.max(nowMillis(), state.retained().agingSinceMillis());
    var retained = new Retained(replacement.segments(), -1, limited, cleanedOffset, sinceMillis);
    Ages ages = log.ages();
    if (log.state() != state || !log.replace(replaced, retained)) {
      giveUp(whenOver);
      return;
    }
    log.learn(ages);
    checkpoint.accept(
        () -> {
          end();
          succeeded = true;
          log.onRetainedDurable(state);
          whenOver.run();
        });
  }

  private Consumer<Boolean> ifWritten(Runnable then, Runnable whenOver) {
    return written -> {
      if (written) {
        then.run();
      } else {
        giveUp(whenOver);
      }
    };
  }

  @Override
  public boolean isStale() {
    boolean wouldLeaveAGap =
        replaced.isEmpty() && !state.retained().isMissing() && log.base().offset() != toOffset;
    return log.state() != state || !state.holds(replaced) || wouldLeaveAGap;
  }

  private void giveUp(Runnable whenOver) {
    abandon();
    whenOver.run();
  }

  @Override
  public void abandon() {
    replacement.abandon();
    end();
  }

  private void end() {
    over = true;
    state.setRebuilding(false);
    if (room != null) {
      room.release();
    }
  }
}
