package dev.keelson.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.coordinator.StateClock;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One coordinator's table of IDs, the log that makes it durable, and its room. */
final class TransactionalIds {
  /** As in Kafka. */
  static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

  /** Flink takes a new ID for each checkpoint, and a week of those may not fit. */
  static final long KEPT_WHEN_FULL_MILLIS = Duration.ofHours(1).toMillis();

  private static final double NEARLY_FULL = 0.6;
  private static final int MAX_EXPIRED_PER_TICK = 200;

  /** What an ID was charged and indexed for when it was last saved. */
  private record Kept(TransactionalId id, long weightBytes, List<Long> producerIds) {}

  private final ChangeLog log;
  private final StateClock clock;

  /** For the IDs alone. */
  private final StateRoom idRoom;

  /**
   * For the IDs and their transactions. It has a reserve, so neither idle IDs nor other state can
   * keep transactions out. A user has only its share of each room.
   */
  private final StateRoom room;

  private final NavigableMap<String, TransactionalId> byName = new TreeMap<>();
  private final Map<Long, TransactionalId> byProducer = new HashMap<>();

  /** In the order in which they were last saved. */
  private final SequencedMap<String, Kept> byAge = new LinkedHashMap<>();

  private final Set<TransactionalId> active = new LinkedHashSet<>();

  TransactionalIds(ChangeLog log, StateClock clock, LongSupplier idBytes, long reserveBytes) {
    this.log = log;
    this.clock = clock;
    idRoom = new StateRoom(idBytes);
    room = new StateRoom(() -> idBytes.getAsLong() + reserveBytes);
  }

  boolean hasRoomForId(String user, String name) {
    long bytes = TransactionalId.weightBytesOf(name);
    return idRoom.allows(user, bytes) && room.allows(user, bytes);
  }

  boolean hasRoomFor(String user, Participants more) {
    return room.allows(user, more.weightBytes());
  }

  long usedBytes() {
    return room.usedBytes();
  }

  double fullness() {
    return Math.max(idRoom.fullness(), room.fullness());
  }

  @Nullable TransactionalId named(String name) {
    return byName.get(name);
  }

  @Nullable TransactionalId ofProducer(long producerId) {
    return byProducer.get(producerId);
  }

  Stream<TransactionalId> after(String name) {
    return byName.tailMap(name, false).values().stream();
  }

  /** Those that were not idle when they were last saved. */
  List<TransactionalId> active() {
    return List.copyOf(active);
  }

  void save(TransactionalId id) {
    id.savedMillis = clock.millis();
    put(id.name, id);
    log.add(id.name.getBytes(UTF_8), id.encode());
  }

  void remove(TransactionalId id) {
    put(id.name, null);
    log.add(id.name.getBytes(UTF_8), null);
  }

  void expireSome() {
    for (int i = 0; i < MAX_EXPIRED_PER_TICK && !byAge.isEmpty(); i++) {
      TransactionalId oldest = byAge.firstEntry().getValue().id;
      if (clock.millis() - oldest.savedMillis
          <= (fullness() > NEARLY_FULL ? KEPT_WHEN_FULL_MILLIS : KEPT_MILLIS)) {
        return;
      } else if (oldest.isIdle()) {
        remove(oldest);
      } else {
        save(oldest);
      }
    }
  }

  void replay(RecordReader.Fields record) {
    String name = UTF_8.decode(requireNonNull(record.key())).toString();
    ByteBuffer value = record.value();
    TransactionalId id = value == null ? null : TransactionalId.decode(name, value);
    put(name, id);
    clock.onLoaded(id == null ? 0 : id.savedMillis);
  }

  private void put(String name, @Nullable TransactionalId id) {
    Kept before = byAge.remove(name);
    if (before != null) {
      idRoom.charge(before.id.user, -TransactionalId.weightBytesOf(name));
      room.charge(before.id.user, -before.weightBytes);
      before.producerIds.forEach(byProducer::remove);
      active.remove(before.id);
    }
    if (id == null) {
      byName.remove(name);
      return;
    }
    var kept = new Kept(id, id.weightBytes(), id.producerIds());
    byAge.put(name, kept);
    byName.put(name, id);
    idRoom.charge(id.user, TransactionalId.weightBytesOf(name));
    room.charge(id.user, kept.weightBytes);
    kept.producerIds.forEach(producerId -> byProducer.put(producerId, id));
    if (!id.isIdle()) {
      active.add(id);
    }
  }
}
