package dev.keelson.mqtt.listener;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UsualPublishTest {
  private static final int PACKETS = 30_000;

  @ParameterizedTest
  @EnumSource(names = {"MQTT_3_1_1", "MQTT_5"})
  void ofDamagedPacketsItTakesOnlyThoseThatNettyReadsAlike(MqttVersion version)
      throws BadPacketException {
    var codec = new PacketCodec(version);
    ByteBuf encoded = codec.encode(Packets.numbered("scans/7", "left the depot", 1, 12));
    byte[] sound = ByteBufUtil.getBytes(encoded);
    encoded.release();
    var random = new SplittableRandom(1);
    assertThat(isTakenAsNettyWould(codec, sound)).isTrue();

    int taken = 0;
    for (int i = 0; i < PACKETS; i++) {
      byte[] bytes =
          Arrays.copyOf(sound, i % 3 == 0 ? random.nextInt(2, sound.length) : sound.length);
      for (int left = random.nextInt(3); left > 0; left--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(1 << random.nextInt(9));
      }
      bytes[0] ^= (byte) (i % 5 == 0 ? random.nextInt(16) : 0);
      bytes[1] = (byte) (bytes.length - 2);
      taken += isTakenAsNettyWould(codec, bytes) ? 1 : 0;
    }

    assertThat(taken).isBetween(PACKETS / 10, PACKETS * 9 / 10);
  }

  private static boolean isTakenAsNettyWould(PacketCodec codec, byte[] bytes)
      throws BadPacketException {
    ByteBuf packet = Unpooled.wrappedBuffer(bytes);
    var usual = new UsualPublish(packet);
    ApplicationMessage read = usual.read(codec.isVersion5());
    assertThat(packet.readableBytes()).isEqualTo(bytes.length);
    if (read == null) {
      return false;
    }
    var decoded = (MqttPublishMessage) codec.decode(packet);
    MqttFixedHeader flags = decoded.fixedHeader();
    assertThat(usual.packetId()).isEqualTo(decoded.variableHeader().packetId());
    assertThat(read)
        .isEqualTo(
            new ApplicationMessage(
                decoded.variableHeader().topicName(),
                ByteBuffer.wrap(ByteBufUtil.getBytes(decoded.payload())),
                flags.qosLevel().value(),
                flags.isRetain(),
                PacketProperties.headersOf(decoded.variableHeader().properties(), -1)));
    assertThat(TopicFilter.isTopic(read.topic())).isTrue();
    assertThat(read.qos() == 0 && flags.isDup()).isFalse();
    decoded.release();
    return true;
  }
}
