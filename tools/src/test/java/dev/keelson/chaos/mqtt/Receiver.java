package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.mqtt.MqttRecord.Message;
import dev.keelson.chaos.mqtt.MqttRecord.Refusal;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** A client that subscribes, and answers each delivery as the standard says. */
abstract class Receiver extends MqttClient {
  /** The session's packet ids at QoS 2 that await their PUBREL. */
  private final Set<Integer> heldIds = new HashSet<>();

  Receiver(String name, MqttVersion version, Site site) {
    super(name, version, site);
  }

  abstract void onGranted();

  abstract void onMessage(Message message, int qos, boolean isRetained);

  final void forgetSession() {
    heldIds.clear();
  }

  final void subscribe(Collection<String> filters, int qos) throws IOException {
    MqttMessageBuilders.SubscribeBuilder packet = MqttMessageBuilders.subscribe().messageId(1);
    filters.forEach(filter -> packet.addSubscription(MqttQoS.valueOf(qos), filter));
    send(packet.build());
  }

  @Override
  final void act() {}

  @Override
  final void take(MqttMessage packet) throws IOException {
    if (packet instanceof MqttPublishMessage publish) {
      takeMessage(publish);
    } else if (packet.fixedHeader().messageType() == MqttMessageType.PUBREL) {
      heldIds.remove(packetIdOf(packet));
      reply(MqttMessageType.PUBCOMP, packetIdOf(packet));
    } else if (((MqttSubAckMessage) packet)
        .payload().reasonCodes().stream().allMatch(code -> code <= 2)) {
      onGranted();
    } else {
      record.refusals.add(new Refusal(name, packet.toString(), null, history.nanos()));
      leave(Exit.HANG_UP);
    }
  }

  private void takeMessage(MqttPublishMessage packet) throws IOException {
    int qos = packet.fixedHeader().qosLevel().value();
    int packetId = packet.variableHeader().packetId();
    if (qos < 2 || heldIds.add(packetId)) {
      byte[] payload = ByteBufUtil.getBytes(packet.payload());
      Message message = Message.of(packet.variableHeader().topicName(), payload);
      onMessage(message, qos, packet.fixedHeader().isRetain());
    }
    if (qos > 0) {
      reply(qos == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC, packetId);
    }
  }
}
