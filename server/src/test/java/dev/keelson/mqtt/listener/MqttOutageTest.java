package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessage;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A partition that is down holds up only the clients that need it. */
class MqttOutageTest {

  private final Simulation cluster = Simulation.ofNodes(3);
  private final SimMqtt mqtt = new SimMqtt(cluster);

  /** Partition N of the stream has its only replica on node N + 1. */
  MqttOutageTest() {
    List<List<Integer>> nodes = List.of(List.of(1), List.of(2), List.of(3));
    cluster.withTopics(List.of(new NewTopic("scans", 3, 1, TopicSettings.DEFAULT, nodes)));
  }

  private Stream<String> topicsIn(int partition) {
    return Stream.iterate(0, i -> i + 1)
        .map(String::valueOf)
        .filter(key -> cluster.node(2).door().partitionFor("scans", UTF_8.encode(key)) == partition)
        .map(key -> "scans/" + key);
  }

  private MqttMessage atQos2To(int partition) {
    return Packets.publish(topicsIn(partition).findFirst().orElseThrow(), "m", 2, 1);
  }

  @Test
  void aMessageAtQos2DoesNotWaitForAPartitionThatOnlyAStrangerHasUsed() {
    mqtt.resume(1, "stranger", 10).send(atQos2To(2)).leave();
    cluster.node(3).crash();
    cluster.runFor(Nanos.seconds(70));

    assertThat(mqtt.resume(1, "truck", 10).send(atQos2To(1)).next()).isEqualTo("PUBREC 1");
  }

  @Test
  void aMessageAtQos2DoesNotWaitForItsStreamsFirstPartition() {
    mqtt.resume(2, "truck", 10).leave();
    cluster.node(1).crash();
    cluster.runFor(Nanos.seconds(5));

    assertThat(mqtt.resume(2, "truck", 10).send(atQos2To(1)).next())
        .as("the answer")
        .isEqualTo("PUBREC 1");
  }

  @Test
  void repeatsAtQos2StillFindTheirOriginalsAfterPartitionsAreAdded() {
    Supplier<MqttMessage[]> scans =
        () ->
            IntStream.rangeClosed(1, 20)
                .mapToObj(id -> Packets.publish("scans/" + id, "m", 2, id))
                .toArray(MqttMessage[]::new);
    SimMqttClient office = mqtt.connect(3).subscribe(0, "scans/#");
    mqtt.resume(1, "truck", 10).send(scans.get()).soon();
    cluster.submit(
        new Command.AddPartitions(requireNonNull(cluster.metadata().topic("scans")).id(), 7));

    assertThat(mqtt.resume(2, "truck", 10).send(scans.get()).soon()).endsWith("PUBREC 20");
    assertThat(office.soon()).hasSize(20);
  }

  @Test
  void searchesThatWaitForAPartitionHoldUpNeitherOtherSearchesNorOtherSessions() {
    cluster.withStream("status");
    List<String> healthy = IntStream.range(0, 60).mapToObj(i -> "status/" + i).toList();
    for (String topic : healthy) {
      mqtt.connect(
              1,
              Packets.connect(MQTT_5, topic)
                  .willFlag(true)
                  .willTopic(topic)
                  .willMessage("offline".getBytes(UTF_8))
                  .build())
          .send(Packets.message(topic, "online", 1, 1).retained(true).build())
          .next();
    }
    String frail = topicsIn(2).findFirst().orElseThrow();
    IntStream.range(0, 300).forEach(i -> mqtt.resume(1, "screen-" + i, 10).subscribe(1, frail));
    for (SimMqttClient each : Stream.generate(() -> mqtt.connect(3)).limit(40).toList()) {
      each.send(Packets.message(frail, "m", 1, 1).retained(true).build());
      cluster.runFor(Nanos.micros(200));
    }
    cluster.node(3).cutPower();
    cluster.runFor(Nanos.seconds(3));

    IntStream.range(0, 300)
        .forEach(i -> mqtt.resume(1, "screen-" + i, 10).send(Packets.subscribe(1, frail)));
    cluster.runFor(Nanos.seconds(150));

    assertThat(mqtt.values("status")).containsOnly("online");
    assertThat(mqtt.connect(2).subscribe(0, healthy.toArray(String[]::new)).soon())
        .hasSameSizeAs(healthy);
  }
}
