package dev.keelson.chaos;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Kafka's Java consumer, assigned every stream. It treats an offset out of range as fatal. */
final class AssignedConsumer extends ChaosClient {
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final boolean wanders;
  private final long[] positions = new long[ChaosCluster.STREAMS];
  private final long[] farthest = new long[ChaosCluster.STREAMS];

  private AssignedConsumer(
      String name, ChaosCluster cluster, ClientHistory history, boolean wanders, int fetchBytes) {
    super(name, cluster, history);
    this.wanders = wanders;
    consumer =
        consumer(Map.of("auto.offset.reset", "none", "max.partition.fetch.bytes", fetchBytes));
    consumer.assign(PARTITIONS);
    PARTITIONS.forEach(partition -> consumer.seek(partition, 0));
    expectProgressOnEveryStream(name);
  }

  /** Reads everything once, as it comes. */
  static AssignedConsumer live(String name, ChaosCluster cluster, ClientHistory history) {
    return new AssignedConsumer(name, cluster, history, false, 1 << 20);
  }

  /** Jumps about in what is old, which comes from disks and not from memory. */
  static AssignedConsumer wandering(String name, ChaosCluster cluster, ClientHistory history) {
    return new AssignedConsumer(name, cluster, history, true, 16 << 10);
  }

  @Override
  protected void step() {
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
      int stream = record.partition();
      long nowNanos = history.nanos();
      long message = ChaosMessage.idOf(record.value());
      history.reads.add(
          new ClientHistory.Read(
              name, stream, positions[stream], record.offset(), message, nowNanos));
      positions[stream] = record.offset() + 1;
      farthest[stream] = Math.max(farthest[stream], positions[stream]);
      progressed(name, stream, nowNanos);
    }
    if (wanders) {
      jump(PARTITIONS.get(ThreadLocalRandom.current().nextInt(ChaosCluster.STREAMS)));
      rest(150);
    }
  }

  private void jump(TopicPartition partition) {
    int stream = partition.partition();
    var random = ThreadLocalRandom.current();
    positions[stream] =
        random.nextInt(3) == 0 ? farthest[stream] : random.nextLong(farthest[stream] + 1);
    consumer.seek(partition, positions[stream]);
  }

  @Override
  protected void finish() {
    consumer.close(CloseOptions.timeout(TIMEOUT));
  }
}
