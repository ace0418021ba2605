package dev.keelson.mqtt.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.door.Numbering;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.record.Home;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class UnreleasedTest {
  private final SessionName session = new SessionName("", "truck");
  private final Unreleased unreleased = new Unreleased(new SpareProducers());
  private final Random random = new Random(1);

  @Test
  void aTicketOfLevel5FitsARepeatWithOrWithoutItsMark() {
    ApplicationMessage marked =
        new ApplicationMessage("/scans", ByteBuffer.allocate(1), 2, false, List.of())
            .with(ApplicationMessage.SESSION, session.mark())
            .with(ApplicationMessage.TOPIC, "/scans");
    var old = new CRC32C();
    old.update(marked.with(ApplicationMessage.EXPIRY_SECONDS, "").write(new Encoder()).written());

    var out = new Encoder();
    out.list(
        List.of(1),
        packetId ->
            out.number(packetId).bits(77).number(5).number((int) old.getValue()).number(-1));
    unreleased.read(new Decoder(out.written()));

    Numbering repeat = number(marked);

    assertThat(repeat).isEqualTo(new Numbering(Home.keyOfNodesProducer(77), repeat.user(), 5, 1));
    assertThat(number(marked.without(ApplicationMessage.SESSION))).isEqualTo(repeat);
  }

  private Numbering number(ApplicationMessage message) {
    return unreleased.number(1, message, 0, null, 0, session, random).numbering();
  }
}
