package dev.keelson.kafka;

import static dev.keelson.kafka.KafkaRequests.batch;
import static dev.keelson.kafka.KafkaRequests.errorOf;
import static dev.keelson.kafka.KafkaRequests.produce;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A node that may have missed the raising of a limit does not refuse a message for good. */
class MissedSettingTest {
  private static final String PUBLISH = "POST /v1/streams/scans/messages";
  private static final String CONFIGURE = "PATCH /v1/streams/scans";
  private static final String LARGE = "x".repeat(5_000);

  @Test
  void nodeThatIsCutOffAloneDoesNotRefuseByAnOldLimit() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    var http = new SimHttp(cluster);
    var operator = http.connect(cluster.node(1));
    var device = http.connect(cluster.node(3));
    operator.call("PATCH /v1/streams/scans", "{\"maxMessageBytes\":1000}");
    cluster.runFor(seconds(1));
    assertThat(device.call(PUBLISH, LARGE).status()).isEqualTo(413);

    cluster.cutOff(List.of(cluster.node(3)));
    operator.call("PATCH /v1/streams/scans", "{\"maxMessageBytes\":100000}");

    assertThat(device.call(PUBLISH, LARGE).status()).isEqualTo(503);
  }

  /** A producer that is told to try again sends nothing that is behind that message. */
  @Test
  @KnownBug(id = "J37", failsWith = "but was: 503")
  void messageThatIsTooLargeIsRefusedForGoodThoughTheControllerIsDown() {
    Simulation cluster = withStreamOnNodes4And5();
    cluster.cutOff(List.of(cluster.node(4), cluster.node(5)));
    cluster.runFor(seconds(10));

    assertThat(new SimHttp(cluster).connect(cluster.node(4)).call(PUBLISH, LARGE).status())
        .isEqualTo(413);
  }

  @Test
  void producerIsRefusedForGoodOnlyWithTheControllersWord() {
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

  @Test
  void refusalInDoubtDelaysAConnectionOnceAndItsOtherMessagesAreSaved() {
    var node = new TestKafkaListener();
    node.lead("scans");
    var client = node.connect();
    var large = batch("x".repeat(2 << 20));
    node.cluster.reachesController = false;
    client.send(12, produce("scans", large));
    node.runMillis(3_000);
    assertThat(errorOf(client.answer(ProduceResponseData.class)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    assertThat(errorOf(client.ask(12, produce("scans", large), ProduceResponseData.class)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(errorOf(client.ask(12, produce("scans", batch("x")), ProduceResponseData.class)))
        .isEqualTo(Errors.NONE);

    node.cluster.reachesController = true;
    assertThat(errorOf(client.ask(12, produce("scans", large), ProduceResponseData.class)))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void withNoControllerMessagesThatFitAreSavedAndTheOthersAreRefusedOnceItIsBack() {
    Simulation cluster = withStreamOnNodes4And5();
    var http = new SimHttp(cluster);
    cluster.cutOff(List.of(cluster.node(4), cluster.node(5)));
    cluster.runFor(seconds(10));

    for (int node = 4; node <= 5; node++) {
      assertThat(http.connect(cluster.node(node)).call(PUBLISH, LARGE).status()).isEqualTo(503);
      assertThat(http.connect(cluster.node(node)).call(PUBLISH, "x").status()).isEqualTo(200);
    }
    cluster.network().heal();
    cluster.runFor(seconds(10));
    assertThat(http.connect(cluster.node(4)).call(PUBLISH, LARGE).status()).isEqualTo(413);
  }

  @Test
  void nodeWhoseOnlyPeerKeepsPausingRefusesNothingForGood() {
    Simulation cluster = withStreamOnNodes4And5();
    var http = new SimHttp(cluster);
    cluster.cutOff(List.of(cluster.node(4), cluster.node(5)));
    cluster.runFor(seconds(10));
    assertThat(http.connect(cluster.node(5)).call(PUBLISH, LARGE).status()).isEqualTo(503);
    for (int pause = 0; pause < 3; pause++) {
      cluster.runFor(seconds(2));
      cluster.node(4).pause();
      cluster.runFor(seconds(2));
      cluster.node(4).resume();
    }

    assertThat(http.connect(cluster.node(5)).call(PUBLISH, LARGE).status()).isEqualTo(503);
  }

  @Test
  void nodesThatAreCutOffTogetherDoNotRefuseByAnOldLimit() {
    Simulation cluster = withStreamOnNodes4And5();
    var http = new SimHttp(cluster);
    cluster.cutOff(List.of(cluster.node(4), cluster.node(5)));
    cluster.runFor(seconds(10));
    var raised = http.connect(cluster.node(1)).call(CONFIGURE, "{\"maxMessageBytes\":100000}");
    assertThat(raised.status()).isLessThan(300);

    assertThat(http.connect(cluster.node(4)).call(PUBLISH, LARGE).status()).isIn(200, 503);
  }

  @Test
  void nodesThatAreCutOffTogetherDoNotRefuseAProducerByAnOldLimit() {
    Simulation cluster = withStreamOnNodes4And5();
    cluster.cutOff(List.of(cluster.node(4), cluster.node(5)));
    cluster.runFor(seconds(10));
    var operator = new SimHttp(cluster).connect(cluster.node(1));
    assertThat(operator.call(CONFIGURE, "{\"maxMessageBytes\":100000}").status()).isLessThan(300);
    SimNode node = cluster.node(4);

    EmbeddedChannel connection = publishOnNewConnection(node, SimKafka.listenerOn(node), LARGE);
    cluster.runFor(seconds(3));

    assertThat(answerOn(connection)).isIn(Errors.NONE, Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void messageThatFitsIsSavedBetweenPausesWithNoController() {
    assertThat(answersBetweenPauses("x")).hasSize(5).containsOnly(Errors.NONE);
  }

  @Test
  void limitThatIsRaisedAsTheControllerReturnsHoldsForANewConnection() {
    Simulation cluster = withStreamOnNodes4And5();
    SimNode node = cluster.node(4);
    KafkaListener listener = SimKafka.listenerOn(node);
    cluster.cutOff(List.of(node, cluster.node(5)));
    cluster.runFor(seconds(10));
    EmbeddedChannel first = publishOnNewConnection(node, listener, LARGE);
    cluster.runFor(seconds(3));
    assertThat(answerOn(first)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    var operator = new SimHttp(cluster).connect(cluster.node(1));
    assertThat(operator.call(CONFIGURE, "{\"maxMessageBytes\":100000}").status()).isLessThan(300);

    cluster.network().heal();
    EmbeddedChannel second = publishOnNewConnection(node, listener, LARGE);
    cluster.runFor(seconds(3));

    assertThat(answerOn(second)).isIn(Errors.NONE, Errors.NOT_ENOUGH_REPLICAS);
  }

  /**
   * With no controller, the leader's only peer stands still for 1.3 s in every 3.8 s, and the
   * leader hangs up each time. Its producer is back 1.5 s after the pause, and sends its message
   * again.
   */
  private static List<Errors> answersBetweenPauses(String value) {
    Simulation cluster = withStreamOnNodes4And5();
    List<SimNode> nodes = List.of(cluster.node(4), cluster.node(5));
    List<KafkaListener> listeners = nodes.stream().map(SimKafka::listenerOn).toList();
    cluster.cutOff(nodes);
    cluster.runFor(seconds(10));
    var answers = new ArrayList<Errors>();
    for (int pause = 0; pause < 5; pause++) {
      cluster.runFor(millis(1_500));
      int leader = nodes.indexOf(cluster.leaderOf("scans"));
      var connection = publishOnNewConnection(nodes.get(leader), listeners.get(leader), value);
      cluster.runFor(seconds(1));
      nodes.get(1 - leader).pause();
      cluster.runFor(millis(1_300));
      nodes.get(1 - leader).resume();
      assertThat(connection.isOpen()).as("the node has kept the connection").isFalse();
      if (!connection.outboundMessages().isEmpty()) {
        answers.add(answerOn(connection));
      }
    }
    return answers;
  }

  private static EmbeddedChannel publishOnNewConnection(
      SimNode node, KafkaListener listener, String value) {
    var channel = new EmbeddedChannel();
    byte[] frame = TestKafkaListener.frame(produce("scans", batch(value)), 12, 1);
    node.loop().execute(() -> listener.serve(channel));
    node.loop().execute(() -> channel.writeInbound(Unpooled.wrappedBuffer(frame)));
    return channel;
  }

  private static Errors answerOn(EmbeddedChannel channel) {
    ByteBuf answer = channel.readOutbound();
    var in = new ByteBufferAccessor(ByteBuffer.wrap(ByteBufUtil.getBytes(answer.skipBytes(4))));
    answer.release();
    assertThat(new ResponseHeaderData(in, (short) 1).correlationId()).isOne();
    return errorOf(new ProduceResponseData(in, (short) 12));
  }

  private static Simulation withStreamOnNodes4And5() {
    var replicas = List.of(List.of(4, 5, 1));
    Simulation cluster = Simulation.ofNodes(5);
    cluster.withTopics(List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, replicas)));
    new SimHttp(cluster).connect(cluster.node(1)).call(CONFIGURE, "{\"maxMessageBytes\":1000}");
    cluster.runFor(seconds(1));
    return cluster;
  }
}
