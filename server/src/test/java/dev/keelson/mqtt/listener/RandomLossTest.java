package dev.keelson.mqtt.listener;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Some seeds of {@link LossRun}. {@code -DlossSeeds=N} runs more. */
class RandomLossTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("lossSeeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void eachMessageIsThereOnceAfterRecoveriesAndResends(int seed) {
    new LossRun(seed, false).recoverOnceOrTwice();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void eachDevicesMessageIsThereOnceAfterARestoreAndResends(int seed) {
    new LossRun(seed, true).restore();
  }
}
