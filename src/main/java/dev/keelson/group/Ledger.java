package dev.keelson.group;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.stream.Outcome;
import dev.keelson.stream.ReadResult;
import dev.keelson.stream.Tenure;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Table} and the stream that makes it durable, for one tenure.
 *
 * <p>A change takes effect in the table at once, and is saved later; whoever tells a client of it
 * waits for {@link #whenSaved}. One batch is in flight at a time and is retried until it is saved,
 * so the table never has to be rolled back, and a successor always loads a prefix of the changes.
 */
final class Ledger {
  /** The most that is read, or gathered into a batch, in one turn of the loop. */
  static final int PIECE_BYTES = 64 << 10;

  static final long RETRY_NANOS = Nanos.millis(20);

  private record Waiter(long changes, Runnable task) {}

  private final Loop loop;
  private final Tenure tenure;
  private final Table table;
  private final long maxBacklogBytes;
  private final Deque<byte[]> unsent = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private ServiceClock clock;
  private long madeChanges;
  private long savedChanges;
  private long unsentBytes;
  private long loggedBytes;
  private boolean writing;

  Ledger(Loop loop, Tenure tenure, long limitBytes) {
    this.table = new Table(limitBytes);
    this.maxBacklogBytes = limitBytes / 8;
    this.loop = loop;
    this.tenure = tenure;
    this.clock = new ServiceClock(loop, 0);
  }

  /** Fills the table from the stream. Calls back unless the tenure ends first. */
  void load(Runnable done) {
    loadFrom(tenure.startOffset(), done);
  }

  /** The time for facts. Each coordinator goes on from the latest that it finds in the stream. */
  long nowMillis() {
    return clock.millis();
  }

  /** For reading. Changes go through {@link #put}. */
  Table table() {
    return table;
  }

  /** Sets a fact, or with null removes it. */
  void put(Key key, @Nullable Fact fact) {
    table.apply(key, fact);
    byte[] change = FactFormat.encode(key, fact);
    unsent.add(change);
    unsentBytes += change.length;
    madeChanges++;
    if (!writing) {
      writing = true;
      loop.atCycleEnd(this::writeNext);
    }
  }

  /** Runs {@code task} once every change so far is saved; never, if the tenure ends first. */
  void whenSaved(Runnable task) {
    if (savedChanges == madeChanges) {
      task.run();
    } else {
      waiters.add(new Waiter(madeChanges, task));
    }
  }

  boolean hasUnsentChanges() {
    return !unsent.isEmpty();
  }

  boolean isBacklogged() {
    return unsentBytes > maxBacklogBytes;
  }

  /** The bytes loaded, and saved since. It only grows. */
  long loggedBytes() {
    return loggedBytes;
  }

  private void loadFrom(long offset, Runnable done) {
    if (tenure.isOver()) {
      return;
    }
    if (offset >= tenure.endOffset()) {
      clock = new ServiceClock(loop, table.latestMillis());
      done.run();
      return;
    }
    tenure.read(
        offset,
        PIECE_BYTES,
        result -> {
          switch (result) {
            case ReadResult.Batches read -> {
              long next = replay(read.batches(), offset);
              loop.schedule(next > offset ? 0 : RETRY_NANOS, () -> loadFrom(next, done));
            }
            case ReadResult.OutOfRange _, ReadResult.Unavailable _ ->
                loop.schedule(RETRY_NANOS, () -> loadFrom(offset, done));
          }
        });
  }

  private long replay(List<ByteBuffer> batches, long offset) {
    long next = offset;
    for (ByteBuffer bytes : batches) {
      loggedBytes += bytes.remaining();
      for (var batch : MemoryRecords.readableRecords(bytes.slice()).batches()) {
        batch.forEach(record -> FactFormat.decode(record.value(), table::apply));
        next = batch.nextOffset();
      }
    }
    return next;
  }

  private void writeNext() {
    List<SimpleRecord> records = new ArrayList<>();
    long keepBytes = unsentBytes - PIECE_BYTES;
    while (!unsent.isEmpty() && unsentBytes > keepBytes) {
      byte[] change = unsent.remove();
      unsentBytes -= change.length;
      records.add(new SimpleRecord(loop.wallMillis(), change));
    }
    writing = !records.isEmpty();
    if (writing) {
      var batch = MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new));
      append(batch, records.size());
    }
  }

  private void append(MemoryRecords batch, int changes) {
    if (tenure.isOver()) {
      return;
    }
    tenure.append(
        batch.buffer(),
        outcome -> {
          if (outcome instanceof Outcome.Saved) {
            loggedBytes += batch.sizeInBytes();
            saved(changes);
          } else {
            loop.schedule(RETRY_NANOS, () -> append(batch, changes));
          }
        });
  }

  private void saved(int changes) {
    savedChanges += changes;
    loop.atCycleEnd(this::writeNext);
    while (!waiters.isEmpty() && waiters.element().changes() <= savedChanges) {
      waiters.remove().task().run();
    }
  }
}
