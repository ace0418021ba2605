package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class KeyRunTest {
  static LongStream firstSeeds() {
    return LongStream.rangeClosed(1, 6);
  }

  @ParameterizedTest
  @MethodSource("firstSeeds")
  void seedPasses(long seed) {
    assertThatCode(() -> KeyRun.run(seed, null, seed % 2 == 0))
        .as("bin/simulate --keys%s --seed %d", seed % 2 == 0 ? " --archive" : "", seed)
        .doesNotThrowAnyException();
  }
}
