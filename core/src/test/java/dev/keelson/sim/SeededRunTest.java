package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class SeededRunTest {
  static LongStream firstSeeds() {
    return LongStream.rangeClosed(1, 200);
  }

  static LongStream replayedSeeds() {
    return firstSeeds().limit(10);
  }

  @ParameterizedTest
  @MethodSource("firstSeeds")
  void seedPasses(long seed) {
    assertThatCode(() -> SeededRun.run(seed, null))
        .as("bin/simulate --seed %d", seed)
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @MethodSource("replayedSeeds")
  void seedReplaysExactlyWithOrWithoutATrace(long seed) {
    var first = new ArrayList<String>();
    var second = new ArrayList<String>();

    var summary = SeededRun.run(seed, first::add);

    assertThat(SeededRun.run(seed, second::add)).isEqualTo(summary);
    assertThat(second.equals(first)).as("the traces of seed %d are equal", seed).isTrue();
    assertThat(SeededRun.run(seed, null)).isEqualTo(summary);
  }
}
