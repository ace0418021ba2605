package dev.keelson.chaos.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.peer.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One TCP connection, which tells of each packet in either direction. */
final class Wire {
  private static final int CONNECT_MILLIS = 1_000;
  private static final int POLL_MILLIS = 50;

  private final Socket socket = new Socket();
  private final EmbeddedChannel codec =
      new EmbeddedChannel(new MqttDecoder(), MqttEncoder.INSTANCE);
  private final byte[] buffer = new byte[8_192];
  private final Consumer<String> trace;

  Wire(Address node, Consumer<String> trace) throws IOException {
    this.trace = trace;
    codec.config().setAllocator(new UnpooledByteBufAllocator(false, true));
    socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(POLL_MILLIS);
  }

  void send(MqttMessage packet) throws IOException {
    trace.accept("> " + describe(packet));
    codec.writeOutbound(packet);
    socket.getOutputStream().write(ByteBufUtil.getBytes(codec.readOutbound()));
  }

  /** Null if no packet comes in a moment. */
  @Nullable MqttMessage poll() throws IOException {
    if (codec.inboundMessages().isEmpty()) {
      try {
        int length = socket.getInputStream().read(buffer);
        if (length < 0) {
          throw new EOFException("the node has closed the connection");
        }
        codec.writeInbound(Unpooled.copiedBuffer(buffer, 0, length));
      } catch (SocketTimeoutException silence) {
        return null;
      }
    }
    MqttMessage packet = codec.readInbound();
    if (packet != null && packet.decoderResult().isFailure()) {
      throw new IllegalStateException("a node sent no MQTT", packet.decoderResult().cause());
    } else if (packet != null) {
      trace.accept("< " + describe(packet));
    }
    return packet;
  }

  void close() {
    trace.accept("closed");
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String describe(MqttMessage packet) {
    return packet.fixedHeader().messageType()
        + switch (packet.variableHeader()) {
          case MqttPublishVariableHeader header ->
              " %d qos%d%s%s %s"
                  .formatted(
                      header.packetId(),
                      packet.fixedHeader().qosLevel().value(),
                      packet.fixedHeader().isDup() ? " dup" : "",
                      packet.fixedHeader().isRetain() ? " retain" : "",
                      ((ByteBuf) packet.payload()).toString(UTF_8));
          case MqttPubReplyMessageVariableHeader reply ->
              " " + reply.messageId() + " code " + Byte.toUnsignedInt(reply.reasonCode());
          case MqttMessageIdVariableHeader header -> " " + header.messageId();
          case MqttConnAckVariableHeader header ->
              " " + header.connectReturnCode() + " session " + header.isSessionPresent();
          case MqttReasonCodeAndPropertiesVariableHeader header ->
              " code " + Byte.toUnsignedInt(header.reasonCode());
          case null, default -> "";
        };
  }
}
