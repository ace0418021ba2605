package dev.keelson.mqtt.listener;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimNode;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A device that follows the protocol through any fault: it connects again, through any node, and
 * sends again what is unanswered. It loses some of the last answers of a connection, as a real
 * network would, and leaves some connections open when it gives them up.
 */
final class SimTruck {
  /** How it publishes. */
  enum Mode {
    QOS_1,
    NUMBERED,
    QOS_2
  }

  private static final int WINDOW = 5;

  /** So few that they are soon used again. */
  private static final int PACKET_IDS = 7;

  private static final long STEP_NANOS = Nanos.millis(7);
  private static final long PATIENCE_NANOS = Nanos.seconds(3);

  private record Sent(int number, boolean isReceived) {}

  final String name;
  final Mode mode;

  /**
   * What its subscription to all the trucks' topics has brought, once repeats at QoS 2 are dropped.
   */
  final List<String> received = new ArrayList<>();

  private final Set<Integer> awaitingRelease = new HashSet<>();
  private final SimMqtt mqtt;
  private final MqttVersion version;
  private final RandomGenerator random;
  private final SequencedMap<Integer, Sent> unfinished = new LinkedHashMap<>();
  private @Nullable SimMqttClient client;
  private boolean isAccepted;
  private boolean hasSession;
  private boolean isSubscribed;
  private boolean isCalm = true;
  private boolean isAway;
  private int packetsPerStep = Integer.MAX_VALUE;
  private long heardNanos;
  private int published;

  SimTruck(SimMqtt mqtt, String name, Mode mode, MqttVersion version) {
    this.mqtt = mqtt;
    this.name = name;
    this.mode = mode;
    this.version = version;
    random = mqtt.cluster.scheduler.newRandom();
    step();
  }

  /** While it is calm it publishes nothing new, and drops no connection of its own accord. */
  void setCalm(boolean value) {
    isCalm = value;
  }

  /** While it is away it has no connection. */
  void setAway(boolean value) {
    isAway = value;
  }

  /** It then reads more slowly than the trucks publish. */
  void setSlow(boolean value) {
    packetsPerStep = value ? 1 : Integer.MAX_VALUE;
  }

  boolean isSubscribed() {
    return isSubscribed;
  }

  boolean isDone() {
    return unfinished.isEmpty();
  }

  List<String> published() {
    return IntStream.range(0, published).mapToObj(number -> name + " " + number).toList();
  }

  private void step() {
    mqtt.cluster.after(STEP_NANOS, this::step);
    long nowNanos = mqtt.cluster.nanos();
    if (client == null) {
      SimNode node = mqtt.cluster.nodes().get(random.nextInt(mqtt.cluster.nodes().size()));
      client =
          !isAway && node.isRunning() && random.nextInt(10) == 0
              ? mqtt.attempt(node.id(), Packets.resume(version, name).build())
              : null;
      isAccepted = false;
      heardNanos = nowNanos;
    } else if (!client.isOpen()
        || isAway
        || nowNanos - heardNanos > PATIENCE_NANOS
        || (!isCalm && random.nextInt(400) == 0)) {
      if (!isAccepted || random.nextBoolean()) {
        client.hangUp();
      }
      client = null;
    } else {
      int left = packetsPerStep;
      for (MqttMessage packet;
          left-- > 0 && (packet = client.poll()) != null;
          heardNanos = nowNanos) {
        onPacket(client, packet);
      }
      int packetId = 1 + published % PACKET_IDS;
      if (isAccepted
          && !isCalm
          && unfinished.size() < WINDOW
          && !unfinished.containsKey(packetId)
          && random.nextInt(3) == 0) {
        unfinished.put(packetId, new Sent(published++, false));
        send(client, packetId);
      } else if (isAccepted && unfinished.isEmpty() && random.nextInt(20) == 0) {
        client.send(MqttMessage.PINGREQ);
      }
    }
  }

  private void onPacket(SimMqttClient from, MqttMessage packet) {
    if (packet instanceof MqttConnAckMessage connAck
        && connAck.variableHeader().connectReturnCode().byteValue() == 0) {
      assertThat(connAck.variableHeader().isSessionPresent() || !hasSession)
          .as("the session is kept")
          .isTrue();
      hasSession = true;
      isAccepted = true;
      unfinished.keySet().forEach(packetId -> send(from, packetId));
      if (!isSubscribed) {
        from.send(Packets.subscribe(mode == Mode.QOS_2 ? 2 : 1, "scans/+"));
      }
    } else if (packet instanceof MqttSubAckMessage) {
      isSubscribed = true;
    } else if (packet instanceof MqttPublishMessage publish) {
      int packetId = publish.variableHeader().packetId();
      boolean isOnce = publish.fixedHeader().qosLevel() == MqttQoS.EXACTLY_ONCE;
      if (!isOnce || awaitingRelease.add(packetId)) {
        received.add(publish.payload().toString(UTF_8));
      }
      from.send(Packets.reply(isOnce ? MqttMessageType.PUBREC : MqttMessageType.PUBACK, packetId));
    } else if (packet.fixedHeader().messageType() == MqttMessageType.PUBREL) {
      int packetId = ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId();
      awaitingRelease.remove(packetId);
      from.send(Packets.reply(MqttMessageType.PUBCOMP, packetId));
    } else if (packet.variableHeader() instanceof MqttPubReplyMessageVariableHeader reply) {
      int packetId = reply.messageId();
      MqttMessageType type = packet.fixedHeader().messageType();
      assertThat(reply.reasonCode() == 0 || type == MqttMessageType.PUBCOMP)
          .as(Packets.describe(packet))
          .isTrue();
      if (type == MqttMessageType.PUBREC) {
        unfinished.put(packetId, new Sent(requireNonNull(unfinished.get(packetId)).number(), true));
        send(from, packetId);
      } else {
        requireNonNull(unfinished.remove(packetId));
      }
    }
  }

  private void send(SimMqttClient to, int packetId) {
    Sent sent = requireNonNull(unfinished.get(packetId));
    String topic = "scans/" + name;
    String text = name + " " + sent.number();
    to.send(
        switch (mode) {
          case QOS_1 -> Packets.publish(topic, text, 1, packetId);
          case NUMBERED -> Packets.numbered(topic, text, packetId, sent.number());
          case QOS_2 ->
              sent.isReceived()
                  ? Packets.reply(MqttMessageType.PUBREL, packetId)
                  : Packets.publish(topic, text, 2, packetId);
        });
  }
}
