package dev.keelson.mqtt.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.mqtt.topic.Destination;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads only the fields that 0.4.0 knows. It must be able to pass over the rest. */
class OlderReleaseTest {
  private static final SessionName NAME = new SessionName("ann", "truck");
  private static final SessionTerms TERMS = new SessionTerms(false, 60, null);

  @Test
  void readsTheAnnouncementOfAWillAsAnyOther() {
    var announce =
        new StateRequest.Announce(1, "ann", "scans/7", new Destination("scans", "7"), 2, 3, 4);

    Decoder in = fieldsOf(new StateRequest.AnnounceWill(announce), 4);

    assertThat(in.end(StateRequest.Announce.readFields(in))).isEqualTo(announce);
  }

  @Test
  void readsALeaveThatIsInDoubt() {
    Decoder in = fieldsOf(new StateRequest.Leave(NAME, 7, TERMS, null, true), 2);

    assertThat(in.end(List.of(SessionName.read(in), in.bits(), SessionTerms.read(in))))
        .isEqualTo(List.of(NAME, 7L, TERMS));
  }

  @Test
  void readsAClaimThatHasAnAge() {
    Decoder in = fieldsOf(new StateRequest.Claim(NAME, 1, 2, 3, TERMS, 4), 0);

    assertThat(
            in.end(
                List.of(
                    SessionName.read(in), in.bits(), in.bits(), in.bits(), SessionTerms.read(in))))
        .isEqualTo(List.of(NAME, 1L, 2L, 3L, TERMS));
  }

  @Test
  void readsASessionThatSaysWhenItsConnectionBegan() {
    ByteBuffer contents = ByteBuffer.allocate(3);
    var in =
        new Decoder(
            new StoredSession(1, 2, true, TERMS, 3, 4, contents, 5).write(new Encoder()).written());

    assertThat(
            in.end(
                List.of(
                    in.bits(),
                    in.bits(),
                    in.flag(),
                    SessionTerms.read(in),
                    in.number(),
                    in.number(),
                    in.bytes())))
        .isEqualTo(List.of(1L, 2L, true, TERMS, 3L, 4L, contents));
  }

  private static Decoder fieldsOf(StateRequest request, int kind) {
    var in = new Decoder(request.write(new Encoder()).end().written());
    assertThat(in.integer()).isEqualTo(kind);
    return in;
  }
}
