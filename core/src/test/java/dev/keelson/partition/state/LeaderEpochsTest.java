package dev.keelson.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.partition.PartitionReader.EpochEnd;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.state.LeaderEpochs.Epoch;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderEpochsTest {
  private final LeaderEpochs epochs = new LeaderEpochs();

  private void elect(int times) {
    for (int number = 1; number <= times; number++) {
      epochs.add(new Epoch(number, number % 3, 10L * number));
    }
  }

  @Test
  void crowdedNodeRemembersOnlyTheNewestEpochsOfEachReplica() {
    elect(500);

    epochs.keepShareAmong(100, 0);
    assertThat(epochs.endOf(1, 9_000)).isEqualTo(new EpochEnd(1, 20));

    epochs.keepShareAmong(10_000, 0);
    assertThat(epochs.encodedBytes()).isLessThan(400);
    assertThat(epochs.endOf(490, 9_000)).isEqualTo(new EpochEnd(490, 4_910));
    assertThat(epochs.endOf(1, 9_000).endOffset()).as("never too early").isGreaterThan(20);
  }

  /** A consumer that read beyond it must be told, and producers who wrote before it go together. */
  @Test
  void crowdedNodeRemembersWhereTheLastRecoveryCutTheLog() {
    elect(500);

    epochs.keepShareAmong(10_000, 7);
    epochs.keepShareAmong(10_000, 7);

    assertThat(epochs.encodedBytes()).isLessThan(400);
    assertThat(epochs.endOf(6, 9_000).endOffset()).isEqualTo(70);
    assertThat(epochs.endOf(8, 9_000).endOffset()).as("never too early").isGreaterThan(90);
  }

  @Test
  void lastRecoverysCutIsRememberedAfterAThousandElections() {
    elect(1_100);

    epochs.keepShareAmong(100, 7);

    assertThat(epochs.endOf(6, 12_000).endOffset()).as("the place of the cut").isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10_000})
  void cutOfEachEarlierRecoveryIsRemembered(int replicas) {
    var cuts = new TreeMap<Integer, Long>();
    int recoveryEpoch = 0;
    for (long offset = 1; offset <= 6_000; offset++) {
      if (offset % 1_500 == 20) {
        cuts.put(epochs.last().number(), offset);
        recoveryEpoch = epochs.last().number() + RecoveryPoint.EPOCH_GAP;
      }
      epochs.add(epochs.last().followedBy((int) offset % 3, offset, recoveryEpoch));
      epochs.keepShareAmong(replicas, recoveryEpoch);
    }

    cuts.forEach(
        (survivors, cut) -> {
          assertThat(epochs.endOf(survivors, 9_000).endOffset()).isEqualTo(cut);
          assertThat(epochs.endOf(survivors + 5, 9_000).endOffset())
              .as("a lost epoch")
              .isEqualTo(cut);
        });
    assertThat(epochs.encodedBytes()).isLessThan(replicas == 3 ? 16_500 : 700);
  }

  /** The survivor's last epoch was 5, from 50 to 60, and epochs up to 1,004 were given up. */
  @ParameterizedTest
  @CsvSource({"53, 53", "20, 50", "60, 60", "0, 60"})
  void onlyAConsumerWithALostEpochIsSentBackToWhatWasCertain(long savedOffset, long expected) {
    elect(5);
    for (int i = 0; i < 100; i++) {
      epochs.add(new Epoch(1_005 + i, i % 3, 60 + i));
    }
    var recovery =
        new RecoveryPoint(9, 0, 0, 0, 0, 0, 1_005, 2, 0, List.of(), savedOffset, List.of(), 0);

    for (int replicas : List.of(3, 100_000)) {
      epochs.keepShareAmong(replicas, recovery.epoch());

      assertThat(epochs.endForConsumer(6, 0, 900, recovery.knownCuts()))
          .isEqualTo(new EpochEnd(5, expected));
      assertThat(epochs.endForConsumer(5, 0, 900, recovery.knownCuts()))
          .isEqualTo(new EpochEnd(5, 60));
      assertThat(epochs.endForConsumer(4, 0, 900, recovery.knownCuts()).endOffset()).isEqualTo(50);
      assertThat(epochs.endForConsumer(1_005, 0, 900, recovery.knownCuts()).endOffset())
          .isGreaterThan(60);
    }
  }

  private static void electWhileAReplicaIsAbsentFrom101To290(
      LeaderEpochs epochs, int from, int to) {
    for (int number = from; number <= to; number++) {
      epochs.add(new Epoch(number, number % 3, 10L * number));
      epochs.noteReplicas(number <= 100 || number > 290);
      epochs.keepShareAmong(100_000, 0);
    }
  }

  @Test
  void crowdedNodeRemembersTheLastEpochOfAnAbsentReplicaAndWhereItEnded() {
    electWhileAReplicaIsAbsentFrom101To290(epochs, 1, 300);

    assertThat(epochs.at(1_009)).isEqualTo(new Epoch(100, 1, 1_000));
    assertThat(epochs.at(1_019)).isEqualTo(new Epoch(101, 2, 1_010));
    assertThat(epochs.at(1_020)).isNull();
    assertThat(epochs.encodedBytes()).isLessThan(200);
  }

  @Test
  @KnownBug(id = "UE3", failsWith = "the absent replica's epoch")
  void anAbsentReplicasEpochIsRememberedThoughThisNodeRestartsMeanwhile() {
    electWhileAReplicaIsAbsentFrom101To290(epochs, 1, 200);
    LeaderEpochs restarted = epochs.copy();

    electWhileAReplicaIsAbsentFrom101To290(restarted, 201, 300);

    assertThat(restarted.at(1_009)).as("the absent replica's epoch").isNotNull();
  }

  /** A replica with more messages in that epoch would discard them, and keep no copy. */
  @Test
  void theFirstEpochAfterARecoveryDoesNotSeemToHaveTheMessagesOfForgottenOnes() {
    elect(500);

    epochs.keepShareAmong(10_000, 7);

    assertThat(epochs.at(79)).isEqualTo(new Epoch(7, 1, 70));
    assertThat(epochs.at(80)).isNull();
  }

  /** {@code EpochSearchTest} finds their ends there. */
  @Test
  void onlyForgottenEpochsMustBeLookedForInTheLog() {
    elect(500);

    epochs.keepShareAmong(10_000, 7);

    assertThat(epochs.uncertainFrom(1)).isZero();
    assertThat(epochs.uncertainFrom(7)).isEqualTo(80);
    assertThat(epochs.uncertainFrom(100)).isEqualTo(80);
    assertThat(epochs.uncertainFrom(6)).isEqualTo(Long.MAX_VALUE);
    assertThat(epochs.uncertainFrom(490)).isEqualTo(Long.MAX_VALUE);
  }
}
