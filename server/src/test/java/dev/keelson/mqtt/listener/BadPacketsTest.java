package dev.keelson.mqtt.listener;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each way of breaking the protocol gets its error, and disturbs no other client. */
class BadPacketsTest {
  private final Simulation cluster = Simulation.ofNodes(1).withStream("s");
  private final SimMqtt mqtt = new SimMqtt(cluster);

  private static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a second CONNECT, 10 0d 0004 4d515454 05 02 0000 00 0000, 82",
    "an empty topic, 30 03 0000 00, 82",
    "a wildcard in a topic, 30 04 0001 23 00, 81",
    "a topic that is not UTF-8, 30 04 0001 ff 00, 81",
    "a topic that runs past its packet, 30 04 0009 73 00, 81",
    "QoS 3, 36 06 0001 73 0001 00, 81",
    "DUP at QoS 0, 38 04 0001 73 00, 81",
    "packet id 0, 32 06 0001 73 0000 00, 81",
    "a padded length, 30 8400 0001 73 00, 81",
    "a length of five bytes, 30 ffffffff01, 81",
    "a length past the limit, 30 ffffff7f, 95",
    "topic alias 0, 30 07 0001 73 03 230000, 94",
    "a topic alias past the limit, 30 07 0001 73 03 230011, 94",
    "a topic alias that was never set, 30 06 0000 03 230001, 82",
    "a repeated property, 30 08 0001 73 04 0101 0101, 82",
    "a misplaced property, 30 09 0001 73 05 1100000001, 81",
    "a reserved user property, 30 0f 0001 73 0b 26 0006 6d7174742e78 0000, 82",
    "an empty SUBSCRIBE, 82 03 0001 00, 82",
    "a misplaced wildcard, 82 09 0001 00 0003 232f61 00, 81",
    "a reserved bit among a filter's options, 82 07 0001 00 0001 61 40, 81",
    "subscription identifier 0, 82 09 0001 02 0b00 0001 61 00, 82",
    "an empty UNSUBSCRIBE, a2 03 0001 00, 82",
    "a line break in a topic, 30 06 0003 732f0a 00, 90",
    "a PINGREQ with a body, c0 01 00, 81",
    "a server's packet, d0 00, 82",
    "packet type 0, 00 00, 81",
    "an expiry interval that begins at DISCONNECT, e0 07 00 05 1100000001, 82",
  })
  void aBadPacketEndsOnlyItsOwnConnection(String what, String hex, String reason) {
    // Enough of them for one to share the offender's shard, and so its decoder.
    List<SimMqttClient> bystanders = IntStream.range(0, 8).mapToObj(_ -> mqtt.connect(1)).toList();

    assertThat(mqtt.connect(1).sendBytes(bytes(hex)).untilClosed())
        .as(what)
        .containsExactly("DISCONNECT 0x" + reason);

    assertThat(bystanders)
        .allMatch(each -> each.send(Packets.publish("s", "fine", 1, 1)).next().equals("PUBACK 1"));
    assertThat(mqtt.values("s")).containsOnly("fine");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a PUBLISH, 30 03 0001 73, ''",
    "an HTTP request, 474554202f20485454502f312e310d0a, ''",
    "a CONNECT past the limit, 10 ffff7f, ''",
    "MQTT 3.1, 10 0f 0006 4d5149736470 03 02 0000 0001 61, CONNACK 0x01",
    "MQTT 6, 10 0c 0004 4d515454 06 02 0000 0000, CONNACK 0x01",
    "a lasting session with no id, 10 0c 0004 4d515454 04 00 0000 0000, CONNACK 0x02",
    "the reserved flag, 10 0c 0004 4d515454 04 03 0000 0000, ''",
    "a will's QoS with no will, 10 0d 0004 4d515454 05 0a 0000 00 0000, CONNACK 0x81",
    "a receive maximum of 0, 10 10 0004 4d515454 05 02 0000 03 210000 0000, CONNACK 0x82",
    "a repeated property, 10 13 0004 4d515454 05 02 0000 06 210001 210001 0000, CONNACK 0x82",
    "an authentication method, 10 11 0004 4d515454 05 02 0000 04 15000178 0000, CONNACK 0x8c",
  })
  void aBadFirstPacketIsRefused(String what, String hex, String answer) {
    SimMqttClient client =
        mqtt.open(
            cluster.node(1), hex.contains("54 05") ? MqttVersion.MQTT_5 : MqttVersion.MQTT_3_1_1);

    assertThat(String.join("", client.sendBytes(bytes(hex)).soon())).as(what).isEqualTo(answer);
    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void aSocketThatNeverConnectsIsClosed() {
    SimMqttClient client = mqtt.open(cluster.node(1), MqttVersion.MQTT_5).sendBytes(bytes("10 7f"));

    for (int second = 0; second < 11; second++) {
      client.sendBytes(new byte[1]).soon();
    }

    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void largePacketsThatAreLeftUnfinishedGiveWayToOneThatIsWhole() {
    for (int i = 0; i < 10; i++) {
      mqtt.connect(1).sendBytes(bytes("30 80803f 0001 73 00"));
    }

    SimMqttClient client = mqtt.connect(1);
    byte[] packet = client.encode(Packets.publish("s", "m".repeat(900_000), 1, 1));
    client.sendBytes(Arrays.copyOf(packet, 100)).soon();
    assertThat(mqtt.listenerOf(cluster.node(1)).largePackets.usedBytes())
        .isLessThan(SimMqtt.BUFFER_BYTES + PacketBuffer.MAX_PACKET_BYTES);
    assertThat(client.isBeingRead()).isFalse();
    cluster.await("room for the packet", client::isBeingRead);

    assertThat(client.sendBytes(Arrays.copyOfRange(packet, 100, packet.length)).next())
        .isEqualTo("PUBACK 1");
  }
}
