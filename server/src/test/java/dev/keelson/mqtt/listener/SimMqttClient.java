package dev.keelson.mqtt.listener;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection to a simulated node's MQTT listener. */
final class SimMqttClient {
  /** What the node has charged to its port, which closes the largest holders when it is full. */
  long heldBytes;

  private final Simulation cluster;
  private final SimLoop loop;
  private final EmbeddedChannel channel = new EmbeddedChannel(new Socket());
  private final EmbeddedChannel codec =
      new EmbeddedChannel(new MqttDecoder(16 << 20), MqttEncoder.INSTANCE);
  private @Nullable MqttConnAckVariableHeader connAck;

  /** Null while the client reads everything at once. */
  private @Nullable Queue<ChannelPromise> unread;

  SimMqttClient(Simulation cluster, SimLoop loop, MqttListener listener, MqttVersion version) {
    this.cluster = cluster;
    this.loop = loop;
    codec.config().setAllocator(new UnpooledByteBufAllocator(false));
    encode(Packets.connect(version, "").build());
    loop.execute(() -> listener.serve(channel, () -> {}, bytes -> heldBytes = bytes));
  }

  byte[] encode(MqttMessage packet) {
    codec.writeOutbound(packet);
    return ByteBufUtil.getBytes(codec.readOutbound());
  }

  SimMqttClient send(MqttMessage... packets) {
    for (MqttMessage packet : packets) {
      sendBytes(encode(packet));
    }
    return this;
  }

  SimMqttClient sendBytes(byte[] bytes) {
    loop.execute(
        () -> {
          if (channel.isOpen()) {
            channel.writeInbound(Unpooled.wrappedBuffer(bytes));
          }
        });
    return this;
  }

  /** The next packet that has come, if there is one. */
  @Nullable MqttMessage poll() {
    MqttMessage packet = codec.readInbound();
    assertThat(packet == null ? null : packet.decoderResult().cause()).isNull();
    return packet;
  }

  /** Runs the simulation until the next packet has come. */
  MqttMessage packet() {
    cluster.await("a packet", () -> !codec.inboundMessages().isEmpty() || !isOpen());
    return requireNonNull(poll(), "the connection has closed");
  }

  String next() {
    return Packets.describe(packet());
  }

  MqttConnAckVariableHeader connAck() {
    if (connAck == null) {
      connAck = (MqttConnAckVariableHeader) packet().variableHeader();
    }
    return connAck;
  }

  /** Subscribes, and runs until that is granted. */
  SimMqttClient subscribe(int qos, String... filters) {
    assertThat(send(Packets.subscribe(qos, filters)).next())
        .isEqualTo("SUBACK" + (" " + qos).repeat(filters.length));
    return this;
  }

  /** Answers each message with PUBACK, until none has come for two seconds. */
  List<String> acknowledgeAll() {
    var all = new ArrayList<String>();
    while (cluster.runUntil(() -> !codec.inboundMessages().isEmpty(), Nanos.seconds(2))) {
      MqttMessage packet = packet();
      all.add(Packets.describe(packet));
      if (packet instanceof MqttPublishMessage publish) {
        send(Packets.reply(MqttMessageType.PUBACK, publish.variableHeader().packetId()));
      }
    }
    return all;
  }

  /**
   * Completes each exchange at any QoS, until it has taken {@code most} messages or nothing has
   * come for two seconds. {@code heldIds} are the session's packet ids that await their PUBREL.
   */
  List<String> take(int most, Set<Integer> heldIds) {
    var taken = new ArrayList<String>();
    while (taken.size() < most
        && cluster.runUntil(() -> !codec.inboundMessages().isEmpty(), Nanos.seconds(2))) {
      MqttMessage packet = packet();
      if (packet instanceof MqttPublishMessage publish) {
        int packetId = publish.variableHeader().packetId();
        boolean isOnce = publish.fixedHeader().qosLevel() == MqttQoS.EXACTLY_ONCE;
        if (!isOnce || heldIds.add(packetId)) {
          taken.add(Packets.describe(packet));
        }
        send(Packets.reply(isOnce ? MqttMessageType.PUBREC : MqttMessageType.PUBACK, packetId));
      } else {
        assertThat(Packets.describe(packet)).startsWith("PUBREL");
        int packetId = ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId();
        heldIds.remove(packetId);
        send(Packets.reply(MqttMessageType.PUBCOMP, packetId));
      }
    }
    return taken;
  }

  List<String> takeAll() {
    return take(Integer.MAX_VALUE, new HashSet<>());
  }

  /** Sends DISCONNECT, and runs until the session has been saved. */
  void leave() {
    send(MqttMessage.DISCONNECT).soon();
  }

  /** All that comes until the node closes the connection. */
  List<String> untilClosed() {
    cluster.await("the connection to close", () -> !isOpen());
    return received();
  }

  /** All that comes in a second. */
  List<String> soon() {
    cluster.runFor(Nanos.seconds(1));
    return received();
  }

  /** All that has come. */
  List<String> received() {
    var all = new ArrayList<String>();
    for (MqttMessage packet; (packet = poll()) != null; ) {
      all.add(Packets.describe(packet));
    }
    return all;
  }

  boolean isOpen() {
    return channel.isOpen() && !loop.isDead();
  }

  boolean isBeingRead() {
    return channel.config().isAutoRead();
  }

  /** From now on, a write ends only with {@link #readOne}. */
  void readSlowly() {
    unread = new ArrayDeque<>();
  }

  void readOne() {
    loop.execute(
        () -> Stream.ofNullable(requireNonNull(unread).poll()).forEach(ChannelPromise::trySuccess));
  }

  void hangUp() {
    loop.execute(channel::close);
  }

  private final class Socket extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise written) {
      var bytes = (ByteBuf) message;
      codec.writeInbound(Unpooled.copiedBuffer(bytes));
      bytes.release();
      if (unread == null) {
        written.setSuccess();
      } else {
        unread.add(written);
      }
    }
  }
}
