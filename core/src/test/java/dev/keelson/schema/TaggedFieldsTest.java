package dev.keelson.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An earlier release knows a host's id. A later one has added a hint and a weight. */
class TaggedFieldsTest {
  private record Host(int id, String hint, int weight) {}

  private static ByteBuffer writeLater(Host... hosts) {
    var out = new Encoder();
    return out.list(
            List.of(hosts),
            host ->
                out.number(host.id)
                    .ignorable(1, host.hint, "", out::text)
                    .tagged(2, host.weight, 1, out::number)
                    .end())
        .written();
  }

  private static List<Host> readLater(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.list(
        () ->
            in.end(
                new Host(in.integer(), in.tagged(1, in::text, ""), in.tagged(2, in::integer, 1))));
  }

  private static List<Integer> readEarlier(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.list(() -> in.end(in.integer()));
  }

  @Test
  void everyMixOfFieldsIsReadBack() {
    Host[] hosts = {
      new Host(1, "", 1), new Host(2, "x".repeat(500), 1), new Host(3, "", 9), new Host(4, "y", 0)
    };

    assertThat(readLater(writeLater(hosts))).containsExactly(hosts);
  }

  @Test
  void aRecordThatUsesNoNewFieldIsWrittenAsTheEarlierReleaseWroteIt() {
    assertThat(writeLater(new Host(7, "", 1)))
        .isEqualTo(new Encoder().number(1).number(7).end().written());
  }

  @Test
  void anEarlierReleaseSkipsAnIgnorableField() {
    assertThat(readEarlier(writeLater(new Host(1, "near", 1), new Host(2, "far", 1))))
        .containsExactly(1, 2);
  }

  @Test
  void anEarlierReleaseRefusesAFieldThatItMayNotIgnore() {
    assertThatThrownBy(() -> readEarlier(writeLater(new Host(1, "near", 5))))
        .isInstanceOf(TooNewException.class)
        .hasMessageContaining("field 2");
  }

  @Test
  void anEarlierReleaseRefusesAConstantThatItDoesNotKnow() {
    var in = new Decoder(new Encoder().constant(DayOfWeek.SUNDAY).written());

    assertThatThrownBy(() -> in.constant(Arrays.copyOf(DayOfWeek.values(), 6)))
        .isInstanceOf(TooNewException.class);
  }

  @Test
  void aRetiredFieldIsSkippedOnTheWayToALaterOne() {
    var in = new Decoder(writeLater(new Host(1, "near", 5)));

    assertThat(in.list(() -> in.end(in.integer() + in.tagged(2, in::integer, 1))))
        .containsExactly(6);
  }

  @Test
  void aTaggedFieldMayHoldARecordWithTaggedFieldsOfItsOwn() {
    var out = new Encoder();
    out.tagged(3, 10, 0, n -> out.number(n).ignorable(1, "new", "", out::text).end());
    var in = new Decoder(out.tagged(4, 20, 0, out::number).end().written());

    assertThat(in.tagged(3, () -> in.end(in.integer()), 0)).isEqualTo(10);
    assertThat(in.end(in.tagged(4, in::integer, 0))).isEqualTo(20);
  }

  @Test
  void tagsMustBeWrittenInRisingOrderEvenIfTheFieldsAreLeftOut() {
    var out = new Encoder();
    out.tagged(2, 0, 0, out::number);

    assertThatThrownBy(() -> out.tagged(2, 0, 0, out::number))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aFieldCannotBeReadBeyondItsLength() {
    var out = new Encoder();
    var in = new Decoder(out.tagged(1, 5, 0, out::number).end().bits(0).written());

    assertThatIllegalArgumentException().isThrownBy(() -> in.tagged(1, in::bits, 0L));
  }
}
