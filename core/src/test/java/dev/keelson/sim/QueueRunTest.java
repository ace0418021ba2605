package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.sim.queues.QueueWorkload.Plant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class QueueRunTest {
  static LongStream firstSeeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("firstSeeds")
  void seedPasses(long seed) {
    assertThatCode(() -> QueueRun.run(seed, null, seed % 3 == 0, false, Plant.NONE))
        .as("bin/simulate --queues%s --seed %d", seed % 3 == 0 ? " --archive" : "", seed)
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void seedPassesBesideTransactionsRecoveriesAndARestore(long seed) {
    assertThatCode(() -> QueueRun.withTransactions(seed, null, seed == 2, false, Plant.NONE))
        .doesNotThrowAnyException();
    assertThatCode(() -> QueueRun.withRecoveries(seed, null, seed == 2)).doesNotThrowAnyException();
    assertThatCode(() -> QueueRun.withARestore(seed, null)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"LOSES_A_JOB, EVERY_JOB_ENDS", "STOPS_DELIVERING, DUE_JOBS_ARE_DELIVERED"})
  void theChecksBesideTransactionsFindAPlantedFault(Plant plant, String invariant) {
    assertThatThrownBy(
            () ->
                firstSeeds().forEach(n -> QueueRun.withTransactions(n, null, false, false, plant)))
        .hasMessageContaining(invariant);
  }

  @ParameterizedTest
  @CsvSource({
    "LOSES_A_JOB, EVERY_JOB_ENDS, 1",
    "LOSES_A_LETTER, EVERY_JOB_ENDS, 1",
    "FORGETS_AN_ACCEPTANCE, ACCEPTED_STAYS_ACCEPTED, 1",
    "COUNTS_NO_DEATH, DELIVERIES_ARE_BOUNDED, 1",
    "FAILS_IN_A_HAND_OFF, HAND_OFF_COSTS_NO_JOB, 0"
  })
  void theChecksFindAPlantedFault(Plant plant, String invariant, int kindOfRun) {
    assertThatThrownBy(
            () ->
                firstSeeds()
                    .forEach(n -> QueueRun.run(4 * n + kindOfRun, null, false, false, plant)))
        .hasMessageContaining(invariant);
  }
}
