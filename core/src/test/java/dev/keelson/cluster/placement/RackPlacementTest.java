package dev.keelson.cluster.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Rebalance.Move;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random racks and histories, run on a {@link PlacementModel}. The check tries every choice of
 * nodes, and shares no code with {@link Racks}. For more: {@code mvn test -Dtest=RackPlacementTest
 * -Dhistories=20000}.
 */
class RackPlacementTest {
  private static final int HISTORIES = Integer.getInteger("histories", 200);
  private static final int EVENTS = 12;
  private static final int MAX_NODES = 14;

  /** Some racks are drawn more often than others, and the last choice is no rack. */
  private static final List<String> RACKS = List.of("a", "a", "b", "a", "c", "b", "d", "e", "");

  @Test
  void afterAnyHistoryEveryPartitionIsSpreadAsWellAsItCanBeAndNothingMoreMoves() {
    for (int seed = 0; seed < HISTORIES; seed++) {
      var random = new SplittableRandom(seed);
      int replicas = random.nextBoolean() ? 3 : random.nextInt(2, 8);
      List<String> racks = RACKS.subList(0, random.nextInt(1, RACKS.size() + 1));
      int size = random.nextInt(replicas, MAX_NODES + 1);
      var model =
          new PlacementModel(size, replicas, _ -> pick(racks, random))
              .create(random.nextInt(1, 80));
      // Leaders are chosen one partition at a time, so a plan may still find a better one.
      assertThat(model.rebalance()).as("replicas copied at once, seed %d", seed).isZero();
      expectBestSpread(model, replicas, "seed " + seed);

      for (int event = 1; event <= EVENTS; event++) {
        String story = "seed %d, event %d".formatted(seed, event);
        do {
          change(model, replicas, pick(racks, random), random);
        } while (random.nextBoolean());
        model.plan().forEach(move -> expectNoStepWorseThanBothEnds(model, move, story));
        model.rebalance();
        expectBestSpread(model, replicas, story);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"3 2 1", "3 2 2", "4 3 3", "7 2", "6 3 2 1", "20 20 1", "41 40 40", "60 30 30"})
  void theNodesOfARackHoldAboutAsManyAsEachOtherAndAllLeadAlike(String sizes) {
    var racks = new ArrayList<String>();
    for (String size : sizes.split(" ", -1)) {
      racks.addAll(Collections.nCopies(Integer.parseInt(size), "rack" + racks.size()));
    }

    var model =
        new PlacementModel(racks.size(), 3, id -> racks.get(id - 1)).create(60 * racks.size());

    for (Node node : model.nodes.values()) {
      double fair =
          model.nodes.values().stream()
              .filter(other -> other.rack().equals(node.rack()))
              .mapToInt(other -> model.holds(other.id()))
              .average()
              .orElseThrow();
      // A tenth is tolerated, and each of a node's sets holds a whole number of partitions.
      assertThat((double) model.holds(node.id())).isBetween(0.9 * fair - 2, 1.1 * fair + 2);
      assertThat(model.leads(node.id())).isBetween(58, 62);
      // Two for each set, and a node is in no more sets than its rack's share of them, rounded up.
      int sets = Math.ceilDiv(racks.size(), Collections.frequency(racks, node.rack()));
      assertThat(model.peers(node.id())).isLessThanOrEqualTo(2 * Math.max(sets, 4));
    }
  }

  @Test
  void aNodeThatMakesTheRacksUnevenMovesLittleButItsOwnShare() {
    var model = new PlacementModel(120, 3, id -> "rack" + id % 3).create(2400);

    model.add(121, "rack0");

    assertThat(model.rebalance()).isLessThan(3 * 60);
  }

  @Test
  void partitionsThatShareARackAreMovedBeforeThoseThatOnlyEvenTheLoad() {
    var model = new PlacementModel(9, 3, id -> "rack" + id % 3).create(90);
    model.add(1, "rack2");

    List<Boolean> sharing =
        model.plan().stream().map(move -> sharedPairs(model, move.from().replicas()) > 0).toList();

    assertThat(sharing).contains(true, false).isSortedAccordingTo(Collections.reverseOrder());
  }

  @Test
  void theFirstNodeToBeGivenARackAttractsNothing() {
    var model = PlacementModel.of(12).create(120);

    model.add(1, "a");

    assertThat(model.plan()).isEmpty();
  }

  /**
   * A node joins, leaves or changes its rack; or partitions are created while some nodes are down.
   */
  private static void change(
      PlacementModel model, int replicas, String rack, SplittableRandom random) {
    List<Integer> ids = List.copyOf(model.nodes.keySet());
    switch (random.nextInt(4)) {
      case 0 -> model.add(ids.size() < MAX_NODES ? ids.getLast() + 1 : ids.getFirst(), rack);
      case 1 -> model.add(pick(ids, random), rack);
      case 2 -> {
        if (ids.size() > replicas) {
          model.retire(pick(ids, random));
        }
      }
      default -> {
        ids.stream().filter(_ -> random.nextInt(4) == 0).forEach(model.down::add);
        model.create(random.nextInt(1, 20));
        model.down.clear();
      }
    }
  }

  private static void expectBestSpread(PlacementModel model, int replicas, String story) {
    List<Integer> ids = List.copyOf(model.nodes.keySet());
    int fewest = fewestPairs(model, ids, new ArrayList<>(), replicas);
    var racks = new Racks(model.nodes.values());
    for (Placement placement : model.partitions) {
      assertThat(sharedPairs(model, placement.replicas())).as(story).isEqualTo(fewest);
      assertThat(racks.couldSpreadBetter(placement.replicas())).as(story).isFalse();
    }
    assertThat(sharedPairs(model, racks.spread(ids, replicas))).as(story).isEqualTo(fewest);
    assertThat(model.plan()).as(story).isEmpty();
  }

  private static void expectNoStepWorseThanBothEnds(PlacementModel model, Move move, String story) {
    var racks = new Racks(model.everNodes.values());
    List<Integer> at = move.from().replicas();
    int worst = Math.max(sharedPairs(model, at), sharedPairs(model, move.to()));
    while (!racks.firstSteps(at, move.to()).isEmpty()) {
      at = racks.firstSteps(at, move.to()).getFirst();
      assertThat(sharedPairs(model, at)).as(story).isLessThanOrEqualTo(worst);
    }
  }

  private static int fewestPairs(
      PlacementModel model, List<Integer> left, List<Integer> chosen, int size) {
    int fewest = chosen.size() == size ? sharedPairs(model, chosen) : Integer.MAX_VALUE;
    for (int i = 0; i < left.size() && chosen.size() < size; i++) {
      chosen.add(left.get(i));
      fewest = Math.min(fewest, fewestPairs(model, left.subList(i + 1, left.size()), chosen, size));
      chosen.removeLast();
    }
    return fewest;
  }

  private static int sharedPairs(PlacementModel model, List<Integer> nodes) {
    var seen = new HashMap<String, Integer>();
    int pairs = 0;
    for (int node : nodes) {
      String rack = requireNonNull(model.everNodes.get(node)).rack();
      pairs += rack.isEmpty() ? 0 : seen.merge(rack, 1, Integer::sum) - 1;
    }
    return pairs;
  }

  private static <T> T pick(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
