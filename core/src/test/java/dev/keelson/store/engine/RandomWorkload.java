package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import dev.keelson.sim.Dice;
import dev.keelson.store.CleanupOffsets;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Owner;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.StoredLog.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Does everything that can be done to a store, at random, and checks each answer on the way. */
final class RandomWorkload {
  /** A change to the model, which a crash keeps if it keeps the log up to {@code position}. */
  record Change(long position, Consumer<StoreModel> action) {}

  static final List<String> NOTE_KEYS = List.of("ceiling", "marks", "métadonnées");

  private final StoreRig rig;
  private final RandomGenerator random;
  private final StoreModel model;
  private final List<Change> changes = new ArrayList<>();
  private final Map<Long, Replica> replicas = new TreeMap<>();
  private final boolean expectDamage;
  private final int logCount;

  RandomWorkload(StoreRig rig, RandomGenerator random, StoreModel start, boolean expectDamage) {
    this.rig = rig;
    this.random = random;
    this.model = start.copy();
    this.expectDamage = expectDamage;
    this.logCount = 1 + random.nextInt(8);
    for (StoredLog log : rig.store.logs()) {
      replicas.put(log.id(), new Replica(log));
    }
  }

  List<Change> changes() {
    return changes;
  }

  StoreModel model() {
    return model;
  }

  void attachAll() {
    replicas.values().forEach(replica -> replica.log.attach(replica));
  }

  private void change(Consumer<StoreModel> action) {
    action.accept(model);
    changes.add(new Change(rig.store.appendedPosition(), action));
  }

  void step() {
    long id = random.nextInt(logCount);
    Replica replica = replicas.get(id);
    int draw = random.nextInt(1000);
    if (replica == null) {
      create(id);
    } else if (draw < 550) {
      replica.append();
    } else if (draw < 800) {
      replica.commit();
    } else if (draw < 830) {
      replica.truncate();
    } else if (draw < 940) {
      replica.read();
    } else if (draw < 960) {
      replica.log.attach(replica);
    } else if (draw < 980) {
      putNote();
    } else if (draw < 990) {
      rig.store.probe();
    } else if (draw < 996) {
      replica.retain();
    } else if (draw < 998) {
      replica.reset();
    } else {
      replica.log.delete();
      replicas.remove(id);
      change(state -> state.logs.remove(id));
    }
    replicas.values().forEach(Replica::check);
  }

  private void create(long id) {
    long generation = random.nextLong();
    StoredLog log = rig.store.create(id, generation);
    change(state -> state.logs.put(id, new StoreModel.Log(generation, new Base(0, 0, 0))));
    Replica replica = new Replica(log);
    log.attach(replica);
    replicas.put(id, replica);
  }

  private void putNote() {
    String key = NOTE_KEYS.get(random.nextInt(NOTE_KEYS.size()));
    byte[] value = bytes(random.nextInt(20) == 0 ? 10_000 : 30);
    long before = rig.store.appendedPosition();
    rig.store.putNote(
        key, value, () -> assertThat(rig.store.durablePosition()).isGreaterThan(before));
    change(state -> state.notes.put(key, value));
    assertThat(rig.store.note(key)).isEqualTo(value);
  }

  private byte[] bytes(int most) {
    byte[] bytes = new byte[random.nextInt(most)];
    random.nextBytes(bytes);
    return Dice.sometimesCompressible(bytes);
  }

  static Snapshot snapshotAt(long id, long index) {
    return new Snapshot(index, ByteBuffer.allocate(16).putLong(id).putLong(index).array());
  }

  private final class Replica implements Owner {
    final StoredLog log;
    final long id;

    /** Where each entry appended since the start ends in the write-ahead log. */
    final NavigableMap<Long, Long> endPositions = new TreeMap<>();

    long resetPosition;
    long snapshotIndex;
    boolean mayDrop;

    Replica(StoredLog log) {
      this.log = log;
      this.id = log.id();
      this.snapshotIndex = log.recoveredSnapshot().index();
    }

    void append() {
      byte[] payload = bytes(random.nextInt(50) == 0 ? 12_000 : 400);
      if (rig.store.roomBytes() < payload.length) {
        return;
      }
      boolean data = random.nextInt(10) > 0;
      Entry entry =
          new Entry(
              log.lastIndex() + 1,
              log.termAt(log.lastIndex()) + (random.nextInt(20) == 0 ? 1 << 20 : 0),
              data ? Entry.Kind.DATA : Entry.Kind.LEADER,
              data ? 1 + random.nextInt(3) : 0,
              data ? log.lastIndex() + random.nextInt(30) : 0,
              ByteBuffer.wrap(payload));
      log.append(entry);
      endPositions.put(entry.index(), rig.store.appendedPosition());
      change(state -> state.log(id).append(entry));
    }

    /** Log 3 seldom commits, so its entries linger. */
    void commit() {
      if (id == 3 && random.nextInt(50) > 0) {
        return;
      }
      long index = Math.max(log.commitIndex(), log.lastIndex() - random.nextInt(3));
      log.commit(index);
      log.allow(log.allowed().max(log.due()));
      boolean droppable = mayDrop;
      change(
          state -> {
            state.log(id).commitIndex = Math.max(index, state.log(id).commitIndex);
            if (droppable) {
              state.log(id).droppableIndex = Math.max(index, state.log(id).droppableIndex);
            }
          });
    }

