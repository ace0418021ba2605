package dev.keelson.quota;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargePublishPacerTest {
  private static final int LARGE = 8_000_000;

  private long nowNanos;
  private final LargePublishPacer pacer = new LargePublishPacer(() -> nowNanos);
  private final LargePublishPacer.Client flooder = pacer.newClient();
  private final LargePublishPacer.Client bystander = pacer.newClient();

  @Test
  void aClientThatIsAloneNeverWaitsWhateverElseItSends() {
    for (int i = 0; i < 100; i++) {
      assertThat(flooder.tryAdmit(LARGE)).isTrue();
      flooder.onAnswered(millis(500));
      nowNanos += millis(1);
    }
  }

  @Test
  void ordinaryPublishesNeverWait() {
    bystander.onAnswered(millis(4));
    assertThat(flooder.tryAdmit(LARGE)).isTrue();
    bystander.onAnswered(millis(100));

    assertThat(flooder.tryAdmit(LARGE)).isFalse();
    assertThat(flooder.tryAdmit(LargePublishPacer.LARGE_BYTES)).isTrue();
  }

  @Test
  void smallPublishesThatAreForwardedHereCountAsBystanders() {
    assertThat(flooder.tryAdmit(LARGE)).isTrue();
    pacer.onForwardedSaved(LARGE, millis(50));
    assertThat(flooder.tryAdmit(LARGE)).isTrue();

    pacer.onForwardedSaved(1_000, millis(4));
    assertThat(flooder.tryAdmit(LARGE)).isFalse();
  }

  @Test
  void aFloodThatDelaysNobodyGetsTheFastestRate() {
    assertThat(admittedInTenSeconds(4, 0)).isBetween(100, 105);
  }

  @Test
  void oneBystanderIn200IsDelayedAtMost() {
    assertThat(admittedInTenSeconds(4, 5) * 5).isBetween(40, 10_000 / 200);
  }

  @Test
  void aFloodThatDelaysManyStillGetsTheSlowestRate() {
    assertThat(admittedInTenSeconds(4, 500)).isEqualTo(5);
  }

  @Test
  void aFloodIsNotBlamedForDisksThatAreAlwaysSlow() {
    admittedInTenSeconds(50, 0);

    assertThat(admittedInTenSeconds(50, 0)).isBetween(100, 105);
  }

  @Test
  void thePacingEndsWithinASecondOfTheLastBystander() {
    admittedInTenSeconds(4, 500);
    nowNanos += millis(1_000);

    assertThat(flooder.tryAdmit(LARGE)).isTrue();
    assertThat(flooder.tryAdmit(LARGE)).isTrue();
  }

  /** A bystander is answered each millisecond, and so many are late after each large publish. */
  private int admittedInTenSeconds(int usualMillis, int delayedByEach) {
    int admitted = 0;
    for (int i = 0, delayed = 0; i < 10_000; i++) {
      bystander.onAnswered(millis(delayed-- > 0 ? usualMillis + 40 : usualMillis));
      if (flooder.tryAdmit(LARGE)) {
        admitted++;
        delayed = delayedByEach;
      }
      nowNanos += millis(1);
    }
    return admitted;
  }
}
