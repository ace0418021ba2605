package dev.keelson.group.state;

import dev.keelson.coordinator.StateClock;
import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.loop.Loop;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link GroupRecordTable} and the partition that makes it durable, for one leadership. */
public final class GroupStateLog {
  private final Loop loop;
  private final ChangeLog log;
  private final GroupRecordTable table;
  private final long maxBacklogBytes;

  private final StateClock clock;
  private long changedBytes;

  /** The latest changes, if they are offsets. They go to the log before anything else does. */
  private @Nullable OffsetRun run;

  public GroupStateLog(Loop loop, StateClock clock, ChangeLog log, long limitBytes) {
    this.table = new GroupRecordTable(limitBytes);
    this.maxBacklogBytes = limitBytes / 8;
    this.log = log;
    this.clock = clock;
    this.loop = loop;
  }

  public void replay(ByteBuffer batch) {
    RecordReader.forEachValue(batch, value -> GroupRecordFormat.decode(value, table));
    clock.onLoaded(table.latestMillis());
  }

  /** The time in records, which is not the wall clock's: see {@link StateClock}. */
  public long nowMillis() {
    return clock.millis();
  }

  /** For timeouts. */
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
    save(key, record);
  }

  /** Saves what the table holds already. */
  void save(GroupRecordKey key, @Nullable GroupRecord record) {
    if ((key.kind() == Kind.OFFSET && record != null) || key.kind() == Kind.PENDING) {
      (run != null && run.takes(key) ? run : beginRun(key.group(), key.kind(), false))
          .add(key, (GroupRecord.Offset) record);
    } else {
      flush();
      add(GroupRecordFormat.encode(key, record, table.ownerOf(key.group())));
    }
  }

  public void removeOffsets(String group) {
    table.removeOffsets(group);
    beginRun(group, Kind.OFFSET, true);
  }

  private OffsetRun beginRun(String group, Kind kind, boolean replacesAll) {
    flush();
    loop.atCycleEnd(this::flush);
    run = new OffsetRun(group, kind, replacesAll);
    return run;
  }

  /** Gives the log the offsets that are still being gathered. */
  public void flush() {
    if (run != null) {
      add(run.finish());
      run = null;
    }
  }

  private void add(byte[] change) {
    changedBytes += change.length;
    log.add(null, change);
  }

  /** Runs {@code task} once every change so far is saved; never, if the leadership ends first. */
  public void whenSaved(Runnable task) {
    flush();
    log.whenSaved(task);
  }

  /** The bytes of all changes so far, saved or not. */
  public long changedBytes() {
    return changedBytes;
  }

  public boolean isBacklogged() {
    return log.unsentBytes() > maxBacklogBytes;
  }

  /** The bytes loaded, and saved since. It only grows. */
  long loggedBytes() {
    return log.loggedBytes();
  }
}
