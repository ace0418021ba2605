package dev.keelson.chaos;

import dev.keelson.chaos.StreamRecord.Answer;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's Java producer, sending to every partition without waiting for answers. */
final class KafkaPublisher extends StreamClient {
  private static final int GAP_MILLIS = 3;

  private final boolean idempotent;
  private final KafkaProducer<byte[], byte[]> producer;

  private KafkaPublisher(
      String name,
      ChaosCluster cluster,
      ClientHistory history,
      StreamRecord stream,
      Map<String, Object> settings) {
    super(name, cluster, history, stream);
    idempotent = !settings.containsKey("enable.idempotence");
    var bytes = new ByteArraySerializer();
    producer = new KafkaProducer<>(kafkaSettings(settings), bytes, bytes);
    expectProgressOnEveryPartition(name);
  }

  /** Retries until it is told that a message is saved. */
  static KafkaPublisher idempotent(
      String name,
      String compression,
      ChaosCluster cluster,
      ClientHistory history,
      StreamRecord stream) {
    return new KafkaPublisher(
        name,
        cluster,
        history,
        stream,
        Map.of("linger.ms", 0, "delivery.timeout.ms", 3_600_000, "compression.type", compression));
  }

  /** Sends each message once, with {@code acks=1}, which must be as safe as {@code acks=all}. */
  static KafkaPublisher plain(
      String name, ChaosCluster cluster, ClientHistory history, StreamRecord stream) {
    return new KafkaPublisher(
        name,
        cluster,
        history,
        stream,
        Map.of("linger.ms", 0, "enable.idempotence", false, "retries", 0, "acks", "1"));
  }

  @Override
  protected void step() {
    int partition = anyPartition().partition();
    long message = history.newMessage();
    long sentNanos = history.nanos();
    var _ =
        producer.send(
            new ProducerRecord<>(stream.topic, partition, null, ChaosMessage.bytes(message)),
            (receipt, failure) -> {
              Answer answer = failure == null ? Answer.SAVED : meaningOf(failure);
              stream.publishes.add(
                  new StreamRecord.Publish(
                      message,
                      partition,
                      idempotent ? name : "",
                      sentNanos,
                      history.nanos(),
                      answer,
                      receipt.offset()));
              if (answer == Answer.SAVED) {
                progressed(name, partition, sentNanos);
              }
            });
    rest(GAP_MILLIS);
  }

  private Answer meaningOf(Exception failure) {
    if (idempotent || !(failure instanceof RetriableException)) {
      history.breach(Promise.NO_FATAL_ERROR, name + " got " + failure);
      return Answer.UNKNOWN;
    }
    boolean definite =
        failure instanceof NotLeaderOrFollowerException
            || failure instanceof NotEnoughReplicasException
            || failure instanceof KafkaStorageException
            || failure instanceof UnknownTopicOrPartitionException
            || failure instanceof UnknownTopicIdException;
    return definite ? Answer.REFUSED : Answer.UNKNOWN;
  }

  @Override
  protected void finish() {
    producer.close(Duration.ofMinutes(1));
  }
}
