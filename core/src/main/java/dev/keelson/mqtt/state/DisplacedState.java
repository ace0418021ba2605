package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.io.UncheckedIOException;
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
record DisplacedState(Loop loop, Cluster cluster, Partitions partitions, LeaderHandle leadership) {
  private static final long RETRY_NANOS = Nanos.millis(200);

  /** Whether a recovery of the controller has lacked the topic, and its operator awaits a merge. */
  static boolean isAwaited(Metadata metadata) {
    return PausedCleanup.mayYetReturn(Topic.MQTT, metadata)
        && History.idOf(metadata) != 0
        && metadata.displacedFrom(Topic.MQTT).isEmpty();
  }

  /** Those that may be adopted now. */
  List<Long> partitionIds() {
    Topic own = cluster.metadata().topicOf(leadership.partitionId());
    return own == null || !PausedCleanup.keepsTombstones(own, cluster.metadata())
        ? List.of()
        : cluster.metadata().displacedFrom(own.name()).stream()
            .map(topic -> topic.partitionId(own.numberOf(leadership.partitionId())))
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
    read(partitionId, 0, put, () -> read(leadership.partitionId(), 0, remove, end));
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.wrap(Utils.toArray(bytes));
  }

  private void read(long id, long from, Consumer<RecordReader.Fields> found, Runnable done) {
    partitions.read(
        id,
        from,
        ChangeLog.PIECE_BYTES,
        0,
        result -> {
          if (leadership.isOver()) {
            return;
          }
          switch (result) {
            case ReadResult.Batches read when !read.batches().isEmpty() -> {
              read.batches().forEach(batch -> apply(batch, found));
              long next = RecordBatches.offsetAfter(read.batches().getLast());
              loop.schedule(0, () -> read(id, next, found, done));
            }
            case ReadResult.Batches read when from >= read.endOffset() -> done.run();
            case ReadResult.OutOfRange range ->
                loop.schedule(0, () -> read(id, range.startOffset(), found, done));
            case ReadResult.Batches _, ReadResult.Unavailable _ ->
                loop.schedule(RETRY_NANOS, () -> read(id, from, found, done));
          }
        });
  }

  private static void apply(ByteBuffer batch, Consumer<RecordReader.Fields> found) {
    try (RecordReader records = RecordReader.ofStored(batch)) {
      while (records.next()) {
        found.accept(records.fields());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
