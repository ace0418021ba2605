package dev.keelson.mqtt.listener;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.sim.PortFuzzing;
import dev.keelson.sim.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;

/** Whatever a client sends, the node does not fail, allocates little, and keeps nothing of it. */
@Tag("long")
public class MqttFuzzTest extends PortFuzzing {
  // An input's first byte says what precedes the rest.
  private static final byte NOTHING = 0;
  private static final byte VERSION_3 = 1;
  private static final byte VERSION_5 = 2;

  private static final int MUTANTS_EACH = 40;
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;

  /** A new node takes far longer than an input, and one that is kept for ever fills the heap. */
  private static final int INPUTS_PER_NODE = 200;

  private @Nullable SimMqtt node;
  private int inputs;

  public MqttFuzzTest() {
    super(MUTANTS_EACH, MAX_ALLOCATED_BYTES);
  }

  private SimMqtt node() {
    if (node == null || ++inputs % INPUTS_PER_NODE == 0) {
      node =
          new SimMqtt(
              Simulation.ofNodes(1).withStream("scans"),
              new MqttSettings(TopicMap.DEFAULT, 0),
              16 << 20);
      node.connect(1, Packets.connect(MqttVersion.MQTT_5, "first").build()).hangUp();
    }
    return node;
  }

  @Override
  protected long bytesAllocatedFor(byte[] input) {
    SimMqtt mqtt = node();
    SimMqttClient bystander = mqtt.connect(1);
    SimMqttClient client =
        input[0] == NOTHING
            ? mqtt.open(mqtt.cluster.node(1), MqttVersion.MQTT_5)
            : mqtt.connect(1, Packets.resume(versionOf(input[0]), "truck-" + inputs).build());
    long allocatedBefore = allocatedBytes();

    int middle = (input.length + 1) / 2;
    client
        .sendBytes(Arrays.copyOfRange(input, 1, middle))
        .sendBytes(Arrays.copyOfRange(input, middle, input.length));
    mqtt.cluster.runFor(Nanos.millis(100));
    client.hangUp();
    assertThat(bystander.send(Packets.publish("scans/1", "fine", 1, 1)).next())
        .isEqualTo("PUBACK 1");
    bystander.hangUp();

    MqttListener listener = mqtt.listenerOf(mqtt.cluster.node(1));
    mqtt.cluster.await(
        "all memory to come back",
        () ->
            listener.openConnections() == 0
                && listener.broker.sources().memory().usedBytes() == 0
                && listener.broker.sources().feeds().memory().usedBytes() == 0
                && listener.largePackets.usedBytes() == 0
                && listener.largeDeliveries.usedBytes() == 0
                && listener.broker.publishMemory().usedBytes() == 0);
    return allocatedBytes() - allocatedBefore;
  }

  private static MqttVersion versionOf(byte kind) {
    return kind == VERSION_3 ? MqttVersion.MQTT_3_1_1 : MqttVersion.MQTT_5;
  }

  @Override
  protected List<byte[]> seeds() {
    var seeds = new ArrayList<byte[]>();
    for (byte kind : new byte[] {VERSION_3, VERSION_5}) {
      MqttVersion version = versionOf(kind);
      MqttProperties properties = Packets.pairs("unit", "kg");
      properties.add(
          new MqttProperties.IntegerProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, 9));
      properties.add(
          new MqttProperties.StringProperty(MqttProperties.RESPONSE_TOPIC, "scans/back"));
      properties.add(
          new MqttProperties.BinaryProperty(MqttProperties.CORRELATION_DATA, new byte[3]));
      MqttConnectMessage connect =
          Packets.resume(version, "truck")
              .username("u")
              .password(new byte[2])
              .willFlag(true)
              .willTopic("scans/gone")
              .willMessage(new byte[2])
              .willProperties(properties)
              .build();
      MqttSubscribeMessage subscribe =
          MqttMessageBuilders.subscribe()
              .messageId(1)
              .addSubscription(MqttQoS.EXACTLY_ONCE, "scans/+")
              .build();
      seeds.add(seed(NOTHING, version, connect, Packets.publish("scans/7", "a", 1, 1)));
      seeds.add(
          seed(
              kind,
              version,
              Packets.numbered("scans/7", "a", 1, 0),
              MqttMessage.PINGREQ,
              MqttMessage.DISCONNECT));
      seeds.add(
          seed(
              kind,
              version,
              Packets.publish("scans/7", "a", 2, 1),
              Packets.reply(MqttMessageType.PUBREL, 1)));
      seeds.add(
          seed(
              kind,
              version,
              Packets.message("scans/7", "a", 0, 0)
                  .properties(Packets.number(MqttProperties.TOPIC_ALIAS, 1))
                  .build()));
      seeds.add(
          seed(
              kind,
              version,
              Packets.message("scans/7", "a", 1, 1).retained(true).properties(properties).build(),
              subscribe,
              Packets.reply(MqttMessageType.PUBACK, 1),
              MqttMessageBuilders.unsubscribe().messageId(2).addTopicFilter("scans/+").build()));
    }
    return seeds;
  }

  private byte[] seed(byte kind, MqttVersion version, MqttMessage... packets) {
    var out = new ByteArrayOutputStream();
    out.write(kind);
    var codec = new PacketCodec(version);
    for (MqttMessage packet : packets) {
      ByteBuf bytes = codec.encode(packet);
      out.writeBytes(ByteBufUtil.getBytes(bytes));
      bytes.release();
    }
    return out.toByteArray();
  }
}
