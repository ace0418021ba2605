package dev.keelson.chaos.keys;

import static dev.keelson.chaos.keys.Parcels.oneIn;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.keys.KeyRecord.Place;
import dev.keelson.chaos.keys.KeyRecord.Write;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends values and tombstones, each once, over HTTP or with Kafka's producer, which hears late of
 * added partitions. It often asks for a key the moment that its write is acknowledged.
 */
final class KeyWriter extends ChaosClient {
  private final KeyRecord record;
  private final Parcels parcels;
  private final KeyAsker asker;
  private final KafkaProducer<String, String> producer;

  KeyWriter(
      KeyRecord record,
      Parcels parcels,
      KeyAsker asker,
      ChaosCluster cluster,
      ClientHistory history) {
    super(record.stream + "-writer", cluster, history);
    this.record = record;
    this.parcels = parcels;
    this.asker = asker;
    var settings =
        kafkaSettings(
            Map.of(
                "linger.ms",
                0,
                "enable.idempotence",
                false,
                "retries",
                0,
                "compression.type",
                "lz4",
                "metadata.max.age.ms",
                20_000,
                "max.block.ms",
                TIMEOUT.toMillis(),
                "delivery.timeout.ms",
                (int) TIMEOUT.toMillis()));
    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    history.progressed(name, 0);
  }

  @Override
  protected void step() {
    String key = parcels.anyKey();
    long timestamp = parcels.newTimestamp();
    String value = oneIn(5) ? null : Parcels.value(key, timestamp);
    Integer stray =
        Parcels.mayStray(key) && oneIn(5)
            ? ThreadLocalRandom.current().nextInt(KeyWorkload.FIRST_PARTITIONS)
            : null;
    var message = new ProducerRecord<>(record.stream, stray, timestamp, key, value);
    long sentNanos = history.nanos();
    Place place = oneIn(3) ? produce(message) : post(message);
    record.writes.add(
        new Write(key, timestamp, value == null, stray != null, sentNanos, history.nanos(), place));
    if (place != null) {
      history.progressed(name, sentNanos);
      if (oneIn(2)) {
        asker.askLatest(key);
      }
    }
    rest(15);
  }

  private @Nullable Place produce(ProducerRecord<String, String> message) {
    try {
      RecordMetadata receipt = producer.send(message).get();
      return new Place(receipt.partition(), receipt.offset());
    } catch (ExecutionException _) {
      return null;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private @Nullable Place post(ProducerRecord<String, String> message) {
    String path =
        "/v1/streams/%s/batches%s"
            .formatted(
                record.stream,
                message.partition() == null ? "" : "?partition=" + message.partition());
    String body =
        "{\"messages\":[{\"key\":\"%s\",\"timestamp\":%d,\"value\":%s}]}"
            .formatted(
                message.key(),
                message.timestamp(),
                message.value() == null ? "null" : '"' + message.value() + '"');
    Reply reply = asker.http().send("POST", path, body);
    JsonNode receipt = reply.body();
    int partition = requireNonNullElse(message.partition(), receipt.path("partition").asInt(-1));
    return reply.status() == 200 ? new Place(partition, receipt.path("offset").asLong()) : null;
  }

  @Override
  protected void finish() {
    producer.close(TIMEOUT);
  }
}
