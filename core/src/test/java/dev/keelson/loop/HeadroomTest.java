package dev.keelson.loop;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

/** Work that takes all that its pace allows, on a node whose publishes wait by that work's rate. */
class HeadroomTest {
  private final Headroom headroom = new Headroom();
  private long nowNanos;
  private boolean isDiskBehind;

  @Test
  void workThatDelaysNoPublishHasNoCeiling() {
    assertThat(megabytesInSecond(3, _ -> 4)).isGreaterThan(1_000);
  }

  @Test
  void workSettlesJustBelowTheRateAtWhichPublishesQueue() {
    assertThat(megabytesInSecond(20, rate -> rate > 100 ? 15 : 4)).isBetween(70.0, 100.0);
  }

  @Test
  void waitsThatTheWorkCausesNeverBecomeUsual() {
    assertThat(megabytesInSecond(600, rate -> 10 + rate / 50)).isBetween(60.0, 120.0);
  }

  @Test
  void workSpeedsUpAgainIfPublishesAreSlowWithoutIt() {
    megabytesInSecond(2, _ -> 4);

    assertThat(megabytesInSecond(5, _ -> 15)).isGreaterThan(400);
  }

  @Test
  void jitterThatTheWorkDoesNotCauseLeavesItFast() {
    var random = new SplittableRandom(1);
    DoubleUnaryOperator noisy =
        rate -> (rate > 500 ? 30 : 12) * Math.exp(random.nextGaussian(0, 0.25));
    for (int tick = 0; tick < 200; tick++) {
      nowNanos += millis(25);
      headroom.onPublishSaved((long) (1e6 * noisy.applyAsDouble(0)));
      headroom.tick(nowNanos, false);
    }

    assertThat(megabytesInSecond(600, noisy)).isBetween(150.0, 500.0);
  }

  @Test
  void diskThatIsBehindSlowsWorkButNeverStopsIt() {
    isDiskBehind = true;

    assertThat(megabytesInSecond(10, _ -> 4)).isBetween(7.0, 9.0);
  }

  @Test
  void catchUpThatIsHeldBackForLongGetsAHigherFloorUntilItEnds() {
    isDiskBehind = true;

    assertThat(megabytesInSecond(35, _ -> 4)).isBetween(15.0, 17.0);
    assertThat(megabytesInSecond(120, _ -> 4)).isBetween(30.0, 34.0);

    for (int tick = 0; tick < 40 * 30; tick++) {
      nowNanos += millis(25);
      headroom.tick(nowNanos, false);
    }
    assertThat(megabytesInSecond(10, _ -> 4)).isBetween(7.0, 9.0);
  }

  /**
   * The volume has 20 MB/s left. What is asked beyond that queues, and publishes wait behind it.
   */
  @Test
  void aLongCatchUpKeepsTheQueueOfASmallVolumeShort() {
    double[] queuedMegabytes = {0};
    var waits = new ArrayList<Double>();
    DoubleUnaryOperator waitMillis =
        rate -> {
          queuedMegabytes[0] = Math.max(0, queuedMegabytes[0] + (rate - 20) / 40);
          assertThat(rate).as("MB/s after %d ticks", waits.size()).isLessThan(200);
          waits.add(4 + 1_000 * queuedMegabytes[0] / 40);
          return waits.getLast();
        };

    double megabytes = megabytesInSecond(120, waitMillis);

    assertThat(waits).allMatch(wait -> wait < 20);
    assertThat(megabytes).isGreaterThan(0.7 * 20);
  }

  private double megabytesInSecond(int second, DoubleUnaryOperator waitMillisAtRate) {
    double megabytes = 0;
    for (int tick = 0; tick < 40 * second; tick++) {
      long bytes = 0;
      for (int step = 0; step < 25; step++) {
        nowNanos += millis(1);
        for (; headroom.sending.delayNanos(nowNanos) == 0; bytes += 50_000) {
          headroom.sending.spend(50_000, nowNanos);
        }
      }
      megabytes = (tick % 40 == 0 ? 0 : megabytes) + bytes / 1e6;
      headroom.onPublishSaved((long) (1e6 * waitMillisAtRate.applyAsDouble(40 * bytes / 1e6)));
      headroom.tick(nowNanos, isDiskBehind);
    }
    return megabytes;
  }
}
