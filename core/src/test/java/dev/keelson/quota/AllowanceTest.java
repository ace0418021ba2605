package dev.keelson.quota;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Quota;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final Quota BYTES = Quota.PRODUCER_BYTE_RATE;

  private final Allowance allowance = new Allowance(Map.of(BYTES, 1_000.0), 0);

  @Test
  void noChargeIsLostBetweenThreads() {
    IntStream.range(0, 1_000_000).parallel().forEach(_ -> allowance.charge(BYTES, 1, 0));

    assertThat(allowance.debtNanos(BYTES, 0)).isEqualTo(seconds(999));
  }

  @Test
  void onlyOneSecondIsSavedUp() {
    assertThat(allowance.charge(BYTES, 3_000, seconds(60))).isEqualTo(seconds(2));
  }
}
