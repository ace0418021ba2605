package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.produce;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A node that may have missed the raising of a limit does not refuse a message for good. */
class MissedSettingTest {
  @Test
  void overHttp() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    var http = new SimHttp(cluster);
    var operator = http.connect(cluster.node(1));
    var device = http.connect(cluster.node(3));
    String publish = "POST /v1/streams/scans/messages";
    String large = "x".repeat(5_000);
    operator.call("PATCH /v1/streams/scans", "{\"maxMessageBytes\":1000}");
    cluster.runFor(seconds(1));
    assertThat(device.call(publish, large).status()).isEqualTo(413);

    cluster.cutOff(List.of(cluster.node(3)));
    operator.call("PATCH /v1/streams/scans", "{\"maxMessageBytes\":100000}");

    assertThat(device.call(publish, large).status()).isEqualTo(503);
  }

  @Test
  void overKafka() {
    var node = new TestKafkaListener();
    node.lead("scans");
    var client = node.connect();
    String large = "x".repeat(2 << 20);
    assertThat(errorOf(client.ask(12, produce("scans", batch(large)), ProduceResponseData.class)))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);

    node.cluster.reachesController = false;
    client.send(12, produce("scans", batch(large)));
    node.runMillis(3_000);

    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }
}
