package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.loop.Lanes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

/** Rounds on real threads. A lost wake-up shows as a test that never ends. */
class LaneThreadsTest {
  private static final int LANES = 4;

  /** Only the first thread that is wanted is sure to be woken, so no more than two lanes meet. */
  private static final int[] TWO_BUSY = {1, 1};

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  @Test
  void smallRoundRunsOnTheLoopsThreadAndLeavesOutIdleLanes() {
    var ran = new ArrayList<Thread>();
    Runnable lane = () -> ran.add(Thread.currentThread());

    new LaneThreads(LANES, Long.MAX_VALUE, failure::complete)
        .run(Collections.nCopies(LANES, lane), new int[] {0, 1, 0, 1});

    assertThat(ran).containsExactly(Thread.currentThread(), Thread.currentThread());
  }

  @Test
  void largeRoundRunsItsLanesSideBySideAndWaitsForThem() {
    var threads = eagerThreads();
    var bothInside = new Phaser(2);
    int[] finished = new int[2];
    var round = new ArrayList<Runnable>();
    while (round.size() < 2) {
      int lane = round.size();
      round.add(
          () -> {
            bothInside.arriveAndAwaitAdvance();
            finished[lane]++;
          });
    }

    for (int i = 1; i <= 1_000; i++) {
      threads.run(round, TWO_BUSY);
      assertThat(finished).containsOnly(i);
    }
  }

  @Test
  void failureOnTheLoopsThreadIsThrownToTheLoop() {
    var bug = new IllegalStateException("a bug");
    Runnable lane =
        () -> {
          throw bug;
        };
    var threads = new LaneThreads(1, failure::complete);

    assertThatThrownBy(() -> threads.run(List.of(lane), new int[] {1})).isSameAs(bug);
  }

  /** The round never ends, so the loop cannot act on what the lane left half done. */
  @Test
  void failureOnAnotherThreadIsReported() {
    var bug = new IllegalStateException("a bug");
    var roundEnded = new CompletableFuture<Boolean>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              var threads = eagerThreads();
              Thread loop = Thread.currentThread();
              var bothInside = new Phaser(2);
              Runnable lane =
                  () -> {
                    bothInside.arriveAndAwaitAdvance();
                    if (!Thread.currentThread().equals(loop)) {
                      throw bug;
                    }
                  };
              threads.run(Collections.nCopies(2, lane), TWO_BUSY);
              roundEnded.complete(true);
            });

    assertThat(failure.join()).isSameAs(bug);
    assertThat(roundEnded).isNotDone();
  }

  /** The counters are plain fields, so this fails if a write is not visible in the next round. */
  @Test
  void underStressEveryTaskRunsOnceAndInOrderAndNeverBesideSerialCode() {
    var lanes = new Lanes(new DrivenLoop().loop(), LANES, eagerThreads());
    int cycles = 2_000;
    int[][] received = new int[LANES][LANES];
    int[] outOfTurn = new int[LANES];
    int[] serialTasks = new int[1];

    for (int cycle = 0; cycle < cycles; cycle++) {
      int expected = cycle;
      for (int i = 0; i < LANES * LANES; i++) {
        int from = i / LANES;
        int to = i % LANES;
        Runnable receive =
            () -> {
              int serialBefore = serialTasks[0];
              Thread.onSpinWait();
              boolean inTurn = received[to][from]++ == expected && serialTasks[0] == serialBefore;
              outOfTurn[to] += inTurn ? 0 : 1;
              lanes.get(to).afterRound(() -> serialTasks[0]++);
            };
        lanes.get(from).post(() -> lanes.get(to).post(receive));
      }
      lanes.drain();
      assertThat(serialTasks[0]).isEqualTo((cycle + 1) * LANES * LANES);
    }

    assertThat(outOfTurn).containsOnly(0);
    assertThat(failure).isNotDone();
  }

  /** They wake a thread for every busy lane, once one round has shown that a task takes time. */
  private LaneThreads eagerThreads() {
    var threads = new LaneThreads(LANES, 0, failure::complete);
    Runnable tick =
        () -> {
          long startNanos = System.nanoTime();
          while (System.nanoTime() == startNanos) {
            Thread.onSpinWait();
          }
        };
    threads.run(Collections.nCopies(LANES, tick), new int[] {1, 1, 1, 1});
    return threads;
  }
}
