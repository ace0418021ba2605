package dev.keelson.cluster.recovery;

import dev.keelson.sim.RecoveryRun;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** For more seeds, or the trace of one, use {@code bin/simulate --recoveries}. */
@Tag("long")
class RandomRecoveryTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 50);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noLogForksAndWhatThePlanKeptStays(long seed) {
    new RecoveryRun(seed, null).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewerSeeds")
  void nothingIsDeletedWhileCleanupStaysPaused(long seed) {
    RecoveryRun.withALastingPause(seed).run();
  }

  static LongStream fewerSeeds() {
    return seeds().limit(16);
  }
}
