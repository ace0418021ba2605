package dev.keelson.record;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * The partition that makes a coordinator's table durable, for one leadership. It belongs to the
 * coordinator's loop.
 *
 * <p>A change takes effect in the table at once, and is saved later; whoever tells a client of it
 * waits for {@link #whenSaved}. A batch is retried until it is saved, so the table never has to be
 * rolled back, and with one batch in flight at a time a successor always loads a prefix of the
 * changes.
 */
public final class ChangeLog {
  /** The most that is read, or gathered into a batch, in one cycle of the loop. */
  public static final int PIECE_BYTES = 64 << 10;

  public static final long RETRY_NANOS = Nanos.millis(20);

  private record Unsent(byte @Nullable [] key, byte @Nullable [] value) {
    int sizeBytes() {
      return (key == null ? 0 : key.length) + (value == null ? 0 : value.length);
    }
  }

  private record Waiter(long changes, Runnable task) {}

  private static final class Attempt {
    final ByteBuffer batch;
    final int changes;
    boolean isSaved;

    Attempt(ByteBuffer batch, int changes) {
      this.batch = batch;
      this.changes = changes;
    }
  }

  private final Loop loop;
  private final LeaderHandle leadership;
  private final Deque<Unsent> unsent = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Deque<Attempt> inFlight = new ArrayDeque<>();
  private final int maxInFlight;
  private long madeChanges;
  private long savedChanges;
  private long unsentBytes;
  private long loggedBytes;
  private boolean isWriteDue;
  private boolean awaitsRetry;

  /**
   * With several batches in flight, a change need not wait for the one before it. But a successor
   * may then load any of the changes that were not yet reported as saved, and lack others. That
   * suits a table in which each record stands alone.
   */
  public ChangeLog(Loop loop, LeaderHandle leadership, int maxInFlight) {
    this.maxInFlight = maxInFlight;
    this.loop = loop;
    this.leadership = leadership;
  }

  /**
   * Gives each saved batch to {@code replay}, and waits whenever {@code mayRead} says no. Calls
   * back unless the leadership ends first.
   */
  public void load(BooleanSupplier mayRead, Consumer<ByteBuffer> replay, Runnable done) {
    loadFrom(leadership.startOffset(), mayRead, replay, done);
  }

  public void add(byte @Nullable [] key, byte @Nullable [] value) {
    var change = new Unsent(key, value);
    unsent.add(change);
    unsentBytes += change.sizeBytes();
    madeChanges++;
    writeSoon();
  }

  /** Runs {@code task} once every change so far is saved; never, if the leadership ends first. */
  public void whenSaved(Runnable task) {
    if (savedChanges == madeChanges) {
      task.run();
    } else {
      waiters.add(new Waiter(madeChanges, task));
    }
  }

  public long unsentBytes() {
    return unsentBytes;
  }

  /** The bytes loaded, and saved since. It only grows. */
  public long loggedBytes() {
    return loggedBytes;
  }

  private void loadFrom(
      long offset, BooleanSupplier mayRead, Consumer<ByteBuffer> replay, Runnable done) {
    if (leadership.isOver()) {
      return;
    }
    if (offset >= leadership.endOffset()) {
      done.run();
      return;
    }
    if (!mayRead.getAsBoolean()) {
      loop.schedule(RETRY_NANOS, () -> loadFrom(offset, mayRead, replay, done));
      return;
    }
    leadership.read(
        offset,
        PIECE_BYTES,
        result -> {
          long next =
              result instanceof ReadResult.Batches read
                  ? replayAll(read.batches(), replay, offset)
                  : offset;
          loop.schedule(
              next > offset ? 0 : RETRY_NANOS, () -> loadFrom(next, mayRead, replay, done));
        });
  }

  private long replayAll(List<ByteBuffer> batches, Consumer<ByteBuffer> replay, long offset) {
    long next = offset;
    for (ByteBuffer bytes : batches) {
      loggedBytes += bytes.remaining();
      replay.accept(bytes);
      next = RecordBatches.offsetAfter(bytes);
    }
    return next;
  }

  private void writeSoon() {
    if (!isWriteDue && !unsent.isEmpty()) {
      isWriteDue = true;
      loop.atCycleEnd(this::write);
    }
  }

  private void write() {
    isWriteDue = false;
    while (!unsent.isEmpty() && inFlight.size() < maxInFlight && !awaitsRetry) {
      List<SimpleRecord> records = new ArrayList<>();
      long keepBytes = unsentBytes - PIECE_BYTES;
      while (!unsent.isEmpty() && unsentBytes > keepBytes) {
        Unsent change = unsent.remove();
        unsentBytes -= change.sizeBytes();
        records.add(new SimpleRecord(loop.wallMillis(), change.key(), change.value()));
      }
      append(RecordBatches.build(records.toArray(SimpleRecord[]::new)), records.size());
    }
  }

  private void append(ByteBuffer batch, int changes) {
    var attempt = new Attempt(batch, changes);
    inFlight.add(attempt);
    if (!leadership.isOver()) {
      leadership.append(batch.duplicate(), outcome -> onOutcome(attempt, outcome));
    }
  }

  private void onOutcome(Attempt attempt, Outcome outcome) {
    if (awaitsRetry || !inFlight.contains(attempt)) {
      return;
    } else if (!(outcome instanceof Outcome.Saved)) {
      awaitsRetry = true;
      loop.schedule(RETRY_NANOS, this::retryAll);
      return;
    }
    attempt.isSaved = true;
    while (!inFlight.isEmpty() && inFlight.element().isSaved) {
      loggedBytes += inFlight.element().batch.remaining();
      savedChanges += inFlight.remove().changes;
    }
    writeSoon();
    while (!waiters.isEmpty() && waiters.element().changes() <= savedChanges) {
      waiters.remove().task().run();
    }
  }

  private void retryAll() {
    awaitsRetry = false;
    List<Attempt> failed = List.copyOf(inFlight);
    inFlight.clear();
    failed.forEach(attempt -> append(attempt.batch, attempt.changes));
  }
}
