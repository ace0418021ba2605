package dev.keelson.mqtt.listener;

import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.socket.ClientBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/**
 * Netty's codec for one version of MQTT, shared by a loop's connections. That codec needs a
 * pipeline, which a connection on a shard does not have. It is given only whole packets, and is
 * replaced after a bad one, so it carries nothing over from one client to the next.
 */
final class PacketCodec {
  private final MqttVersion version;
  private @Nullable EmbeddedChannel pipeline;

  PacketCodec(MqttVersion version) {
    this.version = version;
  }

  boolean isVersion5() {
    return version == MqttVersion.MQTT_5;
  }

  /** The caller must release a PUBLISH. A CONNECT sets the version of what follows. */
  MqttMessage decode(ByteBuf packet) throws BadPacketException {
    EmbeddedChannel channel = pipeline();
    channel.pipeline().fireChannelRead(packet.retain());
    MqttMessage message = (MqttMessage) channel.inboundMessages().poll();
    if (message != null
        && message.decoderResult().isSuccess()
        && !packet.isReadable()
        && channel.inboundMessages().isEmpty()) {
      return message;
    }
    ReferenceCountUtil.release(message);
    packet.skipBytes(packet.readableBytes());
    pipeline = null;
    channel.finishAndReleaseAll();
    boolean isOtherVersion =
        message != null
            && message.decoderResult().cause() instanceof MqttUnacceptableProtocolVersionException;
    throw new BadPacketException(
        isOtherVersion ? ReasonCode.UNSUPPORTED_VERSION : ReasonCode.MALFORMED_PACKET);
  }

  ByteBuf encode(MqttMessage message) {
    EmbeddedChannel channel = pipeline();
    channel.writeOutbound(message);
    return channel.readOutbound();
  }

  /**
   * Netty's decoder keeps the last of a repeated property, and ignores padding in a length. Either
   * shows as a packet that is longer than its own encoding.
   */
  void requireNothingLost(MqttMessage message, int packetBytes) throws BadPacketException {
    ByteBuf again = encode(ReferenceCountUtil.retain(message));
    boolean isSame = again.readableBytes() == packetBytes;
    again.release();
    BadPacketException.require(isSame, "A property is repeated, or a length is padded.");
  }

  /** The decoder also drops the bits of a subscription's options that are reserved. */
  void requireSameFilters(MqttSubscribeMessage subscribe, ByteBuf packet)
      throws BadPacketException {
    int filterBytes =
        subscribe.payload().topicSubscriptions().stream()
            .mapToInt(each -> 3 + ByteBufUtil.utf8Bytes(each.topicFilter()))
            .sum();
    ByteBuf again = encode(subscribe);
    int at = packet.readableBytes() - filterBytes;
    boolean isSame =
        again.readableBytes() == packet.readableBytes()
            && ByteBufUtil.equals(again, at, packet, at, filterBytes);
    again.release();
    BadPacketException.require(isSame, ReasonCode.MALFORMED_PACKET);
  }

  private EmbeddedChannel pipeline() {
    if (pipeline == null) {
      pipeline =
          new EmbeddedChannel(new MqttDecoder(PacketBuffer.MAX_PACKET_BYTES), MqttEncoder.INSTANCE);
      pipeline.config().setAllocator(ClientBuffers.INSTANCE);
      // The codec learns its version only from a CONNECT that passes through it.
      encode(MqttMessageBuilders.connect().protocolVersion(version).clientId("").build()).release();
    }
    return pipeline;
  }
}
