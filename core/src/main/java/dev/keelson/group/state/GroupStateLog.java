package dev.keelson.group.state;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ServiceClock;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A {@link GroupRecordTable} and the partition that makes it durable, for one leadership.
 *
 * <p>A change takes effect in the table at once, and is saved later; whoever tells a client of it
 * waits for {@link #whenSaved}. One batch is in flight at a time and is retried until it is saved,
 * so the table never has to be rolled back, and a successor always loads a prefix of the changes.
 */
public final class GroupStateLog {
  /** The most that is read, or gathered into a batch, in one cycle of the loop. */
  static final int PIECE_BYTES = 64 << 10;

  public static final long RETRY_NANOS = Nanos.millis(20);

  private record Waiter(long changes, Runnable task) {}

  private final Loop loop;
  private final LeaderHandle leadership;
  private final GroupRecordTable table;
  private final long maxBacklogBytes;
  private final Deque<byte[]> unsent = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final ServiceClock clock;
  private long clockOffsetMillis;
  private long madeChanges;
  private long changedBytes;
  private long savedChanges;
  private long unsentBytes;
  private long loggedBytes;
  private boolean writing;

  public GroupStateLog(Loop loop, ServiceClock clock, LeaderHandle leadership, long limitBytes) {
    this.table = new GroupRecordTable(limitBytes);
    this.maxBacklogBytes = limitBytes / 8;
    this.loop = loop;
    this.leadership = leadership;
    this.clock = clock;
  }

  /** Fills the table from the partition. Calls back unless the leadership ends first. */
  public void load(Runnable done) {
    loadFrom(leadership.startOffset(), done);
  }

  /**
   * The clock for the times in records. It is not the wall clock: each coordinator goes on from the
   * latest time that it finds in the partition.
   */
  public long nowMillis() {
    return clock.millis() + clockOffsetMillis;
  }

  /** See {@link ServiceClock#awakeNanos}. */
  public long awakeNanos() {
    return clock.awakeNanos();
  }

  /** For reading. Changes go through {@link #put}. */
  public GroupRecordTable table() {
    return table;
  }

  /** Sets a record, or with null removes it. */
  public void put(GroupRecordKey key, @Nullable GroupRecord record) {
    table.apply(key, record);
    byte[] change = GroupRecordFormat.encode(key, record, table.ownerOf(key.group()));
    unsent.add(change);
    unsentBytes += change.length;
    changedBytes += change.length;
    madeChanges++;
    if (!writing) {
      writing = true;
      loop.atCycleEnd(this::writeNext);
    }
  }

  /** Runs {@code task} once every change so far is saved; never, if the leadership ends first. */
  public void whenSaved(Runnable task) {
    if (savedChanges == madeChanges) {
      task.run();
    } else {
      waiters.add(new Waiter(madeChanges, task));
    }
  }

  /** The bytes of all changes so far, saved or not. */
  public long changedBytes() {
    return changedBytes;
  }

  public boolean hasUnsentChanges() {
    return !unsent.isEmpty();
  }

  public boolean isBacklogged() {
    return unsentBytes > maxBacklogBytes;
  }

  /** The bytes loaded, and saved since. It only grows. */
  long loggedBytes() {
    return loggedBytes;
  }

  private void loadFrom(long offset, Runnable done) {
    if (leadership.isOver()) {
      return;
    }
    if (offset >= leadership.endOffset()) {
      clockOffsetMillis = table.latestMillis() - clock.millis();
      done.run();
      return;
    }
    leadership.read(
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
      RecordReader.forEachValue(bytes, value -> GroupRecordFormat.decode(value, table));
      next = RecordBatches.offsetAfter(bytes);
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
      append(RecordBatches.build(records.toArray(SimpleRecord[]::new)), records.size());
    }
  }

  private void append(ByteBuffer batch, int changes) {
    if (leadership.isOver()) {
      return;
    }
    leadership.append(
        batch.duplicate(),
        outcome -> {
          if (outcome instanceof Outcome.Saved) {
            loggedBytes += batch.remaining();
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
