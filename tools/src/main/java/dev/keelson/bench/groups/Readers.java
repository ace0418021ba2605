package dev.keelson.bench.groups;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/** One group of Java consumers, each on a thread, that read one message from every partition. */
final class Readers implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Map<String, Object> settings;
  private final List<String> streams;
  private final int partitions;
  private final Set<TopicPartition> read = ConcurrentHashMap.newKeySet();
  private final Map<Thread, Integer> heldByMember = new ConcurrentHashMap<>();
  private final AtomicInteger committed = new AtomicInteger();
  private volatile @Nullable RuntimeException failure;
  private volatile boolean isClosed;

  Readers(String servers, String protocol, List<String> streams, int partitions) {
    // Consumers report each partition to JMX, on the thread that sends their heartbeats, and all in
    // one process share one lock for that. See journal/groups-at-scale.md.
    this.settings =
        Map.of(
            "bootstrap.servers", servers,
            "group.id", protocol,
            "group.protocol", protocol,
            "metric.reporters", "",
            "auto.offset.reset", "earliest");
    this.streams = streams;
    this.partitions = partitions;
  }

  void addMember() {
    var thread = new Thread(this::consume);
    heldByMember.put(thread, 0);
    thread.start();
  }

  void awaitAssigned() throws IOException, InterruptedException {
    await(
        () ->
            !heldByMember.containsValue(0)
                && heldByMember.values().stream().mapToInt(held -> held).sum() == partitions);
  }

  void awaitCommitted() throws IOException, InterruptedException {
    await(() -> committed.get() == partitions);
  }

  private void await(BooleanSupplier isDone) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (failure != null || !isDone.getAsBoolean()) {
      if (failure != null || System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "the members hold %s partitions, and have read %d: %s"
                .formatted(
                    heldByMember.values(), read.size(), failure == null ? "out of time" : failure),
            failure);
      }
      Thread.sleep(20);
    }
  }

  private void consume() {
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(streams);
      for (int uncommitted = 0; !isClosed; ) {
        var records = consumer.poll(Duration.ofMillis(100));
        for (var record : records) {
          var from = new TopicPartition(record.topic(), record.partition());
          if (!record.value().equals(from.toString()) || !read.add(from)) {
            throw new IllegalStateException("a wrong or repeated message from " + from);
          }
          uncommitted++;
        }
        if (records.isEmpty() && uncommitted > 0 && tryCommit(consumer)) {
          committed.addAndGet(uncommitted);
          uncommitted = 0;
        }
        heldByMember.put(Thread.currentThread(), consumer.assignment().size());
      }
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  private static boolean tryCommit(KafkaConsumer<?, ?> consumer) {
    try {
      consumer.commitSync();
      return true;
    } catch (RebalanceInProgressException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    try {
      await(() -> heldByMember.keySet().stream().noneMatch(Thread::isAlive));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
