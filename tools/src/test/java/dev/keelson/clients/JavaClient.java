package dev.keelson.clients;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's own client, in this process, with these settings for its consumers. */
record JavaClient(Map<String, String> settings) implements StockClient {
  @Override
  public void publish(String servers, String topic, List<String> values) throws Exception {
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", servers), text, text)) {
      var sent =
          values.stream().map(v -> producer.send(new ProducerRecord<>(topic, v, v))).toList();
      for (var acknowledgment : sent) {
        acknowledgment.get();
      }
    }
  }

  @Override
  public Polling join(String servers, String topic, String group) {
    var all = new HashMap<String, Object>(settings);
    all.putAll(Map.of("bootstrap.servers", servers, "group.id", group));
    all.putAll(Map.of("auto.offset.reset", "earliest", "heartbeat.interval.ms", "200"));
    all.put("auto.commit.interval.ms", "200");
    return new Polling(all, topic);
  }

  static final class Polling implements Member {
    private final List<String> read = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> polling;
    private volatile Set<Integer> partitions = Set.of();
    private volatile int generation;
    private volatile boolean leaving;

    Polling(Map<String, Object> settings, String topic) {
      polling =
          CompletableFuture.runAsync(
              () -> poll(settings, topic), Thread.ofPlatform().daemon()::start);
    }

    private void poll(Map<String, Object> settings, String topic) {
      var text = new StringDeserializer();
      try (var consumer = new KafkaConsumer<>(settings, text, text)) {
        consumer.subscribe(List.of(topic));
        while (!leaving) {
          consumer.poll(Duration.ofMillis(50)).forEach(record -> read.add(record.value()));
          generation = consumer.groupMetadata().generationId();
          partitions =
              consumer.assignment().stream().map(TopicPartition::partition).collect(toSet());
        }
      }
    }

    int generation() {
      return generation;
    }

    @Override
    public Set<Integer> partitions() {
      return partitions;
    }

    @Override
    public List<String> read() {
      if (polling.isCompletedExceptionally()) {
        polling.join();
      }
      return List.copyOf(read);
    }

    @Override
    public void leave() {
      close();
      polling.join();
    }

    @Override
    public void close() {
      leaving = true;
    }
  }
}
