package dev.keelson.cluster.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.placement.PlacementModel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RingsTest {
  private static final List<Node> NODES =
      IntStream.range(0, 1000).mapToObj(id -> PlacementModel.node(id, "")).toList();

  @Test
  void fourLinksANodeReachAThousandNodesInAFewHops() {
    assertThat(NODES).allMatch(node -> Rings.neighbours(node.id(), NODES, _ -> true).size() <= 4);
    assertThat(reached(8, _ -> true)).hasSize(1000);
  }

  @Test
  void theLivingStayConnectedWhenAThirdAreDead() {
    assertThat(reached(12, id -> id % 3 != 1)).hasSize(667);
  }

  @Test
  void aNodeThatJoinsDisturbsOnlyItsNeighbours() {
    List<Node> before = NODES.subList(0, 999);

    assertThat(before)
        .filteredOn(
            node ->
                !Rings.neighbours(node.id(), before, _ -> true)
                    .equals(Rings.neighbours(node.id(), NODES, _ -> true)))
        .hasSize(4);
  }

  private static Set<Integer> reached(int hops, IntPredicate isUp) {
    var reached = new HashSet<>(List.of(0));
    List<Integer> frontier = List.of(0);
    for (int hop = 0; hop < hops; hop++) {
      frontier =
          frontier.stream()
              .flatMap(node -> Rings.neighbours(node, NODES, isUp).stream())
              .filter(node -> isUp.test(node) && reached.add(node))
              .toList();
    }
    return reached;
  }
}
