package dev.keelson.store.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Partitions;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.record.RecordBatches;
import dev.keelson.store.CompactionPolicy;
import dev.keelson.store.Rebuild;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** A log of a {@link StoreRig} whose records are written "key=value", and tombstones "key=". */
record KeyedLog(StoreRig rig, long id) {
  static final long FOR_EVER = Long.MAX_VALUE;

  /** Compacts all that it can, and keeps tombstones for that long. */
  static CompactionPolicy eager(long tombstoneMillis) {
    return new CompactionPolicy(tombstoneMillis, 0, FOR_EVER, 0, 100, FOR_EVER);
  }

  static KeyedLog create(StoreRig rig, long id) {
    rig.newLog(id);
    return new KeyedLog(rig, id);
  }

  StoredLog log() {
    return rig.log(id);
  }

  void compact(CompactionPolicy policy) {
    rig.allowWhatIsDue(log())
        .compact(new StoredLog.Compaction(policy, BatchFilter.INSTANCE, () -> Long.MAX_VALUE));
  }

  /** Saves one batch, whose time is its first offset. */
  void save(String... records) {
    long offset = log().endOffset();
    save(
        RecordBatches.build(
            Arrays.stream(records).map(text -> parse(offset, text)).toArray(SimpleRecord[]::new)));
  }

  void save(ByteBuffer batch) {
    StoredLog log = log();
    ByteBuffer payload = Payload.of(Partitions.NO_PRODUCER, batch);
    Payload.stamp(payload, log.endOffset(), 1);
    int records = Payload.records(payload);
    long timeMillis = Payload.timeMillis(payload);
    log.append(new Entry(log.lastIndex() + 1, 1, Entry.Kind.DATA, records, timeMillis, payload));
    rig.sync();
    log.commit(log.lastIndex());
  }

  private static SimpleRecord parse(long timeMillis, String text) {
    int equals = text.indexOf('=');
    return new SimpleRecord(
        timeMillis,
        equals < 0 ? null : text.substring(0, equals).getBytes(UTF_8),
        text.endsWith("=") ? null : text.substring(equals + 1).getBytes(UTF_8));
  }

  /** What a consumer gets, by offset, on its way from the log's start to its end. */
  Map<Long, String> read() {
    var records = new TreeMap<Long, String>();
    StoredLog log = log();
    log.commit(log.lastIndex());
    for (long next = log.startOffset(); next < log.endOffset(); ) {
      long offset = next;
      Read read = rig.await(done -> log.readFromOffset(offset, 2_000, Priority.URGENT, done));
      assertThat(read).as("a read at %d", offset).isInstanceOf(Read.Entries.class);
      for (Entry entry : ((Read.Entries) read).entries()) {
        ByteBuffer batch = Payload.batch(entry.payload());
        RecordBatches.view(batch).ensureValid();
        for (var record : MemoryRecords.readableRecords(batch).records()) {
          String key = record.hasKey() ? text(record.key()) + "=" : "";
          records.put(record.offset(), key + text(record.value()));
        }
        next = RecordBatches.offsetAfter(batch);
      }
      assertThat(next).isGreaterThan(offset);
    }
    return records;
  }

  /** The keys and values that a consumer ends up with. */
  Map<String, String> table() {
    var table = new TreeMap<String, String>();
    for (String record : read().values()) {
      String key = record.substring(0, record.indexOf('='));
      table.compute(key, (_, _) -> record.endsWith("=") ? null : record);
    }
    return table;
  }

  private static String text(@Nullable ByteBuffer bytes) {
    return bytes == null ? "" : UTF_8.decode(bytes).toString();
  }

  /** Starts again at the other log's base, as a replica does that is given a snapshot. */
  void installSnapshotOf(KeyedLog leader) {
    StoredLog.Base base = leader.log().base();
    log()
        .reset(base, leader.log().startOffset(), new StoredLog.Snapshot(base.index(), new byte[1]));
  }

  Rebuild rebuild(long damagedIndex) {
    Rebuild rebuild = rig.store.rebuild(id, damagedIndex, BatchFilter.INSTANCE);

    return Objects.requireNonNull(rebuild);
  }

  /** Gives a rebuild its next piece. */
  void feed(Rebuild rebuild) {
    List<Boolean> written = new ArrayList<>();
    givePiece(rebuild, () -> written.add(true));
    rig.runUntil(() -> !written.isEmpty());
  }

  /** Gives a rebuild all its pieces, while the caller lets time pass. */
  void keepFeeding(Rebuild rebuild) {
    if (!rebuild.isOver()) {
      givePiece(rebuild, () -> keepFeeding(rebuild));
    }
  }

  /** The two logs may belong to different shards, so each is called from outside the loops. */
  private void givePiece(Rebuild rebuild, Runnable then) {
    Runnable written = () -> rig.scheduler.after(0, then);
    log()
        .readPiece(
            rebuild.nextOffset(),
            300,
            piece -> rig.scheduler.after(0, () -> rebuild.add(piece, written)));
  }
}
