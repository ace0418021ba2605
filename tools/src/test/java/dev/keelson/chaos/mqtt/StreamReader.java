package dev.keelson.chaos.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads what the streams hold over Kafka's protocol, which shares no code with MQTT's deliveries.
 */
final class StreamReader extends ChaosClient {
  private final KafkaConsumer<byte[], byte[]> consumer =
      consumer(Map.of("auto.offset.reset", "earliest"));
  private final List<Stored> stored = new ArrayList<>();

  StreamReader(Site site) {
    super("mqtt-last-reader", site.cluster(), site.history());
    consumer.assign(
        Stream.of(Site.SCANS, Site.PRESENCE)
            .flatMap(stream -> consumer.partitionsFor(stream).stream())
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .toList());
  }

  List<Stored> readToTheEnd() {
    Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
    long deadlineNanos = history.nanos() + Duration.ofMinutes(2).toNanos();
    while (ends.entrySet().stream()
        .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
      if (history.nanos() > deadlineNanos) {
        throw new IllegalStateException("the streams cannot be read up to " + ends);
      }
      step();
    }
    return stored;
  }

  @Override
  protected void step() {
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
      String topic = record.topic() + "/" + new String(record.key(), UTF_8);
      stored.add(
          new Stored(Message.of(topic, record.value()), record.partition(), record.offset()));
    }
  }

  @Override
  protected void finish() {
    consumer.close(CloseOptions.timeout(TIMEOUT));
  }
}
