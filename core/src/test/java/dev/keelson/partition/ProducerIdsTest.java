package dev.keelson.partition;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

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
}
