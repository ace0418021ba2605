package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy can connect long after its client has given a request up. */
class LateConnectionTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimNode node = cluster.node(1);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @ParameterizedTest
  @ValueSource(strings = {"kafkajs", "kafka-python-2.0.2"})
  void deletionThatIsFirstOnItsConnectionMustBeRepeated(String clientId) {
    connectLater();

    assertThat(deleteAs(clientId)).containsOnly(Errors.NOT_CONTROLLER);
    assertThat(cluster.metadata().topic("scans")).isNotNull();
    assertThat(deleteAs(clientId)).as("a living client's retry").containsOnly(Errors.NONE);
  }

  @Test
  void clientThatWouldRetryOnAnotherConnectionIsNotRefused() {
    connectLater();

    assertThat(deleteAs("sarama")).containsOnly(Errors.NONE);
  }

  private void connectLater() {
    cluster.runFor(seconds(5));
    SimKafka.listenerOn(node).serve(channel);
  }

  private Set<Errors> deleteAs(String clientId) {
    var deletion =
        new DeleteTopicsRequestData().setTopicNames(List.of("scans")).setTimeoutMs(5_000);
    return SimKafka.ask(node, channel, (short) 1, clientId, deletion).errorCounts().keySet();
  }
}