    void truncate() {
      long index = Math.max(log.commitIndex(), log.lastIndex() - random.nextInt(4));
      log.truncateAfter(index);
      endPositions.tailMap(index, false).clear();
      change(state -> state.log(id).truncateAfter(index));
    }

    void retain() {
      mayDrop = true;
      long index = log.commitIndex();
      change(state -> state.log(id).droppableIndex = index);
      switch (random.nextInt(3)) {
        case 0 -> log.retain(random.nextInt(2_000), -1);
        case 1 -> log.retain(-1, random.nextInt(30_000));
        default -> log.allow(new CleanupOffsets(random.nextLong(log.endOffset() + 1), 0, 0));
      }
    }

    void reset() {
      long index = log.commitIndex() + random.nextInt(100);
      Base base = new Base(index, log.termAt(log.lastIndex()) + 1, random.nextInt(10_000));
      long generation = log.generation();
      snapshotIndex = index + random.nextInt(5);
      log.reset(base, snapshotAt(id, snapshotIndex));
      endPositions.clear();
      resetPosition = rig.store.appendedPosition();
      change(state -> state.logs.put(id, new StoreModel.Log(generation, base)));
    }

    void check() {
      StoreModel.Log expected = model.log(id);
      long last = expected.lastIndex();
      long durable = last;
      while (endPositions.getOrDefault(durable, 0L) > rig.store.durablePosition()) {
        durable--;
      }
      same(log.durableIndex(), resetPosition > rig.store.durablePosition() ? 0 : durable);
      same(log.lastIndex(), last);
      same(log.endOffset(), expected.offsetAfter(last));
      same(log.base().offset(), expected.offsetAfter(log.baseIndex()));
      same(Math.max(log.baseIndex(), expected.droppableIndex), expected.droppableIndex);
      long index = random.nextLong(log.baseIndex(), last + 1);
      same(log.termAt(index), expected.termAt(index));
      Entry cached = log.cached(index);
      if (cached != null
          || index > Math.max(log.baseIndex(), Math.min(log.commitIndex(), durable))) {
        assertThat(cached).isEqualTo(expected.entry(index));
      }
    }

    private void same(long actual, long expected) {
      if (actual != expected) {
        throw new AssertionError("log " + id + " has " + actual + ", not " + expected);
      }
    }

    void read() {
      StoreModel.Log expected = model.log(id);
      long base = log.baseIndex();
      long commit = log.commitIndex();
      if (commit == base) {
        return;
      }
      long index = random.nextLong(base, commit) + 1;
      long offset = expected.offsetAfter(index) - 1;
      int maxBytes = random.nextInt(6_000);
      Priority priority = random.nextBoolean() ? Priority.URGENT : Priority.BACKGROUND;
      if (expected.entry(index).records() == 0 || random.nextBoolean()) {
        log.readFromIndex(
            index, maxBytes, priority, read -> verify(expected, index, maxBytes, read));
      } else if (random.nextBoolean()) {
        assertThat(log.cachedIndexOf(offset)).isEqualTo(log.cached(index) == null ? -1 : index);
        log.readFromOffset(
            offset, maxBytes, priority, read -> verify(expected, index, maxBytes, read));
      } else if (!mayDrop) {
        long time = index + random.nextInt(60) - 10;
        long found = expected.find(base, offset, time);
        log.findByTime(
            time,
            offset,
            read -> {
              if (found > 0 && found <= commit && !mayDrop) {
                verify(expected, found, 0, read);
              }
            });
      }
    }

    private void verify(StoreModel.Log expected, long index, int maxBytes, Read read) {
      switch (read) {
        case Read.Entries(long firstOffset, List<Entry> entries) -> {
          assertThat(entries).isNotEmpty();
          assertThat(entries).isEqualTo(expected.entries(index, index + entries.size() - 1));
          assertThat(entries.getLast().index()).isLessThanOrEqualTo(expected.commitIndex);
          assertThat(firstOffset).isEqualTo(expected.offsetAfter(index - 1));
          int bytes = entries.stream().mapToInt(entry -> entry.payload().remaining()).sum();
          assertThat(entries.size() == 1 || bytes <= maxBytes).isTrue();
        }
        case Read.Gone _ ->
            assertThat(model.logs.get(id) != expected || index <= log.baseIndex()).isTrue();
        case Read.Damaged _ -> assertThat(expectDamage).isTrue();
      }
    }

    @Override
    public Snapshot snapshot() {
      return snapshotAt(id, Math.max(snapshotIndex, log.commitIndex()));
    }

    @Override
    public void onDurable() {
      assertThat(replicas.get(id)).isSameAs(this);
    }

    @Override
    public void onDamage(long index) {
      assertThat(expectDamage).isTrue();
      assertThat(index).isBetween(log.baseIndex() + 1, log.commitIndex());
      long last = Math.min(log.commitIndex(), index + random.nextInt(20));
      if (random.nextInt(4) > 0) {
        log.repair(model.log(id).entries(index, last), _ -> {});
      }
    }
  }
}
