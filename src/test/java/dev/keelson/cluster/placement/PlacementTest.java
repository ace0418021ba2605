package dev.keelson.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void sixNodesEachLeadFiftyOfThreeHundredAndFollowAHundred() {
    var fleet = PlacementModel.of(6).create(300);

    for (int node : fleet.nodes.keySet()) {
      assertThat(fleet.leads(node)).isEqualTo(50);
      assertThat(fleet.holds(node)).isEqualTo(150);
    }
  }

  @Test
  void streamsCreatedOneAtATimeAreSpreadAsWell() {
    var fleet = PlacementModel.of(12);
    for (int i = 0; i < 240; i++) {
      fleet.create(1);
    }

    assertThat(fleet.nodes.keySet()).allMatch(n -> fleet.leads(n) == 20 && fleet.holds(n) == 60);
  }

  @Test
  void aNodeHasSixPeersWhateverTheSizeOfTheCluster() {
    for (int size : new int[] {12, 40, 120, 1000}) {
      var fleet = PlacementModel.of(size).create(size * 3);

      assertThat(fleet.nodes.keySet()).as("%d nodes", size).allMatch(n -> fleet.peers(n) == 6);
    }
  }

  @Test
  void aNodesStreamsAreSpreadOverAllItsPeers() {
    var fleet = PlacementModel.of(12).create(432);

    for (int peer = 2; peer <= 12; peer++) {
      int other = peer;
      assertThat(fleet.partitions.stream().filter(p -> p.preferredLeader() == 1))
          .filteredOn(p -> p.slots().get(1).node() == other)
          .hasSizeLessThanOrEqualTo(6);
    }
  }

  @Test
  void aFreshClusterOfAnyShapeIsEvenAndMovesNothing() {
    for (int replicas : new int[] {1, 2, 3, 5}) {
      for (int size = replicas; size <= 20; size++) {
        for (int streams : new int[] {1, 7, 100, 333}) {
          var fleet = new PlacementModel(size, replicas, _ -> "").create(streams);

          assertThat(fleet.plan()).as("%d x %d on %d", streams, replicas, size).isEmpty();
          if (replicas <= 3) {
            var leads = fleet.each(fleet::leads);
            assertThat(leads.getMax() - leads.getMin()).isLessThanOrEqualTo(1);
          }
        }
      }
    }
  }

  @Test
  void replicasAreInDifferentRacks() {
    for (int racks : new int[] {3, 4, 10}) {
      var fleet = new PlacementModel(120, 3, id -> "rack" + (id - 1) * racks / 120).create(1200);

      assertThat(fleet.partitionsWithTwoInARack()).isZero();
      assertThat(fleet.each(fleet::holds).getMax()).isEqualTo(30);
    }
  }

  @Test
  void theOnlyNodeOfAThirdRackHoldsAReplicaOfEveryStream() {
    var fleet = new PlacementModel(41, 3, id -> id == 41 ? "lone" : "rack" + id % 2).create(410);

    assertThat(fleet.partitionsWithTwoInARack()).isZero();
    assertThat(fleet.leads(41)).isBetween(9, 11);
    assertThat(fleet.nodes.keySet()).allMatch(node -> node == 41 || fleet.peers(node) <= 10);
    assertThat(fleet.plan()).isEmpty();
  }

  @Test
  void newStreamsAvoidANodeThatIsDownUnlessThereIsNoOther() {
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
    var fleet = PlacementModel.of(120).create(2400);

    fleet.add(121, "");
    int copied = fleet.rebalance();

    assertThat(fleet.holds(121)).isBetween(57, 60);
    assertThat(fleet.leads(121)).isBetween(18, 20);
    assertThat(copied).isLessThan(2 * 60);
    assertThat(fleet.plan()).isEmpty();
  }

  @Test
  void aRetiredNodesReplicasGoElsewhereAndLittleElseMoves() {
    var fleet = PlacementModel.of(120).create(2400);

    fleet.down.add(17);
    fleet.retire(17);
    int copied = fleet.rebalance();

    assertThat(fleet.holds(17)).isZero();
    assertThat(copied).isLessThan(2 * 60);
    assertThat(fleet.plan()).isEmpty();
  }

  @Test
  void withNoElsewhereNothingMoves() {
    var fleet = PlacementModel.of(3).create(30);

    fleet.down.add(3);
    fleet.retire(3);

    assertThat(fleet.plan()).isEmpty();
  }

  @Test
  void peersStayFewAndLoadEvenThroughYearsOfComingAndGoing() {
    var random = new SplittableRandom(1);
    var fleet = new PlacementModel(3, 3, id -> "rack" + id % 5).create(1000);
    for (int id = 4; id <= 80; id++) {
      fleet.add(id, "rack" + id % 5);
      if (id % 4 == 0 && id > 10) {
        fleet.retire(random.nextInt(1, id));
      }
      fleet.rebalance();

      assertThat(fleet.plan()).as("after node %d", id).isEmpty();
      assertThat(fleet.each(fleet::peers).getMax()).isLessThanOrEqualTo(10);
    }

    var holds = fleet.each(fleet::holds);
    var leads = fleet.each(fleet::leads);
    assertThat(holds.getMax() - holds.getMin()).isLessThanOrEqualTo(6);
    assertThat(leads.getMax() - leads.getMin()).isLessThanOrEqualTo(4);
    assertThat(fleet.partitionsWithTwoInARack()).isZero();
  }
}
