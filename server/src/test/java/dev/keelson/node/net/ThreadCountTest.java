package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadCountTest {
  private final ThreadCount count = new ThreadCount(1, 6);

  /** The count after each period, in which {@code work} threads' worth is shared evenly. */
  private int[] countsIn(int periods, double work) {
    return IntStream.range(0, periods)
        .map(
            _ -> {
              count.review(Math.min(1, work / count.get()));
              return count.get();
            })
        .toArray();
  }

  @Test
  void lightLoadStaysOnOneThread() {
    assertThat(countsIn(100, 0.4)).containsOnly(1);
  }

  @Test
  void loadThatFillsAThreadIsSplitAndThenNothingMoves() {
    countsIn(20, 1);

    assertThat(countsIn(100, 1)).containsOnly(2);
  }

  @Test
  void everySteadyLoadTriesFewerThreadsAtMostOnceInFiveMinutes() {
    for (double work = 0.05; work < 7; work += 0.05) {
      countsIn(10_000, work);
      int[] counts = countsIn(3_000, work);
      assertThat(IntStream.range(1, counts.length).filter(i -> counts[i] < counts[i - 1]))
          .as("%s threads' worth", work)
          .hasSizeLessThanOrEqualTo(1);
    }
  }

  @Test
  void lightLoadReturnsToOneThreadThoughEachThreadsTurnsCostAFifthOfItsTime() {
    countsIn(10, 100);

    for (int period = 0; period < 100; period++) {
      count.review(0.2 + 0.3 / count.get());
    }

    assertThat(count.get()).isEqualTo(1);
  }

  @Test
  void threadsAreLimitedAndGivenUpOnlyAfterALastingLull() {
    assertThat(countsIn(10, 100)).endsWith(6);

    assertThat(countsIn(30, 0)).containsOnly(6);
    assertThat(countsIn(40, 0)).endsWith(1);
  }
}
