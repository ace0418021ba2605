package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.loop.Nanos;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.Simulation;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** A node that has been removed grants no rights, which says nothing of its clients. */
class RemovedNodeTest {
  private final Simulation cluster = Simulation.ofNodes(4).withStream("scans");

  @Test
  void aPublisherIsSentOnAndItsMessageIsNotRefused() {
    SimMqttClient truck =
        SimMqtt.secured(cluster)
            .connect(
                4,
                Packets.connect(MQTT_5, "")
                    .username("admin")
                    .password("secret".getBytes(UTF_8))
                    .build());
    removeNode4();

    assertThat(truck.send(Packets.publish("scans/7", "m", 1, 1)).untilClosed()).isEmpty();
  }

  @Test
  void aWaitingReaderIsToldToTryAnotherNode() {
    SimHttpClient reader =
        new SimHttp(cluster).connect(cluster.node(4), SimSignIn.overHttpOn(cluster.node(4)));
    String admin = Base64.getEncoder().encodeToString("admin:secret".getBytes(UTF_8));
    reader.send(
        SimHttpClient.request(
            "GET /v1/streams/scans/messages?from=0&wait=30", "", "Authorization: Basic " + admin));
    cluster.runFor(Nanos.millis(100));

    removeNode4();

    assertThat(reader.answer().status()).isEqualTo(503);
  }

  private void removeNode4() {
    cluster.submit(new Command.DrainNode(4));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);
    cluster.submit(new Command.RemoveNode(4));
    cluster.await("the removal", () -> cluster.node(4).metadata().node(4) == null);
  }
}
