package dev.keelson.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.balance.DiskUse;
import dev.keelson.cluster.balance.LoadReport;
import dev.keelson.cluster.balance.ReplicaSizes;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes 1, 2 and 3 hold three partitions, and node 3 is dead. Node 9 lacks room. */
class MoveBudgetTest {
  private static final long LARGE = 1;
  private static final long MEDIUM = 2;
  private static final long EMPTY = 3;

  private static final ReplicaSizes SIZES =
      ReplicaSizes.of(
          List.of(
              new LoadReport(
                  1,
                  0,
                  1,
                  List.of(),
                  new DiskUse(
                      (5L << 30) + (8 << 20),
                      0,
                      List.of(
                          new DiskUse.Held(LARGE, 5L << 30), new DiskUse.Held(MEDIUM, 8 << 20))))),
          new Metadata(1, 0, 0));

  private final MoveBudget budget =
      new MoveBudget(node -> node != 3, _ -> false, node -> node == 9);
  private final List<Placement> underWay = new ArrayList<>();
  private ReplicaSizes sizes = SIZES;

  @Test
  void aReceiverTakesMoreReplicasTheSmallerTheyAre() {
    assertThat(fill(move(LARGE, 1, 2, 4))).isEqualTo(8);
    assertThat(fill(move(MEDIUM, 1, 2, 5))).isEqualTo(32);
    underWay.clear();
    assertThat(fill(move(EMPTY, 1, 2, 4))).isEqualTo(256);
  }

  @Test
  void aReplicaOfUnknownSizeCountsAsLarge() {
    sizes = ReplicaSizes.UNKNOWN;

    assertThat(fill(move(EMPTY, 1, 2, 4))).isEqualTo(8);
  }

  @Test
  void eachFurtherReceiverAddsAsManyCopies() {
    assertThat(Stream.of(4, 5, 6, 7, 8).map(node -> fill(move(LARGE, 1, 2, node)))).containsOnly(8);
  }

  @Test
  void movesThatMayNeverEndHoldUpNoOthers() {
    assertThat(fill(move(EMPTY, 1, 2, 9))).isEqualTo(8);

    assertThat(fill(move(EMPTY, 1, 2, 4))).isEqualTo(256);
  }

  @Test
  void movesForBalanceHoldUpNoRepair() {
    fill(move(LARGE, 1, 3, 4));

    assertThat(fill(move(LARGE, 1, 2, 4))).isEqualTo(8);
  }

  @Test
  void aReceiverGetsMovesSoonerAsItFinishesThem() {
    var starts = new ArrayList<Integer>();
    for (int round = 0; round < 5; round++) {
      underWay.clear();
      starts.add(round(move(EMPTY, 1, 2, 4)));
    }

    assertThat(starts).containsExactly(2, 6, 14, 24, 24);
    assertThat(round(move(EMPTY, 1, 2, 4))).as("with none finished").isEqualTo(2);
  }

  /** How many such moves start, if none ends. */
  private int fill(Placement move) {
    int moves = 0;
    for (int started; (started = round(move)) > 0; ) {
      moves += started;
    }
    return moves;
  }

  private int round(Placement move) {
    budget.beginRound(underWay, sizes);
    int moves = 0;
    for (; budget.hasRoomFor(move); moves++) {
      budget.start(move);
      underWay.add(move);
    }
    return moves;
  }

  private static Placement move(long partitionId, Integer... to) {
    List<ReplicaSlot> slots = Stream.of(1, 2, 3).map(node -> new ReplicaSlot(node, 1)).toList();
    return new Placement(partitionId, 1, slots, List.of(), List.of()).movedTo(List.of(to), 2);
  }
}
