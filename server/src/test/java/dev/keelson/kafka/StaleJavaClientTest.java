package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

/** Java's client meets another cluster at the addresses that it knows, as after a restore. */
class StaleJavaClientTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final Map<SimNode, KafkaListener> listeners = new LinkedHashMap<>();

  /** Two answers can make it throw, and with none it can stay away from its seeds for minutes. */
  @Test
  void eachNodeInTurnSendsItBackToItsSeedsAndTheOthersHangUp() {
    cluster.nodes().forEach(node -> listeners.put(node, SimKafka.listenerOn(node)));
    cluster.runFor(seconds(5));
    cluster.await("the middle of a turn", () -> cluster.wallMillis() % 5_000 / 100 == 20);
    var speakers = new ArrayList<SimNode>();

    for (int turn = 0; turn < 3; turn++) {
      List<SimNode> answering = cluster.nodes().stream().filter(this::answers).toList();
      assertThat(answering).hasSize(1);
      speakers.addAll(answering);
      cluster.runFor(seconds(5));
    }

    assertThat(speakers).containsExactlyInAnyOrderElementsOf(cluster.nodes());
  }

  private boolean answers(SimNode node) {
    var channel = new EmbeddedChannel();
    requireNonNull(listeners.get(node)).serve(channel);
    var greeting =
        new ApiVersionsRequestData()
            .setClientSoftwareName("apache-kafka-java")
            .setClientSoftwareVersion("4.4.0")
            .setClusterId("another")
            .setNodeId(node.id());
    RequestHeader header = SimKafka.send(node, channel, (short) 5, greeting);
    cluster.runFor(millis(10));
    if (channel.isOpen()) {
      assertThat(SimKafka.answerTo(header, channel).errorCounts())
          .containsOnlyKeys(Errors.REBOOTSTRAP_REQUIRED);
    } else {
      assertThat(channel.outboundMessages()).isEmpty();
    }
    return channel.isOpen();
  }
}
