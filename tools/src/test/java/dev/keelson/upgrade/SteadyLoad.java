package dev.keelson.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/** A producer of numbered messages, and a consumer group that follows it. */
final class SteadyLoad implements AutoCloseable {
  private static final Duration GAP = Duration.ofMillis(1);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MESSAGES_THAT_SHOW_PROGRESS = 500;

  private record Place(int partition, long offset) {}

  private final String servers;
  private final String stream;
  private final Map<Place, Long> acknowledged = new ConcurrentHashMap<>();
  private final Map<Place, Long> consumed = new ConcurrentHashMap<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final AtomicLong sent = new AtomicLong();
  private final Thread producing;
  private final Thread consuming;
  private volatile boolean isProducing = true;
  private volatile boolean isConsuming = true;

  SteadyLoad(String servers, String stream) {
    this.servers = servers;
    this.stream = stream;
    var threads = Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, e) -> failures.add(e));
    producing = threads.start(this::produce);
    consuming = threads.start(this::consume);
  }

  /** Returns once the group has read some hundreds of messages more than have been sent so far. */
  void awaitProgress() throws InterruptedException {
    long goal = sent.get() + MESSAGES_THAT_SHOW_PROGRESS;
    await(() -> consumed.size() >= goal);
  }

  /** Checks that every message was acknowledged, reached the group, and is stored exactly once. */
  void finishAndCheck() throws InterruptedException {
    isProducing = false;
    producing.join();
    assertThat(failures).isEmpty();
    assertThat((long) acknowledged.size()).isEqualTo(sent.get());
    assertThat(readAll().equals(acknowledged)).as("the log is what was acknowledged").isTrue();
    await(() -> consumed.size() >= acknowledged.size());
    assertThat(consumed.equals(acknowledged)).as("the group read what was acknowledged").isTrue();
    System.out.println(sent + " messages were published, and none failed or was lost");
  }

  @Override
  public void close() {
    isProducing = false;
    isConsuming = false;
    try {
      consuming.join(Duration.ofSeconds(30));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void await(BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      assertThat(failures).isEmpty();
      Thread.sleep(POLL);
    }
  }

  private void produce() {
    Map<String, Object> settings = Map.of("bootstrap.servers", servers);
    try (var producer = new KafkaProducer<>(settings, new LongSerializer(), new LongSerializer())) {
      while (isProducing) {
        long number = sent.getAndIncrement();
        var _ =
            producer.send(
                new ProducerRecord<>(stream, number, number),
                (receipt, failure) -> {
                  if (failure == null) {
                    acknowledged.put(new Place(receipt.partition(), receipt.offset()), number);
                  } else {
                    failures.add(failure);
                  }
                });
        LockSupport.parkNanos(GAP.toNanos());
      }
    }
  }

  private void consume() {
    try (var consumer =
        consumer(servers, Map.of("group.id", "dispatch", "auto.offset.reset", "earliest"))) {
      consumer.subscribe(List.of(stream));
      while (isConsuming) {
        consumer.poll(POLL).forEach(message -> consumed.put(placeOf(message), message.value()));
      }
    }
  }

  private Map<Place, Long> readAll() {
    var stored = new HashMap<Place, Long>();
    read(servers, stream, message -> stored.put(placeOf(message), message.value()));
    return stored;
  }

  /** The committed numbers in each of a stream's two partitions. */
  static List<List<Long>> readCommitted(String servers, String stream) {
    List<List<Long>> found = List.of(new ArrayList<>(), new ArrayList<>());
    read(servers, stream, message -> found.get(message.partition()).add(message.value()));
    return found;
  }

  private static void read(
      String servers, String stream, Consumer<ConsumerRecord<Long, Long>> each) {
    try (var reader = consumer(servers, Map.of("isolation.level", "read_committed"))) {
      List<TopicPartition> partitions =
          reader.partitionsFor(stream).stream()
              .map(info -> new TopicPartition(stream, info.partition()))
              .toList();
      reader.assign(partitions);
      reader.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = reader.endOffsets(partitions);
      while (partitions.stream().anyMatch(p -> reader.position(p) < requireNonNull(ends.get(p)))) {
        reader.poll(POLL).forEach(each);
      }
    }
  }

  private static KafkaConsumer<Long, Long> consumer(String servers, Map<String, Object> more) {
    var settings = new HashMap<>(more);
    settings.put("bootstrap.servers", servers);
    return new KafkaConsumer<>(settings, new LongDeserializer(), new LongDeserializer());
  }

  private static Place placeOf(ConsumerRecord<?, ?> message) {
    return new Place(message.partition(), message.offset());
  }
}
