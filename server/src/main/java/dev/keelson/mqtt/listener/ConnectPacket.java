package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.BadPacketException.require;
import static dev.keelson.mqtt.listener.PacketProperties.number;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.mqtt.Conversation;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.TopicFilter;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.nio.ByteBuffer;
import java.util.Set;

/**
 * What a CONNECT asks for, once it has been checked. It has no credential, so it can be kept.
 *
 * @param wantsReasons whether acknowledgments may have a sentence beside their code
 */
record ConnectPacket(
    boolean isVersion5,
    Conversation.Opening opening,
    int keepAliveSeconds,
    long maxPacketBytes,
    boolean wantsReasons) {
  /** Room for a token and a will. */
  static final int MAX_BYTES = 32 << 10;

  private static final int MAX_CLIENT_ID_CHARS = 256;
  private static final int SHORT_WILL_BYTES = 512;

  private static final Set<Integer> PROPERTIES =
      Set.of(
          MqttProperties.SESSION_EXPIRY_INTERVAL,
          MqttProperties.RECEIVE_MAXIMUM,
          MqttProperties.MAXIMUM_PACKET_SIZE,
          MqttProperties.TOPIC_ALIAS_MAXIMUM,
          MqttProperties.REQUEST_RESPONSE_INFORMATION,
          MqttProperties.REQUEST_PROBLEM_INFORMATION);

  /** Stands in until a CONNECT has been checked, so that a refusal can be written. */
  static ConnectPacket unread(boolean isVersion5) {
    return new ConnectPacket(
        isVersion5, new Conversation.Opening("", true, 0, 0, null, 0), 0, Long.MAX_VALUE, true);
  }

  /** Looks at a CONNECT's bytes, since even a malformed one is answered in its own version. */
  static boolean claimsVersion5(ByteBuf packet) {
    int nameAt = packet.getByte(1) >= 0 ? 2 : packet.getByte(2) >= 0 ? 3 : 4;
    int levelAt = nameAt + Short.BYTES + MqttVersion.MQTT_5.protocolName().length();
    return levelAt < packet.readableBytes()
        && packet.getByte(levelAt) == MqttVersion.MQTT_5.protocolLevel();
  }

  static ConnectPacket of(MqttConnectMessage connect) throws BadPacketException {
    MqttConnectVariableHeader header = connect.variableHeader();
    MqttProperties properties = header.properties();
    boolean isVersion5 = header.version() == MqttVersion.MQTT_5.protocolLevel();
    String clientId = connect.payload().clientIdentifier();
    require(
        header.version() != MqttVersion.MQTT_3_1.protocolLevel(), ReasonCode.UNSUPPORTED_VERSION);
    require(
        header.isWillFlag()
            ? header.willQos() <= 2
            : header.willQos() == 0 && !header.isWillRetain(),
        ReasonCode.MALFORMED_PACKET);
    require(
        isVersion5 || header.hasUserName() || !header.hasPassword(), ReasonCode.MALFORMED_PACKET);
    require(
        properties.getProperty(MqttProperties.AUTHENTICATION_METHOD) == null,
        ReasonCode.BAD_AUTHENTICATION_METHOD);
    PacketProperties.requireOnly(properties, PROPERTIES::contains);
    long maxPacketBytes = number(properties, MqttProperties.MAXIMUM_PACKET_SIZE, Long.MAX_VALUE);
    int window = (int) number(properties, MqttProperties.RECEIVE_MAXIMUM, 0xffff);
    long wantsReasons = number(properties, MqttProperties.REQUEST_PROBLEM_INFORMATION, 1);
    require(
        maxPacketBytes > 0
            && wantsReasons <= 1
            && window > 0
            && number(properties, MqttProperties.REQUEST_RESPONSE_INFORMATION, 0) <= 1,
        "A property is out of range.");
    require(
        clientId.length() <= MAX_CLIENT_ID_CHARS
            && (isVersion5 || header.isCleanSession() || !clientId.isEmpty()),
        ReasonCode.CLIENT_ID_INVALID.because(
            "A client id has 1 to " + MAX_CLIENT_ID_CHARS + " characters."));

    require(clientId.indexOf(SessionName.SEPARATOR) < 0, ReasonCode.MALFORMED_PACKET);
    long expirySeconds =
        isVersion5 || header.isCleanSession()
            ? number(properties, MqttProperties.SESSION_EXPIRY_INTERVAL, 0)
            : Conversation.MAX_EXPIRY_SECONDS;
    long willDelaySeconds =
        number(connect.payload().willProperties(), MqttProperties.WILL_DELAY_INTERVAL, 0);
    var opening =
        new Conversation.Opening(
            clientId,
            header.isCleanSession(),
            expirySeconds,
            window,
            header.isWillFlag() ? willOf(connect) : null,
            willDelaySeconds);
    return new ConnectPacket(
        isVersion5, opening, header.keepAliveTimeSeconds(), maxPacketBytes, wantsReasons == 1);
  }

  private static ApplicationMessage willOf(MqttConnectMessage connect) throws BadPacketException {
    MqttConnectPayload payload = connect.payload();
    String topic = requireNonNullElse(payload.willTopic(), "");
    require(
        TopicFilter.isTopic(topic) && topic.length() <= TopicFilter.MAX_CHARS,
        ReasonCode.TOPIC_INVALID.because(
            "The will's topic is empty, is too long, or has a wildcard."));
    return new ApplicationMessage(
        topic,
        ByteBuffer.wrap(payload.willMessageInBytes()),
        connect.variableHeader().willQos(),
        connect.variableHeader().isWillRetain(),
        PacketProperties.headersOf(payload.willProperties(), MqttProperties.WILL_DELAY_INTERVAL));
  }

  /** A will is kept as it came, and sealed. The connection's fixed cost covers a short one. */
  long heldBytes() {
    return opening.will() == null
        ? 0
        : 2L * Math.max(0, opening.will().weightBytes() - SHORT_WILL_BYTES);
  }
}
