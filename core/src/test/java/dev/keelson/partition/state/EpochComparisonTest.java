package dev.keelson.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.state.LeaderEpochs.Epoch;
import org.junit.jupiter.api.Test;

class EpochComparisonTest {
  private static final Epoch FIRST = new Epoch(1, 1, 0);

  @Test
  void messageIsContradictedOnlyBeyondTheEndOfItsEpoch() {
    LeaderEpochs leaders = of(FIRST, new Epoch(2, 2, 10));

    assertThat(leaders.contradicts(of(FIRST), 9)).isFalse();
    assertThat(leaders.contradicts(of(FIRST), 10)).isTrue();
  }

  @Test
  void epochThatTheLeaderNeverSawIsContradicted() {
    LeaderEpochs followers = of(FIRST, new Epoch(2, 3, 10));

    assertThat(of(FIRST).contradicts(followers, 10)).isTrue();
    assertThat(of(FIRST, new Epoch(2, 2, 10)).contradicts(followers, 10)).isTrue();
  }

  @Test
  void epochThatTheLeaderHasForgottenIsNotContradicted() {
    LeaderEpochs leaders = of(FIRST);
    for (int i = 1; i <= 30; i++) {
      leaders.add(new Epoch(1_000 + i, i % 2, 10L * i));
    }
    LeaderEpochs followers = leaders.copy();
    followers.rewind(55);

    leaders.keepShareAmong(1_000_000, 1_001);

    assertThat(leaders.contradicts(followers, 54)).isFalse();
  }

  private static LeaderEpochs of(Epoch... all) {
    var epochs = new LeaderEpochs();
    for (Epoch epoch : all) {
      epochs.add(epoch);
    }
    return epochs;
  }
}
