package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.loop.Nanos;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device that retains {@code TOPIC N on} in its Nth connection, whose will is {@code TOPIC N
 * over}. So its messages belong in alphabetical order. It breaks its connections at random, and
 * leaves some open behind it.
 */
final class SimBeacon {
  enum Mood {
    RESTLESS,
    STAYING,
    DEAD
  }

  final String topic;

  /** Those of the connections that were accepted. */
  final List<String> wills = new ArrayList<>();

  final List<String> acknowledged = new ArrayList<>();
  Mood mood = Mood.RESTLESS;

  private final SimMqtt mqtt;
  private final Dice dice;
  private @Nullable SimMqttClient client;
  private int connections;
  private long beganNanos;

  SimBeacon(SimMqtt mqtt, String topic) {
    this.mqtt = mqtt;
    this.topic = topic;
    dice = new Dice(mqtt.cluster.scheduler.newRandom());
    step();
  }

  boolean isOnline() {
    return client != null && client.isOpen() && acknowledged.contains(state("on"));
  }

  String state(String word) {
    return "%s %05d %s".formatted(topic, connections, word);
  }

  private void step() {
    mqtt.cluster.after(dice.scaled(Nanos.millis(1), Nanos.millis(100)), this::step);
    SimNode node = dice.pick(mqtt.cluster.nodes());
    if (client != null) {
      goOn(client);
    } else if (mood != Mood.DEAD && node.isRunning()) {
      connections++;
      beganNanos = mqtt.cluster.nanos();
      client = mqtt.attempt(node.id(), connect());
    }
  }

  private MqttConnectMessage connect() {
    return (dice.chance(0.5) ? Packets.resume(MQTT_5, topic) : Packets.connect(MQTT_5, topic))
        .willFlag(true)
        .willTopic(topic)
        .willMessage(state("over").getBytes(UTF_8))
        .willRetain(true)
        .build();
  }

  private void goOn(SimMqttClient current) {
    for (String packet : current.received()) {
      if (packet.equals("CONNACK")) {
        wills.add(state("over"));
        current.send(
            Packets.message(topic, state("on"), 0, 0).retained(true).build(),
            Packets.message(topic, state("on"), dice.chance(0.5) ? 1 : 2, 1)
                .retained(true)
                .build());
      } else if (packet.equals("PUBACK 1") || packet.equals("PUBREC 1")) {
        acknowledged.add(state("on"));
      }
    }
    boolean mayGiveUp =
        wills.contains(state("over")) || mqtt.cluster.nanos() - beganNanos > Nanos.seconds(3);
    if (mood == Mood.DEAD
        || !current.isOpen()
        || (mood == Mood.RESTLESS && mayGiveUp && dice.chance(0.05))) {
      if (mood == Mood.DEAD || dice.chance(0.7)) {
        current.hangUp();
      }
      client = null;
    }
  }
}
