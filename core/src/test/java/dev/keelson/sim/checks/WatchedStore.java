package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.DURABLE_SURVIVES_POWER_CUT;

import dev.keelson.raft.Entry;
import dev.keelson.sim.Moment;
import dev.keelson.sim.SimNode;
import dev.keelson.store.Rebuild;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A real store that records all that it has called durable, so that a recovery can be checked
 * against that record.
 */
public final class WatchedStore implements Store {
  private static final String CEILING_NOTE = "term-ceiling";

  private final Store store;
  private final SimNode node;
  private final Map<Long, WatchedLog> logs = new TreeMap<>();

  /** Each note's last durable value, and those written since. Null stands for no value. */
  private final Map<String, List<byte @Nullable []>> notes = new TreeMap<>();

  private boolean renewing;

  WatchedStore(Store store, SimNode node) {
    this.store = store;
    this.node = node;
    store.logs().forEach(this::watch);
    byte[] ceiling = store.note(CEILING_NOTE);
    if (ceiling != null) {
      fsynced(CEILING_NOTE, ceiling);
    }
  }

  public @Nullable WatchedLog log(long partitionId) {
    return logs.get(partitionId);
  }

  public Collection<WatchedLog> watchedLogs() {
    return logs.values();
  }

  /** Whether a store recovered from this one's disk could rightly have another incarnation. */
  boolean isRenewing() {
    return renewing;
  }

  /** Checks that a store recovered from this one's disk has all that this one called durable. */
  void requireKeptBy(Store recovered) {
    var found = new HashMap<Long, StoredLog>();
    recovered.logs().forEach(log -> found.put(log.id(), log));
    for (WatchedLog log : logs.values()) {
      StoredLog copy = found.get(log.id());
      WrittenEntry end = copy == null ? null : WatchedLog.endOfRecovered(copy, log.history, node);
      if (log.durable().index > 0 && (end == null || !end.includes(log.durable()))) {
        throw DURABLE_SURVIVES_POWER_CUT.broken(
            "%s had fsynced %s of %s, but recovery ends at %s"
                .formatted(node, log.durable(), log.history, end));
      }
    }
    notes.forEach(
        (key, values) -> {
          if (values.stream().noneMatch(value -> Arrays.equals(value, recovered.note(key)))) {
            throw DURABLE_SURVIVES_POWER_CUT.broken(node + " loses its note " + key);
          }
        });
  }

  private WatchedLog watch(StoredLog log) {
    var watched = new WatchedLog(log, store, node, () -> logs.remove(log.id()));
    logs.put(log.id(), watched);
    return watched;
  }

  private void fsynced(String key, byte[] value) {
    if (key.equals(CEILING_NOTE)) {
      node.simulation.history.ceilingFsynced(node.id(), ByteBuffer.wrap(value).getLong());
    }
  }

  @Override
  public StoredLog create(long id, long generation) {
    WatchedLog log = watch(store.create(id, generation));
    node.trace(() -> log.history + " is created as " + MemberIds.describe(List.of(log.member())));
    return log;
  }

  @Override
  public @Nullable Rebuild rebuild(long logId, long damagedIndex, RecordFormat format) {
    return store.rebuild(logId, damagedIndex, format);
  }

  @Override
  public @Nullable Rebuild refill(
      long logId, long fromOffset, long expectedBytes, RecordFormat format) {
    return store.refill(logId, fromOffset, expectedBytes, format);
  }

  @Override
  public void readSetAside(long logId, long index, int maxBytes, Consumer<List<Entry>> done) {
    store.readSetAside(logId, index, maxBytes, done);
  }

  @Override
  public SetAsideFiles setAsideFiles() {
    return store.setAsideFiles();
  }

  @Override
  public void readSetAsideAt(
      long logId, long recoveryVersion, long offset, int maxBytes, Consumer<SetAside> done) {
    store.readSetAsideAt(logId, recoveryVersion, offset, maxBytes, done);
  }

  @Override
  public void putNote(String key, byte[] value, Runnable whenDurable) {
    List<byte @Nullable []> values = notes.computeIfAbsent(key, _ -> new ArrayList<>());
    if (values.isEmpty()) {
      values.add(store.note(key));
    }
    values.add(value);
    store.putNote(
        key,
        value,
        () -> {
          values.removeFirst();
          fsynced(key, value);
          whenDurable.run();
        });
    if (key.equals(CEILING_NOTE)) {
      node.trace(() -> "raises its ceiling to " + ByteBuffer.wrap(value).getLong());
      node.reached(Moment.CEILING_RAISE, -1);
    }
  }

  @Override
  public void renewIncarnation(Runnable whenDurable) {
    node.promises.requireTamperedWith();
    renewing = true;
    store.renewIncarnation(
        () -> {
          renewing = false;
          whenDurable.run();
        });
  }

  @Override
  public boolean hasNewIncarnation() {
    return store.hasNewIncarnation();
  }

  @Override
  public long continuity() {
    return store.continuity();
  }

  @Override
  public void giveUpMark(Runnable done) {
    node.onMarkGivenUp();
    store.giveUpMark(done);
  }

  @Override
  public void putMemo(byte[] memo, Runnable done) {
    store.putMemo(memo, done);
  }

  @Override
  public byte[] memoAtStart() {
    return store.memoAtStart();
  }

  @Override
  public Collection<StoredLog> logs() {
    return List.copyOf(logs.values());
  }

  @Override
  public int incarnation() {
    return store.incarnation();
  }

  @Override
  public byte @Nullable [] note(String key) {
    return store.note(key);
  }

  @Override
  public long appendedPosition() {
    return store.appendedPosition();
  }

  @Override
  public long durablePosition() {
    return store.durablePosition();
  }

  @Override
  public long capacityBytes() {
    return store.capacityBytes();
  }

  @Override
  public boolean isBacklogged() {
    return store.isBacklogged();
  }

  @Override
  public long roomBytes() {
    return store.roomBytes();
  }

  @Override
  public long oldestPendingWriteNanos() {
    return store.oldestPendingWriteNanos();
  }

  @Override
  public long stalledReadNanos() {
    return store.stalledReadNanos();
  }

  @Override
  public void onSync(LongConsumer durationNanos) {
    store.onSync(durationNanos);
  }

  @Override
  public void probe() {
    store.probe();
  }

  @Override
  public long freeBytes() {
    return store.freeBytes();
  }

  @Override
  public long bytesForMessages() {
    return store.bytesForMessages();
  }

  @Override
  public long waitingBytes() {
    return store.waitingBytes();
  }

  @Override
  public long bytesForState() {
    return store.bytesForState();
  }

  @Override
  public long bytesForLastMessages() {
    return store.bytesForLastMessages();
  }

  @Override
  public boolean isNearlyFull() {
    return store.isNearlyFull();
  }

  @Override
  public boolean isFull() {
    return store.isFull();
  }
}
