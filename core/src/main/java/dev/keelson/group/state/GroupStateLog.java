package dev.keelson.group.state;

import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.loop.Loop;
import dev.keelson.loop.ServiceClock;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.decode.RecordReader;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A {@link GroupRecordTable} and the partition that makes it durable, for one leadership. */
public final class GroupStateLog {
  private final Loop loop;
  private final ChangeLog log;
  private final GroupRecordTable table;
  private final long maxBacklogBytes;

  private final ServiceClock clock;
  private long clockOffsetMillis;
  private long changedBytes;
  private boolean isRearranging;

  /** The latest changes, if they are offsets. They go to the log before anything else does. */
  private @Nullable OffsetRun run;

  public GroupStateLog(Loop loop, ServiceClock clock, LeaderHandle leadership, long limitBytes) {
    this.table = new GroupRecordTable(limitBytes);
    this.maxBacklogBytes = limitBytes / 8;
    this.log = new ChangeLog(loop, leadership, 1);
    this.clock = clock;
    this.loop = loop;
  }

  /** Fills the table from the partition. Calls back unless the leadership ends first. */
  public void load(BooleanSupplier hasMemory, Runnable done) {
    log.load(
        hasMemory,
        batch -> RecordReader.forEachValue(batch, value -> GroupRecordFormat.decode(value, table)),
        () -> {
          clockOffsetMillis = table.latestMillis() - clock.millis();
          done.run();
        });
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
    save(key, record);
  }

  /** Saves what the table holds already. */
  void save(GroupRecordKey key, @Nullable GroupRecord record) {
    if ((key.kind() == Kind.OFFSET && record != null) || key.kind() == Kind.PENDING) {
      (run != null && run.takes(key) ? run : beginRun(key.group(), key.kind(), false))
          .add(key, (GroupRecord.Offset) record);
    } else {
      endRun();
      add(GroupRecordFormat.encode(key, record, table.ownerOf(key.group())));
    }
  }

  public void removeOffsets(String group) {
    table.removeOffsets(group);
    beginRun(group, Kind.OFFSET, true);
  }

  private OffsetRun beginRun(String group, Kind kind, boolean replacesAll) {
    endRun();
    loop.atCycleEnd(this::endRun);
    run = new OffsetRun(group, kind, replacesAll);
    return run;
  }

  private void endRun() {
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
    endRun();
    log.whenSaved(task);
  }

  /** The bytes of all changes so far, saved or not. */
  public long changedBytes() {
    return changedBytes;
  }

  /** Whether {@link MergedOffsets} is moving offsets, so that requests must wait. */
  public boolean isRearranging() {
    return isRearranging;
  }

  void setRearranging(boolean now) {
    isRearranging = now;
  }

  public boolean hasUnsentChanges() {
    return run != null || log.unsentBytes() > 0;
  }

  public boolean isBacklogged() {
    return log.unsentBytes() > maxBacklogBytes;
  }

  /** The bytes loaded, and saved since. It only grows. */
  long loggedBytes() {
    return log.loggedBytes();
  }
}
