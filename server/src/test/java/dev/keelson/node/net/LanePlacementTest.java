package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LanePlacementTest {
  private final LanePlacement placement = new LanePlacement(4, 1, 3);

  private int movesIn(int periods, double... busy) {
    int moves = 0;
    for (int i = 0; i < periods; i++) {
      moves += placement.review(busy) ? 1 : 0;
    }
    return moves;
  }

  @Test
  void lightLoadStaysOnOneThread() {
    assertThat(movesIn(100, 0.1, 0.1, 0.1, 0.1)).isZero();
    assertThat(placement.threads()).isOne();
  }

  @Test
  void busyLaneGetsAThreadToItselfAndThenNothingMoves() {
    movesIn(20, 0.1, 0.7, 0.1, 0.1);

    assertThat(List.of(0, 2, 3))
        .noneMatch(lane -> placement.threadOf(lane) == placement.threadOf(1));
    assertThat(movesIn(100, 0.1, 0.7, 0.1, 0.1)).isZero();
  }

  @Test
  void threadsAreLimitedAndGivenUpOnlyAfterALastingLull() {
    movesIn(5, 1, 1, 1, 1);
    assertThat(placement.threads()).isEqualTo(3);

    movesIn(10, 0, 0, 0, 0);
    assertThat(placement.threads()).isEqualTo(3);
    movesIn(20, 0, 0, 0, 0);
    assertThat(placement.threads()).isOne();
  }
}
