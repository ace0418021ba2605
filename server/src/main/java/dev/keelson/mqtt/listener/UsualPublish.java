package dev.keelson.mqtt.listener;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * Reads the packet that devices send nearly all the time: a valid PUBLISH whose text is printable
 * ASCII, with at most 127 bytes of user properties and no others. Netty's decoder makes dozens of
 * objects for that (journal/devices-speed.md). This class refuses nothing. It leaves every other
 * packet, good or bad, to that decoder.
 */
final class UsualPublish {
  private static final int RETAIN = 1;
  private static final int DUP = 8;

  private final ByteBuf packet;
  private int at;
  private int packetId = -1;

  /** {@code packet} is exactly one packet. Its indexes are left as they are. */
  UsualPublish(ByteBuf packet) {
    this.packet = packet;
    at = packet.readerIndex();
  }

  /** Known after {@link #read}. It is -1 at QoS 0. */
  int packetId() {
    return packetId;
  }

  /** Null for any other packet. */
  @Nullable ApplicationMessage read(boolean isVersion5) {
    int first = packet.getUnsignedByte(at++);
    int qos = (first >> 1) & 3;
    if (first >> 4 != MqttMessageType.PUBLISH.value()
        || qos == 3
        || (qos == 0 && (first & DUP) != 0)) {
      return null;
    }
    while (packet.getByte(at++) < 0) {
      // PacketBuffer has read and checked the length.
    }
    int end = packet.writerIndex();
    String topic = text(end);
    if (topic == null || topic.length() > TopicFilter.MAX_CHARS || !TopicFilter.isTopic(topic)) {
      return null;
    }
    if (qos > 0 && (packetId = twoBytes(end)) <= 0) {
      return null;
    }
    List<Header> headers = isVersion5 ? userProperties() : List.of();
    return headers == null
        ? null
        : new ApplicationMessage(
            topic, ByteBuffer.wrap(take(end - at)), qos, (first & RETAIN) != 0, headers);
  }

  private @Nullable List<Header> userProperties() {
    // A length above 127 goes on in another byte, and so its first is negative.
    int length = at < packet.writerIndex() ? packet.getByte(at++) : -1;
    int end = at + length;
    if (length < 0 || end > packet.writerIndex()) {
      return null;
    }
    var headers = new ArrayList<Header>(length == 0 ? 0 : 2);
    while (at < end) {
      String name = packet.getByte(at++) == MqttProperties.USER_PROPERTY ? text(end) : null;
      byte[] value = name == null || ApplicationMessage.isReserved(name) ? null : ascii(end);
      if (value == null) {
        return null;
      }
      headers.add(new RecordHeader(name, value));
    }
    return headers;
  }

  private @Nullable String text(int end) {
    byte[] bytes = ascii(end);
    return bytes == null ? null : new String(bytes, ISO_8859_1);
  }

  private byte @Nullable [] ascii(int end) {
    int length = twoBytes(end);
    if (length < 0 || length > end - at) {
      return null;
    }
    byte[] bytes = take(length);
    for (byte each : bytes) {
      if (each < ' ' || each > '~') {
        return null;
      }
    }
    return bytes;
  }

  /** -1 if fewer are left before {@code end}. */
  private int twoBytes(int end) {
    at += Short.BYTES;
    return at > end ? -1 : packet.getUnsignedShort(at - Short.BYTES);
  }

  private byte[] take(int length) {
    var bytes = new byte[length];
    packet.getBytes(at, bytes);
    at += length;
    return bytes;
  }
}
