package dev.keelson.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void aLargeDesignIsDrawnInManySlices() {
    var nodes =
        IntStream.rangeClosed(1, 1_000)
            .mapToObj(id -> PlacementModel.node(id, id == 1 ? "c" : "rack" + id % 2))
            .toList();
    var design = CopysetDesign.begin(List.of(), nodes, 5);

    int slices = 0;
    for (; !design.isFinished(); slices++) {
      design.advance();
    }

    assertThat(slices).isGreaterThan(200);
    assertThat(design.result()).isNotEmpty().allMatch(set -> set.size() == 5);
  }

  @Test
  void sixNodesEachLeadFiftyOfThreeHundredAndFollowAHundred() {
    var model = PlacementModel.of(6).create(300);

    for (int node : model.nodes.keySet()) {
      assertThat(model.leads(node)).isEqualTo(50);
      assertThat(model.holds(node)).isEqualTo(150);
    }
  }

  @Test
  void partitionsCreatedOneAtATimeAreSpreadEvenly() {
    var model = PlacementModel.of(12);
    for (int i = 0; i < 240; i++) {
      model.create(1);
    }

    assertThat(model.nodes.keySet()).allMatch(n -> model.leads(n) == 20 && model.holds(n) == 60);
  }

  @Test
  void aNodeHasSixPeersWhateverTheSizeOfTheCluster() {
    for (int size : new int[] {12, 40, 120, 1000}) {
      var model = PlacementModel.of(size).create(size * 3);

      assertThat(model.nodes.keySet()).as("%d nodes", size).allMatch(n -> model.peers(n) == 6);
    }
  }

  @Test
  void aNodesPartitionsAreSpreadOverAllItsPeers() {
    var model = PlacementModel.of(12).create(432);

    for (int peer = 2; peer <= 12; peer++) {
      int other = peer;
      assertThat(model.partitions.stream().filter(p -> p.preferredLeader() == 1))
          .filteredOn(p -> p.slots().get(1).node() == other)
          .hasSizeLessThanOrEqualTo(6);
    }
  }

  @Test
  void aFreshClusterOfAnyShapeIsEvenAndMovesNothing() {
    for (int replicas : new int[] {1, 2, 3, 5}) {
      for (int size = replicas; size <= 20; size++) {
        for (int partitions : new int[] {1, 7, 100, 333}) {
          var model = new PlacementModel(size, replicas, _ -> "").create(partitions);

          assertThat(model.plan()).as("%d x %d on %d", partitions, replicas, size).isEmpty();
          if (replicas <= 3) {
            var leads = model.each(model::leads);
            assertThat(leads.getMax() - leads.getMin()).isLessThanOrEqualTo(1);
          }
        }
      }
    }
  }

  @Test
  void replicasAreInDifferentRacks() {
    for (int racks : new int[] {3, 4, 10}) {
      var model = new PlacementModel(120, 3, id -> "rack" + (id - 1) * racks / 120).create(1200);

      assertThat(model.partitionsWithTwoInARack()).isZero();
      assertThat(model.each(model::holds).getMax()).isEqualTo(30);
    }
  }

  @Test
  void theOnlyNodeOfAThirdRackHoldsAReplicaOfEveryPartition() {
    var model = new PlacementModel(41, 3, id -> id == 41 ? "lone" : "rack" + id % 2).create(410);

    assertThat(model.partitionsWithTwoInARack()).isZero();
    assertThat(model.leads(41)).isBetween(9, 11);
    assertThat(model.nodes.keySet()).allMatch(node -> node == 41 || model.peers(node) <= 10);
    assertThat(model.plan()).isEmpty();
  }

  @Test
  void newPartitionsAvoidANodeThatIsDownUnlessThereIsNoOther() {
    var six = PlacementModel.of(6);
    six.down.add(2);
    assertThat(six.create(60).holds(2)).isZero();

    var three = PlacementModel.of(3);
    three.down.add(2);
    assertThat(three.create(60).holds(2)).isEqualTo(60);
    assertThat(three.leads(2)).isZero();

    three.down.clear();
    three.rebalance();
    assertThat(three.leads(2)).isEqualTo(20);
  }

  @Test
  void aNewNodeTakesItsShareAndLittleElseMoves() {
    var model = PlacementModel.of(120).create(2400);

    model.add(121, "");
    int copied = model.rebalance();

    assertThat(model.holds(121)).isBetween(57, 60);
    assertThat(model.leads(121)).isBetween(18, 20);
    assertThat(copied).isLessThan(2 * 60);
    assertThat(model.plan()).isEmpty();
  }

  @Test
  void aRetiredNodesReplicasGoElsewhereAndLittleElseMoves() {
    var model = PlacementModel.of(120).create(2400);

    model.down.add(17);
    model.retire(17);
    int copied = model.rebalance();

    assertThat(model.holds(17)).isZero();
    assertThat(copied).isLessThan(2 * 60);
    assertThat(model.plan()).isEmpty();
  }

  @Test
  void withNoElsewhereNothingMoves() {
    var model = PlacementModel.of(3).create(30);

    model.down.add(3);
    model.retire(3);

    assertThat(model.plan()).isEmpty();
  }

  @Test
  void peersStayFewAndLoadEvenThroughYearsOfComingAndGoing() {
    var random = new SplittableRandom(1);
    var model = new PlacementModel(3, 3, id -> "rack" + id % 5).create(1000);
    for (int id = 4; id <= 80; id++) {
      model.add(id, "rack" + id % 5);
      if (id % 4 == 0 && id > 10) {
        model.retire(random.nextInt(1, id));
      }
      model.rebalance();

      assertThat(model.plan()).as("after node %d", id).isEmpty();
      assertThat(model.each(model::peers).getMax()).isLessThanOrEqualTo(10);
    }

    var holds = model.each(model::holds);
    var leads = model.each(model::leads);
    assertThat(holds.getMax() - holds.getMin()).isLessThanOrEqualTo(6);
    assertThat(leads.getMax() - leads.getMin()).isLessThanOrEqualTo(4);
    assertThat(model.partitionsWithTwoInARack()).isZero();
  }
}
