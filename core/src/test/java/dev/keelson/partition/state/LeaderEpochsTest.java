package dev.keelson.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.partition.LeaderHandle.EpochEnd;
import dev.keelson.partition.state.LeaderEpochs.Epoch;
import org.junit.jupiter.api.Test;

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
  void itStillKnowsWhereTheLastRecoveryCutTheLog() {
    elect(500);

    epochs.keepShareAmong(10_000, 7);
    epochs.keepShareAmong(10_000, 7);

    assertThat(epochs.encodedBytes()).isLessThan(400);
    assertThat(epochs.endOf(6, 9_000).endOffset()).isEqualTo(70);
    assertThat(epochs.endOf(8, 9_000).endOffset()).as("never too early").isGreaterThan(90);
  }

  @Test
  @KnownBug(id = "F19", failsWith = "the place of the cut")
  void soItDoesAfterAThousandElections() {
    elect(1_100);

    epochs.keepShareAmong(100, 7);

    assertThat(epochs.endOf(6, 12_000).endOffset()).as("the place of the cut").isEqualTo(70);
  }

  /** So a consumer that has been away since before an earlier recovery is not told of its cut. */
  @Test
  @KnownBug(id = "F19", failsWith = "the end of a forgotten epoch")
  void forgottenEpochEndsWhereItDid() {
    elect(500);

    epochs.keepShareAmong(10_000, 7);

    assertThat(epochs.endOf(1, 9_000).endOffset()).as("the end of a forgotten epoch").isEqualTo(20);
  }
}
