package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.History;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;

/**
 * Reads one leader's part of the state that a merge has brought back under another name, because a
 * recovery lacked the internal topic and a new one was made. That is done only while cleanup is
 * paused. Afterwards tombstones go, and nothing would tell which sessions have ended since.
 */
record DisplacedState(CoordinatorRuntime runtime) {
  /** Whether a recovery of the controller has lacked the topic, and its operator awaits a merge. */
  static boolean isAwaited(Metadata metadata) {
    return PausedCleanup.mayYetReturn(Topic.MQTT, metadata)
        && History.idOf(metadata) != 0
        && metadata.displacedFrom(Topic.MQTT).isEmpty();
  }

  /** Those that may be adopted now. */
  List<Long> partitionIds() {
    Metadata metadata = runtime.cluster.metadata();
    Topic own = metadata.topicOf(runtime.leadership.partitionId());
    return own == null || !PausedCleanup.keepsTombstones(own, metadata)
        ? List.of()
        : metadata.displacedFrom(own.name()).stream()
            .map(topic -> topic.partitionId(own.numberOf(runtime.leadership.partitionId())))
            .toList();
  }

  /**
   * Gives the last value of each key, unless the leadership ends first. A key that the leader's own
   * log has written or removed is left out, since that is newer. If cleanup has been resumed
   * meanwhile, all are left out.
   */
  void read(long partitionId, Consumer<NavigableMap<ByteBuffer, ByteBuffer>> done) {
    var found = new TreeMap<ByteBuffer, ByteBuffer>();
    Consumer<RecordReader.Fields> put =
        record -> {
          ByteBuffer value = record.value();
          found.compute(
              copyOf(requireNonNull(record.key())), (_, _) -> value == null ? null : copyOf(value));
        };
    Consumer<RecordReader.Fields> remove = record -> found.remove(requireNonNull(record.key()));
    Runnable end =
        () -> done.accept(partitionIds().contains(partitionId) ? found : new TreeMap<>());
    forEachRecord(
        partitionId, put, () -> forEachRecord(runtime.leadership.partitionId(), remove, end));
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.wrap(Utils.toArray(bytes));
  }

  private void forEachRecord(long id, Consumer<RecordReader.Fields> visitor, Runnable done) {
    runtime.readAll(id, batch -> RecordReader.forEach(batch, visitor), done);
  }
}
