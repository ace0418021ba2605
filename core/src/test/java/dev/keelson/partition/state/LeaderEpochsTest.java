package dev.keelson.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.LeaderHandle.EpochEnd;
import dev.keelson.partition.state.LeaderEpochs.Epoch;
import org.junit.jupiter.api.Test;

class LeaderEpochsTest {
  @Test
  void crowdedNodeRemembersOnlyTheNewestEpochsOfEachReplica() {
    var epochs = new LeaderEpochs();
    for (int number = 1; number <= 500; number++) {
      epochs.add(new Epoch(number, number % 3, 10L * number));
    }

    epochs.keepShareAmong(100);
    assertThat(epochs.endOf(1, 9_000)).isEqualTo(new EpochEnd(1, 20));

    epochs.keepShareAmong(10_000);
    assertThat(epochs.encodedBytes()).isLessThan(400);
    assertThat(epochs.endOf(490, 9_000)).isEqualTo(new EpochEnd(490, 4_910));
    assertThat(epochs.endOf(1, 9_000).endOffset()).as("never too early").isGreaterThan(20);
  }
}
