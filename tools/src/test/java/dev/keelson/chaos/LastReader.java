package dev.keelson.chaos;

import dev.keelson.chaos.StreamRecord.Log;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads a stream from its start, once everybody else has stopped. */
record LastReader(ChaosCluster cluster, ClientHistory history, List<TopicPartition> partitions) {
  /** A reader of committed messages first waits for every open transaction to end. */
  List<Log> read(IsolationLevel isolation) {
    Map<TopicPartition, Long> ends = ends();
    List<NavigableMap<Long, Long>> logs =
        partitions.stream().<NavigableMap<Long, Long>>map(_ -> new TreeMap<>()).toList();
    KafkaConsumer<byte[], byte[]> consumer = consumer(isolation);
    try {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      cluster.await(
          () -> {
            while (readMore(consumer, logs)) {
              // Until the consumer falls silent.
            }
            List<TopicPartition> unread =
                partitions.stream()
                    .filter(one -> consumer.position(one) < ends.getOrDefault(one, 0L))
                    .toList();
            return unread.isEmpty() ? null : unread + " cannot be read to the end";
          });
      Map<TopicPartition, Long> lastEnds = consumer.endOffsets(partitions);
      return partitions.stream()
          .map(one -> new Log(logs.get(one.partition()), lastEnds.getOrDefault(one, 0L)))
          .toList();
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private Map<TopicPartition, Long> ends() {
    try (var consumer = consumer(IsolationLevel.READ_UNCOMMITTED)) {
      return consumer.endOffsets(partitions);
    }
  }

  private boolean readMore(
      KafkaConsumer<byte[], byte[]> consumer, List<NavigableMap<Long, Long>> logs) {
    var records = consumer.poll(Duration.ofMillis(300));
    for (ConsumerRecord<byte[], byte[]> record : records) {
      NavigableMap<Long, Long> log = logs.get(record.partition());
      if (log.ceilingKey(record.offset()) != null) {
        history.breach(Promise.ONE_PREFIX, record + " comes after offset " + log.lastKey());
      }
      log.put(record.offset(), ChaosMessage.idOf(record.value()));
    }
    return !records.isEmpty();
  }

  private KafkaConsumer<byte[], byte[]> consumer(IsolationLevel isolation) {
    var bytes = new ByteArrayDeserializer();
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers", cluster.bootstrapServers(),
            "isolation.level", isolation.toString(),
            "auto.offset.reset", "none"),
        bytes,
        bytes);
  }
}
