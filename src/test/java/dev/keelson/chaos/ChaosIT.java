package dev.keelson.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChaosIT {
  @Test
  void everyPromiseHoldsUnderRandomFaults() throws Exception {
    var chaos = new Chaos();
    chaos.seed = 1;
    chaos.minutes = 0.75;

    assertThat(chaos.run()).isEmpty();
  }
}
