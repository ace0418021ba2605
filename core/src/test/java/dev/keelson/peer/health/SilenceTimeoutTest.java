package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilenceTimeoutTest {
  private static final long BUSY_GAP_NANOS = millis(25);

  private final SilenceTimeout timeout = new SilenceTimeout();

  @ParameterizedTest
  @CsvSource({"0, 125", "40, 165", "100, 225", "300, 350"})
  void recentOverrunRaisesTheLimitByAsMuch(long overrunMillis, long limitMillis) {
    timeout.onLinkUp(0);
    timeout.onHeard(millis(overrunMillis), seconds(10));

    assertThat(timeout.nanos(BUSY_GAP_NANOS)).isEqualTo(millis(limitMillis));
  }

  @Test
  void linkThatReplacesALostOneIsGivenLongerThanTheFirst() {
    timeout.onLinkUp(0);
    assertThat(timeout.nanos(BUSY_GAP_NANOS)).isEqualTo(millis(225));

    timeout.onLinkUp(seconds(1));
    assertThat(timeout.nanos(BUSY_GAP_NANOS)).isEqualTo(millis(350));
  }
}
