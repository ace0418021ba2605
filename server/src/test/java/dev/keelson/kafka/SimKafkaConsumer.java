package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Reads one stream of a simulated cluster over Kafka's protocol. It goes where it is sent, and to
 * the leader after an error. No high watermark may lack what was saved before its fetch.
 */
final class SimKafkaConsumer {
  record Delivery(String value, int node, long atNanos) {}

  private static final short VERSION = 12;
  private static final int HANDSHAKE_ID = 0;

  final List<Delivery> deliveries = new ArrayList<>();
  int moves;

  private final Simulation cluster;
  private final Function<SimNode, KafkaListener> listeners;
  private final String stream;
  private final String rack;
  private final Map<Integer, EmbeddedChannel> connections = new HashMap<>();
  private SimNode node;
  private EmbeddedChannel channel = new EmbeddedChannel();
  private int sessionId;
  private int sessionEpoch;

  /** As librdkafka 2.0 does, for as long as its metadata names the same leader. */
  boolean staysAtErrors;

  private long endAtFetch;
  private boolean awaitsAnswer;

  SimKafkaConsumer(
      Simulation cluster, Function<SimNode, KafkaListener> listeners, String stream, String rack) {
    this.cluster = cluster;
    this.listeners = listeners;
    this.stream = stream;
    this.rack = rack;
    node = cluster.leaderOf(stream);
    connect();
  }

  SimNode node() {
    return node;
  }

  private void connect() {
    connections.values().removeIf(open -> !open.isOpen());
    channel = connections.computeIfAbsent(node.id(), _ -> open(listeners.apply(node)));
    sessionId = 0;
    sessionEpoch = 0;
    fetch();
  }

  private EmbeddedChannel open(KafkaListener listener) {
    var opened = new EmbeddedChannel(new Ear());
    node.loop().execute(() -> listener.serve(opened));
    // With no handshake it could be kafkajs, which is served by any node and is sent nowhere.
    deliver(opened, TestKafkaListener.frame(new ApiVersionsRequestData(), 0, HANDSHAKE_ID));
    return opened;
  }

  private void fetch() {
    var request = KafkaRequests.fetch(stream, deliveries.size()).setMaxWaitMs(500).setRackId(rack);
    byte[] frame =
        TestKafkaListener.frame(
            request.setSessionId(sessionId).setSessionEpoch(sessionEpoch++), VERSION, 1);
    endAtFetch = cluster.history.of(cluster.partitionOf(stream)).answers.endOffset();
    deliver(channel, frame);
    awaitsAnswer = true;
  }

  private void deliver(EmbeddedChannel to, byte[] frame) {
    node.loop()
        .execute(
            () ->
                to.pipeline()
                    .fireChannelRead(Unpooled.wrappedBuffer(frame))
                    .fireChannelReadComplete());
  }

  /** The consumer takes no time of its own, which would count as the node's. */
  private final class Ear extends ChannelDuplexHandler {
    @Override
    public void flush(ChannelHandlerContext context) {
      context.flush();
      cluster.after(0, SimKafkaConsumer.this::look);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      context.fireChannelInactive();
      cluster.after(0, SimKafkaConsumer.this::look);
    }
  }

  private void look() {
    if (!awaitsAnswer) {
      return;
    }
    ByteBuf frame = channel.readOutbound();
    if (frame != null && frame.getInt(Integer.BYTES) == HANDSHAKE_ID) {
      frame.release();
      frame = channel.readOutbound();
    }
    awaitsAnswer = frame == null && channel.isOpen();
    if (frame != null) {
      var in = new ByteBufferAccessor(ByteBuffer.wrap(ByteBufUtil.getBytes(frame.skipBytes(4))));
      frame.release();
      assertThat(new ResponseHeaderData(in, (short) 1).correlationId()).isOne();
      take(new FetchResponseData(in, VERSION));
    } else if (!awaitsAnswer) {
      findLeader();
    }
  }

  private void take(FetchResponseData answer) {
    sessionId = answer.sessionId();
    if (answer.responses().isEmpty()) {
      fetch();
      return;
    }
    PartitionData told = answer.responses().getFirst().partitions().getFirst();
    if (told.errorCode() != 0 && !staysAtErrors) {
      findLeader();
    } else if (told.preferredReadReplica() >= 0) {
      moveTo(cluster.node(told.preferredReadReplica()));
    } else {
      assertThat(told.highWatermark()).isGreaterThanOrEqualTo(endAtFetch);
      KafkaRequests.values(told.records())
          .forEach(value -> deliveries.add(new Delivery(value, node.id(), cluster.nanos())));
      fetch();
    }
  }

  private void findLeader() {
    cluster.after(
        millis(10),
        () -> {
          SimNode leader = cluster.currentLeaderOf(cluster.partitionOf(stream));
          if (leader == null) {
            findLeader();
          } else {
            moveTo(leader);
          }
        });
  }

  private void moveTo(SimNode other) {
    moves++;
    node = other;
    connect();
  }
}
