package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class CrowdedRunTest {
  static LongStream firstSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("firstSeeds")
  void seedPasses(long seed) {
    assertThatCode(() -> new CrowdedRun(seed, null).run())
        .as("bin/simulate --crowds --seed %d", seed)
        .doesNotThrowAnyException();
  }

  @Test
  void runsRefuseForgetAndRecognizeProducers() {
    assertThat(
            firstSeeds()
                .anyMatch(seed -> new CrowdedRun(seed, null).run().crowd.hasMetEveryAnswer()))
        .isTrue();
  }
}
