package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

/** A node that has been removed grants no rights, which says nothing of its clients. */
class RemovedNodeTest {
  @Test
  void aPublisherIsSentOnAndItsMessageIsNotRefused() {
    Simulation cluster = Simulation.ofNodes(4).withStream("scans");
    SimMqttClient truck =
        SimMqtt.secured(cluster)
            .connect(
                4,
                Packets.connect(MQTT_5, "")
                    .username("admin")
                    .password("secret".getBytes(UTF_8))
                    .build());
    cluster.submit(new Command.DrainNode(4));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);
    cluster.submit(new Command.RemoveNode(4));
    cluster.await("the removal", () -> cluster.node(4).metadata().node(4) == null);

    assertThat(truck.send(Packets.publish("scans/7", "m", 1, 1)).next())
        .startsWith("DISCONNECT 0x8")
        .doesNotContain("0x87");
  }
}
