package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ThreadPlanTest {
  private final ThreadPlan plan = new ThreadPlan(6, 1, 6);

  @Test
  void lightLoadHasOneThreadThatDoesNotWait() {
    carry(0.05, 0.05, 0.05, 0.05, 0.05, 0.05);

    assertThat(plan.threads()).isOne();
    assertThat(plan.spacingNanos()).isZero();
  }

  @Test
  void workGathersBeforeASecondThreadIsUsed() {
    carry(0.13, 0.13, 0.13, 0.13, 0.13, 0.13);

    assertThat(plan.threads()).isOne();
    assertThat(plan.spacingNanos()).isGreaterThan(400_000);
  }

  @Test
  void threadsFollowTheLoadUpAndDown() {
    carry(0.6, 0.6, 0.6, 0.6, 0.6, 0.6);
    assertThat(plan.threads()).isEqualTo(6);

    carry(0.35, 0.35, 0.35, 0.35, 0.35, 0.35);
    assertThat(plan.threads()).isEqualTo(3);
  }

  @Test
  void hotShardGetsAThreadToItselfAndTheRestShareOne() {
    carry(0.05, 0.05, 0.9, 0.05, 0.05, 0.05);
    plan.onBacklog(0);

    assertThat(plan.threadOfShard()).containsExactly(1, 1, 0, 1, 1, 1);
  }

  @Test
  void backlogAfterAQuietSpellGetsAllThreadsAndKeepsThoseThatItNeeds() {
    carry(0.05, 0.05, 0.05, 0.05, 0.05, 0.05);

    plan.onBacklog(0);

    for (int review = 0; review < 10; review++) {
      assertThat(plan.threads()).isEqualTo(6);
      plan.review(new double[] {0.5, 0.5, 0.5, 0.5, 0.5, 0.5});
    }
    carry(0.05, 0.05, 0.05, 0.05, 0.05, 0.05);
    assertThat(plan.threads()).isOne();
  }

  @Test
  void backlogOfABusyNodeDoublesTheThreadsAtOnceAndOnlyForAWhile() {
    carry(0.13, 0.13, 0.13, 0.13, 0.13, 0.13);

    plan.onBacklog(0);
    plan.onBacklog(0);
    assertThat(Arrays.stream(plan.threadOfShard()).distinct()).hasSize(4);

    carry(0.05, 0.05, 0.05, 0.05, 0.05, 0.05);
    assertThat(plan.threads()).isOne();
  }

  @Test
  void backlogDoesNotEndWithFewerThreadsThanThereWereBefore() {
    double[] loads = new double[6];
    Arrays.fill(loads, 0.24);
    carry(loads);
    int before = plan.threads();
    plan.onBacklog(0);
    plan.onBacklog(0);

    for (int review = 0; review < 10; review++) {
      plan.review(loads);
      assertThat(plan.threads()).isGreaterThanOrEqualTo(before);
    }

    assertThat(plan.threads()).isEqualTo(before);
  }

  @Test
  void loadThatWaversMovesNoShard() {
    carry(0.2, 0.2, 0.2, 0.2, 0.2, 0.2);
    int[] before = plan.threadOfShard();

    carry(0.25, 0.2, 0.25, 0.2, 0.25, 0.2);
    carry(0.15, 0.25, 0.15, 0.25, 0.15, 0.25);

    assertThat(plan.threadOfShard()).isSameAs(before);
  }

  @Test
  void loadThatJustFillsAThreadDoesNotMakeThreadsComeAndGo() {
    int changes = 0;
    for (int review = 0; review < 600; review++) {
      int before = plan.threads();
      double[] loads = new double[6];
      Arrays.fill(loads, 0.148);
      plan.review(loads);
      changes += plan.threads() == before ? 0 : 1;
    }

    assertThat(changes).as("in half a minute").isLessThan(12);
  }

  @Test
  void shardsShareThreadsWhenOnlyTheirTurnsWouldNotFit() {
    carry(0.6, 0.6, 0.6, 0.6, 0.6, 0.6);
    for (int review = 0; review < 40; review++) {
      double[] loads = new double[6];
      Arrays.fill(loads, 0.3 + 0.15 * plan.threads() / 6);
      plan.review(loads);
    }

    assertThat(plan.threads()).isEqualTo(3);
  }

  private void carry(double... loads) {
    for (int review = 0; review < 40; review++) {
      plan.review(loads);
    }
  }
}
