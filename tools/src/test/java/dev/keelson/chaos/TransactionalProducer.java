package dev.keelson.chaos;

import dev.keelson.chaos.TransactionRecord.Outcome;
import dev.keelson.chaos.TransactionRecord.Part;
import dev.keelson.chaos.TransactionRecord.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Kafka's Java producer with a transactional ID, which notes how each transaction went. */
final class TransactionalProducer {
  final KafkaProducer<byte[], byte[]> kafka;

  private final String id;
  private final ClientHistory history;
  private final List<Sending> sendings = new ArrayList<>();
  private long commitAskedNanos;
  private boolean wasFenced;
  private boolean isClosed;

  private record Sending(long message, int partition, CompletableFuture<Long> offset) {}

  private TransactionalProducer(String id, Map<String, Object> common, ClientHistory history) {
    this.id = id;
    this.history = history;
    var settings = new HashMap<>(common);
    settings.putAll(
        Map.of(
            "transactional.id", id,
            "client.id", id + "-" + history.newMessage(),
            "delivery.timeout.ms", 15_000,
            "max.block.ms", 25_000,
            "linger.ms", 0));
    settings.putIfAbsent("transaction.timeout.ms", 8_000);
    var bytes = new ByteArraySerializer();
    kafka = new KafkaProducer<>(settings, bytes, bytes);
  }

  /** Fences the ID's earlier producers. Returns null if that was not confirmed. */
  static @Nullable TransactionalProducer start(
      String id, Map<String, Object> settings, ClientHistory history) {
    var producer = new TransactionalProducer(id, settings, history);
    try {
      producer.kafka.initTransactions();
      return producer;
    } catch (KafkaException e) {
      producer.close();
      return null;
    }
  }

  /** {@code body} sends, and then may commit or abort. If anything fails, the producer closes. */
  Transaction transact(Consumer<TransactionalProducer> body) {
    long beganNanos = history.nanos();
    sendings.clear();
    commitAskedNanos = TransactionRecord.NEVER;
    wasFenced = false;
    Outcome outcome = Outcome.COMMITTED;
    try {
      kafka.beginTransaction();
      body.accept(this);
    } catch (KafkaException | IllegalStateException | CompletionException e) {
      outcome = e instanceof TimeoutException ? Outcome.UNKNOWN : Outcome.REFUSED;
      close();
    }
    if (commitAskedNanos == TransactionRecord.NEVER) {
      outcome = Outcome.DROPPED;
    }
    return new Transaction(
        id, parts(), beganNanos, commitAskedNanos, history.nanos(), outcome, wasFenced);
  }

  /** Those of the present or the last transaction. */
  List<Part> parts() {
    return sendings.stream().map(TransactionalProducer::partOf).toList();
  }

  CompletableFuture<Long> send(String topic, int partition, long message) {
    var offset = new CompletableFuture<Long>();
    sendings.add(new Sending(message, partition, offset));
    var _ =
        kafka.send(
            new ProducerRecord<>(topic, partition, null, ChaosMessage.bytes(message)),
            (receipt, failure) -> {
              if (failure == null) {
                offset.complete(receipt.offset());
              } else {
                offset.completeExceptionally(failure);
              }
            });
    return offset;
  }

  /** As the guide says, a commit waits for every send, and never follows a failed one. */
  void awaitSends() {
    kafka.flush();
    sendings.forEach(sending -> sending.offset.join());
  }

  void commit(boolean hasSuccessor) {
    wasFenced = hasSuccessor;
    commitAskedNanos = history.nanos();
    kafka.commitTransaction();
  }

  /** How many messages the client has sent again unasked. */
  double retries() {
    return kafka.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("record-retry-total"))
        .mapToDouble(metric -> (double) metric.metricValue())
        .sum();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Leaves an open transaction open. */
  void close() {
    isClosed = true;
    kafka.close(Duration.ZERO);
  }

  private static Part partOf(Sending sending) {
    long offset =
        sending.offset.exceptionally(_ -> StreamRecord.NO_OFFSET).getNow(StreamRecord.NO_OFFSET);
    return new Part(sending.message, sending.partition, offset);
  }
}
