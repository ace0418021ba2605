package dev.keelson.chaos;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Keeps asking where streams end, or what the group has committed, as a lag monitor does. */
final class OffsetMonitor extends StreamClient {
  enum Question {
    END_OFFSET,
    COMMITTED_OFFSET
  }

  private final Question question;
  private final KafkaConsumer<byte[], byte[]> consumer;

  /**
   * After a timeout the consumer keeps its request, and gives that one's answer to the next call.
   */
  private long unansweredSinceNanos = Long.MAX_VALUE;

  OffsetMonitor(
      String name,
      Question question,
      ChaosCluster cluster,
      ClientHistory history,
      StreamRecord stream) {
    super(name, cluster, history, stream);
    this.question = question;
    consumer =
        consumer(
            Map.of(
                "group.id",
                GroupConsumer.GROUP,
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "none"));
  }

  @Override
  protected void step() {
    long askedNanos = history.nanos();
    history.progressed(name, 0);
    try {
      switch (question) {
        case END_OFFSET -> askEnd(askedNanos);
        case COMMITTED_OFFSET -> askCommitted(askedNanos);
      }
      history.progressed(name, askedNanos);
      rest(10);
    } catch (TimeoutException noAnswer) {
      rest(100);
    }
  }

  private void askEnd(long askedNanos) {
    TopicPartition one = anyPartition();
    for (long end : consumer.endOffsets(List.of(one), TIMEOUT.multipliedBy(2)).values()) {
      stream.endOffsets.add(
          new StreamRecord.Query(one.partition(), askedNanos, history.nanos(), end));
    }
  }

  private void askCommitted(long askedNanos) {
    unansweredSinceNanos = Math.min(unansweredSinceNanos, askedNanos);
    var answers = consumer.committed(Set.copyOf(stream.partitions), TIMEOUT.multipliedBy(2));
    for (TopicPartition partition : stream.partitions) {
      OffsetAndMetadata answer = answers.get(partition);
      long offset = answer == null ? 0 : answer.offset();
      stream.committedOffsets.add(
          new StreamRecord.Query(
              partition.partition(), unansweredSinceNanos, history.nanos(), offset));
    }
    unansweredSinceNanos = Long.MAX_VALUE;
    rest(20);
  }

  @Override
  protected void finish() {
    consumer.close(CloseOptions.timeout(TIMEOUT));
  }
}
