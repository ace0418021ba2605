package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random runs in which spares vote. Each case is five seeds, of which some must have had one. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class SpareRunTest {
  @ParameterizedTest(name = "bin/simulate --spares --from {0} --seeds 5")
  @ValueSource(longs = {1, 6, 11, 16, 21, 26})
  void savedMessagesStayOnAMajority(long first) {
    assertSparesVote(first, seed -> SeededRun.withBadNodes(seed, null, false));
  }

  @ParameterizedTest(name = "bin/simulate --spares --archive --from {0} --seeds 5")
  @ValueSource(longs = {1, 31})
  void theBucketMakesSparesWhole(long first) {
    assertSparesVote(first, seed -> SeededRun.withBadNodes(seed, null, true));
  }

  @ParameterizedTest(name = "bin/simulate --spares --transactions --from {0} --seeds 5")
  @ValueSource(longs = 1)
  void transactionsStayWhole(long first) {
    assertSparesVote(first, seed -> TransactionRun.withBadNodes(seed, null, false));
  }

  @ParameterizedTest(name = "bin/simulate --spares --recoveries --from {0} --seeds 5")
  @ValueSource(longs = {1, 6, 11})
  void aRecoveryLosesNothingThatASpareHas(long first) {
    assertSparesVote(first, seed -> RecoveryRun.summaryWithSpares(seed, null, false));
  }

  private static void assertSparesVote(long first, LongFunction<SeededRun.Summary> run) {
    assertThat(LongStream.range(first, first + 5).map(seed -> run.apply(seed).spares()).sum())
        .isPositive();
  }
}
