package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow client gets less, stays connected, and takes nothing from the others. */
class MqttSlowClientsTest {
  private static final int TRUCKS = 40;

  private final Simulation cluster = Simulation.ofNodes(3).withStream("commands");
  private final SimMqtt mqtt = new SimMqtt(cluster);
  private final Random random = new Random(1);

  private void fill(int rounds, int keys, int bytes) {
    for (int round = 0; round < rounds; round++) {
      var records = new ArrayList<SimpleRecord>();
      for (int key = 0; key < keys; key++) {
        var value = new byte[bytes];
        random.nextBytes(value);
        records.add(new SimpleRecord(("" + key).getBytes(UTF_8), value));
      }
      mqtt.produce("commands", records.toArray(SimpleRecord[]::new));
    }
  }

  private void leave(int from, int until) {
    IntStream.range(from, until)
        .forEach(key -> mqtt.resume(1, "truck" + key, 1).subscribe(1, "commands/" + key).leave());
  }

  private void takeOneEachSecond(SimMqttClient truck) {
    if (truck.poll() instanceof MqttPublishMessage command) {
      truck.send(Packets.reply(MqttMessageType.PUBACK, command.variableHeader().packetId()));
    }
    cluster.after(seconds(1), () -> takeOneEachSecond(truck));
  }

  @Test
  void slowDevicesHoldUpNoBacklogBetweenTheirOwn() {
    leave(0, TRUCKS / 2);
    fill(100, TRUCKS + 1, 1_000);
    leave(TRUCKS, TRUCKS + 1);
    fill(100, TRUCKS + 1, 1_000);
    leave(TRUCKS / 2, TRUCKS);
    fill(100, TRUCKS + 1, 1_000);
    int node = cluster.leaderOf("commands").id() % 3 + 1;
    cluster.network().setLatency(millis(2), 0);
    for (int key = 0; key < TRUCKS; key++) {
      takeOneEachSecond(mqtt.resume(node, "truck" + key, 1));
    }
    cluster.runFor(seconds(3));

    long beganNanos = cluster.nanos();
    assertThat(mqtt.resume(node, "truck" + TRUCKS, 20).take(200, new HashSet<>())).hasSize(200);

    assertThat(cluster.nanos() - beganNanos).isLessThan(seconds(3));
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "1, 10000", "2, 10000"})
  void aCrowdOnSlowLinksDoesNotFillTheBudgetThatClosesConnections(int qos, int bytes) {
    List<SimMqttClient> trucks =
        IntStream.range(0, 200)
            .mapToObj(i -> mqtt.resume(1, "truck" + i, 100).subscribe(qos, "commands/0"))
            .toList();
    trucks.forEach(SimMqttClient::readSlowly);
    SimMqttClient fast = mqtt.resume(1, "fast", 100).subscribe(1, "commands/0");

    fill(60, 1, bytes);

    assertThat(fast.takeAll()).hasSize(60);
    assertThat(trucks.stream().mapToLong(each -> each.heldBytes).sum())
        .isLessThan(SimMqtt.BUFFER_BYTES / 2);
    assertThat(trucks).allMatch(SimMqttClient::isOpen);
  }
}
