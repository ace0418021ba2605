package dev.keelson.partition;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProducerIdsTest {
  @Test
  void idIsRecentForSixHoursAtLeastAndUnderTwelve() {
    var random = new SplittableRandom(1);
    for (long hour = 500_000; hour < 530_000; hour++) {
      long id = ProducerIds.issue(HOURS.toMillis(hour), random);

      assertThat(id).isNotNegative();
      assertThat(ProducerIds.isRecent(id, HOURS.toMillis(hour + 6))).isTrue();
      assertThat(ProducerIds.isRecent(id, HOURS.toMillis(hour + 12))).isFalse();
    }
  }

  @Test
  void periodsOfMonthsStayInASetThatNeverHasTheNextOne() {
    var random = new SplittableRandom(1);
    var periods = new BitSet();
    long firstHour = 500_000;
    for (long hour = firstHour; hour < 560_000; hour += 6) {
      long id = ProducerIds.issue(HOURS.toMillis(hour), random);
      ProducerIds.addPeriod(ProducerIds.periodOf(id), periods);

      long old = ProducerIds.issue(HOURS.toMillis(Math.max(firstHour, hour - 250 * 24)), random);
      long next = ProducerIds.issue(HOURS.toMillis(hour + 6), random);
      assertThat(periods.get(ProducerIds.periodOf(old))).isTrue();
      assertThat(periods.get(ProducerIds.periodOf(next))).isFalse();
    }
  }
}
