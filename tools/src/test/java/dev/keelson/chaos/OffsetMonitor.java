package dev.keelson.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Keeps asking where streams end, or what the group has committed, as a lag monitor does. */
final class OffsetMonitor extends ChaosClient {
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

  OffsetMonitor(String name, Question question, ChaosCluster cluster, ClientHistory history) {
    super(name, cluster, history);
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
    TopicPartition one = PARTITIONS.get(ThreadLocalRandom.current().nextInt(ChaosCluster.STREAMS));
    for (long end : consumer.endOffsets(List.of(one), TIMEOUT.multipliedBy(2)).values()) {
      history.endOffsets.add(
          new ClientHistory.Query(one.partition(), askedNanos, history.nanos(), end));
    }
  }

  private void askCommitted(long askedNanos) {
    unansweredSinceNanos = Math.min(unansweredSinceNanos, askedNanos);
    var answers = consumer.committed(Set.copyOf(PARTITIONS), TIMEOUT.multipliedBy(2));
    for (TopicPartition partition : PARTITIONS) {
      OffsetAndMetadata answer = answers.get(partition);
      long offset = answer == null ? 0 : answer.offset();
      history.committedOffsets.add(
          new ClientHistory.Query(
              partition.partition(), unansweredSinceNanos, history.nanos(), offset));
    }
    unansweredSinceNanos = Long.MAX_VALUE;
    rest(20);
  }

  /** Every stream's messages, from the start. For when everybody else has stopped. */
  List<List<Long>> readEverything() {
    var logs = new ArrayList<List<Long>>();
    consumer.assign(PARTITIONS);
    for (TopicPartition partition : PARTITIONS) {
      consumer.seek(partition, 0);
      logs.add(new ArrayList<>());
    }
    Map<TopicPartition, Long> ends = consumer.endOffsets(PARTITIONS);
    cluster.await(
        () -> {
          while (readMore(logs)) {
            // Until the consumer falls silent.
          }
          List<TopicPartition> unread =
              PARTITIONS.stream()
                  .filter(p -> logs.get(p.partition()).size() < ends.getOrDefault(p, 0L))
                  .toList();
          return unread.isEmpty() ? null : unread + " cannot be read to the end";
        });
    return logs;
  }

  private boolean readMore(List<List<Long>> logs) {
    var records = consumer.poll(Duration.ofSeconds(1));
    for (ConsumerRecord<byte[], byte[]> record : records) {
      List<Long> log = logs.get(record.partition());
      if (record.offset() != log.size()) {
        history.breach(Promise.ONE_PREFIX, record + " comes in place of offset " + log.size());
      }
      log.add(ChaosMessage.idOf(record.value()));
    }
    return !records.isEmpty();
  }

  @Override
  protected void finish() {
    consumer.close(CloseOptions.timeout(TIMEOUT));
  }
}
