package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.BadPacketException.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.mqtt.Conversation;
import dev.keelson.mqtt.MqttPeer;
import dev.keelson.mqtt.deliver.Interest;
import dev.keelson.mqtt.deliver.Subscriber;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.TopicFilter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.header.Header;

/**
 * Passes the packets that follow a CONNECT to their conversation. It makes the checks that Netty's
 * decoder leaves out, and keeps the client's topic aliases.
 */
final class PacketReader {

  private static final ReasonCode BAD_TOPIC =
      ReasonCode.TOPIC_INVALID.because(
          "A topic has "
              + TopicFilter.MAX_CHARS
              + " characters at most, and no control character.");

  private final Conversation conversation;
  private final PacketWriter writer;
  private Map<Long, String> aliases = Map.of();
  private long aliasBytes;

  PacketReader(Conversation conversation, PacketWriter writer) {
    this.conversation = conversation;
    this.writer = writer;
  }

  /** What the connection's fixed cost does not cover. */
  long heldBytes() {
    return aliasBytes + conversation.heldBytes();
  }

  void read(PacketCodec codec, ByteBuf packet) throws BadPacketException {
    int packetBytes = packet.readableBytes();
    var usual = new UsualPublish(packet);
    ApplicationMessage published = usual.read(codec.isVersion5());
    if (published != null) {
      conversation.publish(usual.packetId(), published, packetBytes);
      return;
    }
    MqttMessage message = codec.decode(packet);
    try {
      switch (message.fixedHeader().messageType()) {
        case PUBLISH -> publish(codec, (MqttPublishMessage) message, packetBytes);
        case PUBREL -> conversation.release(replyOf(message).messageId());
        case PUBACK -> onAcknowledged(MqttPeer.Ack.PUBACK, replyOf(message));
        case PUBREC -> onAcknowledged(MqttPeer.Ack.PUBREC, replyOf(message));
        case PUBCOMP -> onAcknowledged(MqttPeer.Ack.PUBCOMP, replyOf(message));
        case SUBSCRIBE -> {
          codec.requireSameFilters((MqttSubscribeMessage) message, packet.readerIndex(0));
          subscribe((MqttSubscribeMessage) message);
        }
        case UNSUBSCRIBE -> unsubscribe((MqttUnsubscribeMessage) message);
        case PINGREQ -> writer.pingResp();
        case DISCONNECT ->
            disconnect((MqttReasonCodeAndPropertiesVariableHeader) message.variableHeader());
        default -> require(false, "A client may not send that kind of packet now.");
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void publish(PacketCodec codec, MqttPublishMessage publish, int packetBytes)
      throws BadPacketException {
    MqttFixedHeader flags = publish.fixedHeader();
    MqttProperties properties = publish.variableHeader().properties();
    int qos = flags.qosLevel().value();
    require(qos > 0 || !flags.isDup(), ReasonCode.MALFORMED_PACKET);

    List<Header> headers = PacketProperties.headersOf(properties, MqttProperties.TOPIC_ALIAS);
    long alias = PacketProperties.number(properties, MqttProperties.TOPIC_ALIAS, -1);
    // User properties may be repeated, and come first. So most packets are spared this check.
    if (alias >= 0
        || (!headers.isEmpty() && ApplicationMessage.isReserved(headers.getLast().key()))) {
      codec.requireNothingLost(publish, packetBytes);
    }
    String topic = resolve(publish.variableHeader().topicName(), alias);
    var payload = ByteBuffer.wrap(ByteBufUtil.getBytes(publish.payload()));
    conversation.publish(
        publish.variableHeader().packetId(),
        new ApplicationMessage(topic, payload, qos, flags.isRetain(), headers),
        // The topic that an alias stands for is stored too.
        packetBytes
            + (publish.variableHeader().topicName().isEmpty() ? ByteBufUtil.utf8Bytes(topic) : 0));
  }

  private String resolve(String topic, long alias) throws BadPacketException {
    require(alias != 0 && alias <= PacketWriter.MAX_ALIASES, ReasonCode.ALIAS_INVALID);
    require(topic.length() <= TopicFilter.MAX_CHARS && TopicFilter.isPrintable(topic), BAD_TOPIC);
    if (topic.isEmpty()) {
      String known = aliases.get(alias);
      require(known != null, "The topic is empty, and no alias stands for it.");
      return requireNonNull(known);
    } else if (alias > 0) {
      aliases = aliases.isEmpty() ? new TreeMap<>() : aliases;
      aliasBytes += topic.length() - requireNonNullElse(aliases.put(alias, topic), "").length();
    }
    return topic;
  }

  private void subscribe(MqttSubscribeMessage subscribe) throws BadPacketException {
    MqttProperties properties = subscribe.idAndPropertiesVariableHeader().properties();
    PacketProperties.requireOnly(properties, id -> id == MqttProperties.SUBSCRIPTION_IDENTIFIER);
    long id = PacketProperties.number(properties, MqttProperties.SUBSCRIPTION_IDENTIFIER, -1);
    require(
        id != 0 && properties.getProperties(MqttProperties.SUBSCRIPTION_IDENTIFIER).size() <= 1,
        "Give one subscription identifier at most, and not 0.");
    var asked = new ArrayList<Interest>();
    for (MqttTopicSubscription each : subscribe.payload().topicSubscriptions()) {
      MqttSubscriptionOption options = each.option();
      var interest =
          new Interest(
              each.topicFilter(),
              filterOf(each.topicFilter()),
              options.qos().value(),
              options.isNoLocal(),
              options.isRetainAsPublished(),
              Interest.RetainedWish.values()[options.retainHandling().value()],
              (int) Math.max(0, id));
      require(
          !interest.isShared() || !interest.skipsOwn(),
          "A shared subscription cannot have No Local.");
      asked.add(interest);
    }
    require(!asked.isEmpty(), "Name a topic filter.");
    require(asked.size() <= Subscriber.MAX_SUBSCRIPTIONS, Subscriber.TOO_MANY);
    conversation.subscribe(subscribe.variableHeader().messageId(), asked);
  }

  private void unsubscribe(MqttUnsubscribeMessage unsubscribe) throws BadPacketException {
    PacketProperties.requireOnly(
        unsubscribe.idAndPropertiesVariableHeader().properties(), _ -> false);
    List<String> filters = unsubscribe.payload().topics();
    require(!filters.isEmpty(), "Name a topic filter.");
    for (String each : filters) {
      TopicFilter _ = filterOf(each);
    }
    conversation.unsubscribe(unsubscribe.variableHeader().messageId(), filters);
  }

  private static TopicFilter filterOf(String text) throws BadPacketException {
    TopicFilter filter = Interest.filterOf(text);
    require(
        filter != null,
        ReasonCode.MALFORMED_PACKET.because(
            "A topic filter is empty, or has a misplaced wildcard."));
    return requireNonNull(filter);
  }

  private void onAcknowledged(MqttPeer.Ack kind, MqttPubReplyMessageVariableHeader reply) {
    conversation.onAcknowledged(kind, reply.messageId(), reply.reasonCode() < 0);
  }

  private static MqttPubReplyMessageVariableHeader replyOf(MqttMessage message)
      throws BadPacketException {
    var reply = (MqttPubReplyMessageVariableHeader) message.variableHeader();
    PacketProperties.requireOnly(reply.properties(), id -> id == MqttProperties.REASON_STRING);
    return reply;
  }

  private void disconnect(MqttReasonCodeAndPropertiesVariableHeader header)
      throws BadPacketException {
    PacketProperties.requireOnly(
        header.properties(),
        id -> id == MqttProperties.REASON_STRING || id == MqttProperties.SESSION_EXPIRY_INTERVAL);
    conversation.disconnect(
        header.reasonCode() != 0,
        PacketProperties.number(header.properties(), MqttProperties.SESSION_EXPIRY_INTERVAL, -1));
  }
}
