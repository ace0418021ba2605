package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random runs in which the nodes have a bucket, and the bucket has faults. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class ArchiveRunTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 30);
  }

  static LongStream fewerSeeds() {
    return seeds().limit(10);
  }

  @ParameterizedTest(name = "bin/simulate --archive --seed {0}")
  @MethodSource("seeds")
  void everyMessageStaysOnADiskOrInTheBucket(long seed) {
    assertThat(SeededRun.run(seed, null, true).entries()).isPositive();
  }

  @ParameterizedTest(name = "bin/simulate --recoveries --archive --seed {0}")
  @MethodSource("fewerSeeds")
  void recoveriesLoseNothingThatWasArchived(long seed) {
    assertThat(RecoveryRun.withAnArchive(seed, null).run().bucket().puts).isPositive();
  }

  @ParameterizedTest(name = "bin/simulate --crowds --archive --seed {0}")
  @MethodSource("fewerSeeds")
  void aProducerThatHasLeftMemoryIsStillKnown(long seed) {
    assertThat(new CrowdedRun(seed, null, true).run().simulation.bucket().puts).isPositive();
  }

  @ParameterizedTest(name = "bin/simulate --restores --seed {0}")
  @MethodSource("fewerSeeds")
  void aDestroyedClusterGoesOnFromItsBucket(long seed) {
    assertThat(RestoreRun.run(seed, null).bucket().puts).isPositive();
  }

  @ParameterizedTest(name = "bin/simulate --restores --transactions --seed {0}")
  @MethodSource("fewerSeeds")
  void aRestoreShowsNoPartOfATransaction(long seed) {
    assertThat(RestoreRun.runWithTransactions(seed, null, true).bucket().puts).isPositive();
  }

  @Test
  void theChecksFindTornTransactionsInARestoreWithoutItsCut() {
    assertThatThrownBy(
            () -> fewerSeeds().forEach(seed -> RestoreRun.runWithTransactions(seed, null, false)))
        .hasMessageFindingMatch("TRANSACTIONS_ARE_WHOLE|STEPS_COMMIT_ONCE");
  }

  @Test
  void aRunWithAnArchiveReplaysExactly() {
    assertThat(SeededRun.run(2, null, true)).isEqualTo(SeededRun.run(2, null, true));
  }
}
