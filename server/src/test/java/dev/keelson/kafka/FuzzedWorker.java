package dev.keelson.kafka;

import static dev.keelson.kafka.ShareRequests.GROUP;
import static dev.keelson.loop.Nanos.millis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.group.SimGroups;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData.DeleteShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * A share consumer and its operator, in a simulated node, whose calls a fuzzer orders and damages.
 * A request alone gets no further than the check of its session.
 */
final class FuzzedWorker {
  /** A step, and where, how many and with what its request's bytes are overwritten. */
  private static final int STEP_BYTES = 4;

  private static final int MAX_STEPS = 16;
  private static final String TOPIC = "jobs";

  private enum Step {
    START_AT_ZERO,
    JOIN,
    OPEN,
    RENEW,
    FETCH,
    ACKNOWLEDGE,
    DESCRIBE,
    DESCRIBE_OFFSETS,
    CLOSE,
    LEAVE,
    DELETE_OFFSETS,
    DELETE
  }

  private final Simulation cluster = Simulation.ofNodes(1).withStream(TOPIC, 1);
  private final SimNode node = cluster.node(1);
  private final KafkaListener listener = SimKafka.listenerOn(node);
  private final Uuid id = Routing.idOf(requireNonNull(cluster.metadata().topic(TOPIC)));
  private EmbeddedChannel channel = new EmbeddedChannel();
  private int epoch;

  FuzzedWorker() {
    SimKafka.serveGroups(
        listener, node, node.loop(), SimGroups.on(node, MemoryAccount.unlimited()));
    listener.serve(channel);
    SimKafka.ask(node, channel, (short) 3, new FindCoordinatorRequestData().setKey(GROUP));
    for (int i = 0; i < 3; i++) {
      cluster.await("a job", cluster.publish(TOPIC, "job")::isSaved);
    }
  }

  /** Every step in its order, undamaged. */
  static byte[] seed() {
    byte[] input = new byte[Step.values().length * STEP_BYTES];
    for (byte step = 0; step < Step.values().length; step++) {
      input[step * STEP_BYTES] = step;
    }
    return input;
  }

  void play(byte[] input) {
    var in = ByteBuffer.wrap(input);
    for (int steps = 0; steps < MAX_STEPS && in.remaining() >= STEP_BYTES; steps++) {
      ApiMessage request = requestFor(Step.values()[choose(in, Step.values().length)]);
      byte[] frame = TestKafkaListener.frame(request, request.highestSupportedVersion(), 1);
      var body = ByteBuffer.wrap(frame).position(Integer.BYTES);
      RequestHeader.parse(body);
      int from = body.position() + choose(in, body.remaining());
      Arrays.fill(frame, from, Math.min(frame.length, from + choose(in, Long.BYTES + 1)), in.get());
      send(frame);
    }
    hangUp();
    cluster.await("every request to end", () -> listener.stats().decodedBytes() == 0);
    assertThat(listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
    assertThat(node.isRunning()).isTrue();
  }

  private static int choose(ByteBuffer in, int options) {
    return Byte.toUnsignedInt(in.get()) % options;
  }

  private ApiMessage requestFor(Step step) {
    return switch (step) {
      case START_AT_ZERO -> ShareRequests.reset(TOPIC, 0);
      case JOIN -> ShareRequests.join("m", TOPIC);
      case OPEN -> {
        epoch = 1;
        yield ShareRequests.fetch("m", 0, id, 0);
      }
      case RENEW -> ShareRequests.acknowledge("m", epoch++, id, 0, 2, ShareRequests.RENEW);
      case FETCH ->
          ShareRequests.fetchAndAcknowledge(
              "m", epoch++, id, 0, 1, ShareRequests.ACCEPT, ShareRequests.RELEASE);
      case ACKNOWLEDGE -> ShareRequests.acknowledge("m", epoch++, id, 1, 1, ShareRequests.REJECT);
      case DESCRIBE -> new ShareGroupDescribeRequestData().setGroupIds(List.of(GROUP));
      case DESCRIBE_OFFSETS -> {
        var group = new DescribeShareGroupOffsetsRequestGroup().setGroupId(GROUP).setTopics(null);
        yield new DescribeShareGroupOffsetsRequestData().setGroups(List.of(group));
      }
      case CLOSE -> ShareRequests.fetch("m", -1, id);
      case LEAVE -> ShareRequests.beat("m", -1);
      case DELETE_OFFSETS ->
          new DeleteShareGroupOffsetsRequestData()
              .setGroupId(GROUP)
              .setTopics(List.of(new DeleteShareGroupOffsetsRequestTopic().setTopicName(TOPIC)));
      case DELETE -> new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
    };
  }

  /** A damaged request may close the connection, or wait for long. */
  private void send(byte[] frame) {
    EmbeddedChannel used = channel;
    node.loop().execute(() -> used.writeInbound(Unpooled.wrappedBuffer(frame)));
    cluster.runUntil(() -> !used.isOpen() || !used.outboundMessages().isEmpty(), millis(600));
    if (!used.releaseOutbound() || !used.isOpen()) {
      hangUp();
      channel = new EmbeddedChannel();
      listener.serve(channel);
    }
  }

  private void hangUp() {
    node.loop().execute(channel::finishAndReleaseAll);
    cluster.await("the connection to close", () -> !channel.isOpen());
  }
}
