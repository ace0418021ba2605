package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.socket.ClientProbe;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy can connect long after its client has given a request up. */
class LateConnectionTest {
  private static final RequestHeader DELETION =
      new RequestHeader(ApiKeys.DELETE_TOPICS, (short) 1, "depot", 2);

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimNode node = cluster.node(1);
  private final KafkaListener listener = SimKafka.listenerOn(node);
  private EmbeddedChannel channel = new EmbeddedChannel();

  @ParameterizedTest
  @ValueSource(strings = {"kafkajs", "kafka-python-2.0.2"})
  void deletionThatIsFirstOnItsConnectionMustBeRepeated(String clientId) {
    connectLater();

    assertThat(deleteAs(clientId)).containsOnly(Errors.NOT_CONTROLLER);
    assertThat(cluster.metadata().topic("scans")).isNotNull();
    assertThat(deleteAs(clientId)).as("a living client's retry").containsOnly(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sarama", "depot"})
  void anyClientMustRepeatTheDeletionOfWhatHasJustChanged(String clientId) {
    connectLater();

    assertThat(deleteAs(clientId)).containsOnly(Errors.NOT_CONTROLLER);
    assertThat(cluster.metadata().topic("scans")).isNotNull();
    connectAfter(millis(100));
    assertThat(deleteAs(clientId)).as("a retry on a new connection").containsOnly(Errors.NONE);
  }

  @Test
  void anOldRefusalDatesNoLateCopy() {
    connectLater();
    deleteAs("sarama");
    connectAfter(seconds(6));

    assertThat(deleteAs("sarama")).containsOnly(Errors.NOT_CONTROLLER);
  }

  @Test
  void aShorterRetentionMustBeRepeatedButALongerOneNeedNot() {
    connectLater();
    assertThat(retainAs("sarama", 1_000_000_000_000L)).containsOnly(Errors.NONE);
    connectLater();
    assertThat(retainAs("sarama", 1_000)).containsOnly(Errors.NOT_CONTROLLER);
    connectAfter(millis(100));
    assertThat(retainAs("sarama", 1_000)).containsOnly(Errors.NONE);
  }

  @Test
  void clientThatNeverRetriesDeletesWhatHasBeenLeftAlone() {
    connectAfter(seconds(125));

    assertThat(deleteAs("sarama")).containsOnly(Errors.NONE);
  }

  @Test
  void aHandshakeDatesNoDeletionThatWasSentWithIt() {
    connectLater();

    deliver(handshake().writeBytes(deletionOf("scans")));
    cluster.runFor(seconds(1));

    assertThat(lastAnswer()).containsOnly(Errors.NOT_CONTROLLER);
    assertThat(cluster.metadata().topic("scans")).isNotNull();
  }

  /**
   * A distant client's change waits for a probe, and stays in the connection's buffer meanwhile.
   */
  @Test
  void anAnswerDatesADeletionThatComesWhileTheControlLoopHasARequest() {
    cluster.runFor(seconds(5));
    channel.attr(ClientProbe.ROUND_TRIP_NANOS).set(millis(100));
    listener.serve(channel);
    deliver(handshake().writeBytes(deletionOf("other")));
    cluster.await("the handshake's answer", () -> !channel.outboundMessages().isEmpty());

    deliver(deletionOf("scans"));
    cluster.runFor(seconds(2));

    assertThat(lastAnswer()).containsOnly(Errors.NONE);
    assertThat(cluster.metadata().topic("scans")).isNull();
  }

  private void deliver(ByteBuf bytes) {
    node.loop().execute(() -> channel.writeInbound(bytes));
  }

  private static ByteBuf handshake() {
    return SimKafka.frameOf(
        new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "depot", 1),
        new ApiVersionsRequestData());
  }

  private static ByteBuf deletionOf(String topic) {
    return SimKafka.frameOf(
        DELETION, new DeleteTopicsRequestData().setTopicNames(List.of(topic)).setTimeoutMs(5_000));
  }

  private Set<Errors> lastAnswer() {
    while (channel.outboundMessages().size() > 1) {
      channel.<ByteBuf>readOutbound().release();
    }
    return SimKafka.answerTo(DELETION, channel).errorCounts().keySet();
  }

  private Set<Errors> retainAs(String clientId, long millis) {
    var resource =
        new AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName("scans");
    resource.configs().add(new AlterableConfig().setName("retention.ms").setValue("" + millis));
    var change = new AlterConfigsRequestData();
    change.resources().add(resource);
    return SimKafka.ask(node, channel, (short) 1, clientId, change).errorCounts().keySet();
  }

  private void connectLater() {
    connectAfter(seconds(5));
  }

  private void connectAfter(long nanos) {
    cluster.runFor(nanos);
    channel = new EmbeddedChannel();
    listener.serve(channel);
  }

  private Set<Errors> deleteAs(String clientId) {
    var deletion =
        new DeleteTopicsRequestData().setTopicNames(List.of("scans")).setTimeoutMs(5_000);
    return SimKafka.ask(node, channel, (short) 1, clientId, deletion).errorCounts().keySet();
  }
}
