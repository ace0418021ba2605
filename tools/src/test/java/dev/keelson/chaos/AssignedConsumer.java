package dev.keelson.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.common.TopicPartition;

/** Kafka's Java consumer, assigned every partition. It treats an offset out of range as fatal. */
final class AssignedConsumer extends StreamClient {
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final boolean wanders;
  private final long[] positions;
  private final long[] farthest;

  /** Some offsets in each partition. One that is drawn blindly would mostly fall into a jump. */
  private final List<List<Long>> visited;

  private AssignedConsumer(
      String name,
      ChaosCluster cluster,
      ClientHistory history,
      StreamRecord stream,
      boolean wanders,
      int fetchBytes) {
    super(name, cluster, history, stream);
    this.wanders = wanders;
    positions = new long[stream.partitions.size()];
    farthest = new long[positions.length];
    visited =
        stream.partitions.stream().<List<Long>>map(_ -> new ArrayList<>(List.of(0L))).toList();
    String isolation = stream.hasTransactions ? "read_committed" : "read_uncommitted";
    consumer =
        consumer(
            Map.of(
                "isolation.level",
                isolation,
                "auto.offset.reset",
                "none",
                "max.partition.fetch.bytes",
                fetchBytes));
    consumer.assign(stream.partitions);
    stream.partitions.forEach(partition -> consumer.seek(partition, 0));
    expectProgressOnEveryPartition(name);
  }

  /** Reads everything once, as it comes. */
  static AssignedConsumer live(
      String name, ChaosCluster cluster, ClientHistory history, StreamRecord stream) {
    return new AssignedConsumer(name, cluster, history, stream, false, 1 << 20);
  }

  /** Jumps about in what is old, which comes from disks and not from memory. */
  static AssignedConsumer wandering(
      String name, ChaosCluster cluster, ClientHistory history, StreamRecord stream) {
    return new AssignedConsumer(name, cluster, history, stream, true, 16 << 10);
  }

  @Override
  protected void step() {
    for (ConsumerRecord<byte[], byte[]> record : poll()) {
      int partition = record.partition();
      long nowNanos = history.nanos();
      long message = ChaosMessage.idOf(record.value());
      stream.reads.add(
          new StreamRecord.Read(
              name, partition, positions[partition], record.offset(), message, nowNanos));
      positions[partition] = record.offset() + 1;
      farthest[partition] = Math.max(farthest[partition], positions[partition]);
      if (wanders && ThreadLocalRandom.current().nextInt(20) == 0) {
        visited.get(partition).add(record.offset());
      }
      progressed(name, partition, nowNanos);
    }
    if (wanders) {
      jump(anyPartition());
      rest(150);
    }
  }

  /** With no policy for resets, the consumer leaves it to its program to go back after a loss. */
  private ConsumerRecords<byte[], byte[]> poll() {
    try {
      return consumer.poll(Duration.ofMillis(100));
    } catch (LogTruncationException e) {
      if (!history.excusesByLossSince(0, "a consumer was told that it had read what is given up")) {
        throw e;
      }
      e.divergentOffsets().forEach(consumer::seek);
      return ConsumerRecords.empty();
    }
  }

  private void jump(TopicPartition target) {
    int partition = target.partition();
    var random = ThreadLocalRandom.current();
    List<Long> old = visited.get(partition);
    long somewhere = old.get(random.nextInt(old.size())) + random.nextInt(40);
    positions[partition] =
        random.nextInt(3) == 0 ? farthest[partition] : Math.min(somewhere, farthest[partition]);
    consumer.seek(target, positions[partition]);
  }

  @Override
  protected void finish() {
    consumer.close(CloseOptions.timeout(TIMEOUT));
  }
}
