package dev.keelson.chaos;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Moves bulk through a stream that keeps little of it, so that memory fills, log files are used
 * again, and replicas fall behind the start of their leader's log. It is that stream's only
 * producer, so its nth message belongs at offset n, until a loss makes offsets jump. No record is
 * needed to check that.
 */
final class BulkPublisher extends ChaosClient {
  static final String TOPIC = "freight";
  static final int RETENTION_BYTES = 8 << 20;

  private static final int MESSAGE_BYTES = 32 << 10;

  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private long sent;
  private long position;
  private final Shift acknowledged = new Shift();
  private final Shift read = new Shift();

  BulkPublisher(ChaosCluster cluster, ClientHistory history) {
    super(TOPIC, cluster, history);
    var bytes = new ByteArraySerializer();
    producer =
        new KafkaProducer<>(kafkaSettings(Map.of("delivery.timeout.ms", 3_600_000)), bytes, bytes);
    consumer = consumer(Map.of("auto.offset.reset", "earliest"));
    consumer.assign(List.of(new TopicPartition(TOPIC, 0)));
    history.progressed("sending freight", 0);
    history.progressed("reading freight", 0);
  }

  @Override
  protected void step() {
    send(sent++);
    consumer.poll(Duration.ZERO).forEach(this::check);
    rest(20);
  }

  private void send(long number) {
    long sentNanos = history.nanos();
    var _ =
        producer.send(
            new ProducerRecord<>(TOPIC, bytesOf(number)),
            (receipt, failure) -> {
              if (failure != null) {
                history.breach(Promise.NO_FATAL_ERROR, name + " got " + failure);
              } else if (receipt.hasOffset() && !acknowledged.fits(number, receipt.offset())) {
                history.breach(Promise.SAVED_STAYS, name + " " + number + " is at " + receipt);
              }
              history.progressed("sending freight", sentNanos);
            });
  }

  private void check(ConsumerRecord<byte[], byte[]> record) {
    long offset = record.offset();
    long number = ByteBuffer.wrap(record.value()).getLong();
    boolean expired = offset > position && (sent - number) * MESSAGE_BYTES > RETENTION_BYTES / 2;
    boolean jumps = offset - number != read.offsetOfZero;
    if (offset != position && !expired && !jumps) {
      history.breach(Promise.ONE_PREFIX, "%s goes from %d to %d".formatted(name, position, offset));
    } else if (!Arrays.equals(record.value(), bytesOf(number)) || !read.fits(number, offset)) {
      history.breach(Promise.ONE_PREFIX, name + " has another message at " + offset);
    }
    position = offset + 1;
    history.progressed("reading freight", history.nanos());
  }

  private static byte[] bytesOf(long number) {
    byte[] bytes = new byte[MESSAGE_BYTES];
    new SplittableRandom(number).nextBytes(bytes);
    ByteBuffer.wrap(bytes).putLong(number);
    return bytes;
  }

  @Override
  protected void finish() {
    producer.close(Duration.ofMinutes(1));
    consumer.close(CloseOptions.timeout(TIMEOUT));
  }

  /** How far offsets are ahead of the messages' numbers. Each loss may change that once. */
  private final class Shift {
    long offsetOfZero;
    private long changedNanos;

    boolean fits(long number, long offset) {
      if (offset - number == offsetOfZero) {
        return true;
      }
      boolean jumps =
          offset - number > offsetOfZero + Checker.JUMP
              && history.excusesByLossSince(changedNanos, "the offsets of " + TOPIC + " jumped");
      offsetOfZero = offset - number;
      changedNanos = history.nanos();
      return jumps;
    }
  }
}
