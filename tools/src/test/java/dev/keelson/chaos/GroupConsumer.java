package dev.keelson.chaos;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;

/** Kafka's Java consumer in a group, committing after each poll. */
final class GroupConsumer extends StreamClient implements ConsumerRebalanceListener {
  static final String GROUP = "dispatch";

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Map<Integer, Long> positions = new HashMap<>();
  private long joinedNanos;

  GroupConsumer(String name, ChaosCluster cluster, ClientHistory history, StreamRecord stream) {
    super(name, cluster, history, stream);
    consumer =
        consumer(
            Map.of(
                "group.id", GROUP,
                "enable.auto.commit", false,
                "auto.offset.reset", "earliest",
                "max.poll.records", 10_000,
                "max.poll.interval.ms", 15_000,
                "session.timeout.ms", 6_000,
                "heartbeat.interval.ms", 1_000));
    consumer.subscribe(List.of(stream.topic), this);
    expectProgressOnEveryPartition(GROUP);
  }

  @Override
  protected void step() {
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
      int partition = record.partition();
      long offset = record.offset();
      long nowNanos = history.nanos();
      Long position = positions.put(partition, offset + 1);
      if (position == null) {
        // Where a member resumes is the answer to a question about the committed offset.
        stream.committedOffsets.add(
            new StreamRecord.Query(partition, joinedNanos, nowNanos, offset));
      }
      long message = ChaosMessage.idOf(record.value());
      stream.reads.add(
          new StreamRecord.Read(
              name, partition, position == null ? offset : position, offset, message, nowNanos));
      offsets.put(stream.partitions.get(partition), new OffsetAndMetadata(offset + 1));
    }
    if (!offsets.isEmpty()) {
      commit(offsets);
    }
    rest(50);
  }

  private void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    long sentNanos = history.nanos();
    boolean confirmed = tryToCommit(offsets);
    offsets.forEach(
        (each, next) -> {
          int partition = each.partition();
          stream.commits.add(
              new StreamRecord.Commit(
                  partition, sentNanos, history.nanos(), confirmed, next.offset()));
          if (confirmed) {
            progressed(GROUP, partition, sentNanos);
          }
        });
  }

  private boolean tryToCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    try {
      consumer.commitSync(offsets, TIMEOUT.multipliedBy(2));
      return true;
    } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {
      return false;
    }
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    partitions.forEach(partition -> positions.remove(partition.partition()));
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    joinedNanos = history.nanos();
  }

  @Override
  protected void finish() {
    consumer.close(CloseOptions.timeout(TIMEOUT));
  }
}
