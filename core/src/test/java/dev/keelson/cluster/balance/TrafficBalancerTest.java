package dev.keelson.cluster.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.placement.Racks;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The policy, over hours. {@code -Dseeds=20} tries more deals of the traffic. */
@Tag("long")
class TrafficBalancerTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1);
  private static final double PROMISED = 1.25;

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12, 120})
  void zipfTrafficIsEvenedOutAndThenLeftAlone(int nodes) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var model = new BalanceModel(nodes, seed);
      Set<Set<Integer>> copysets = replicaSets(model);
      Zipf.Busiest before = model.busiest();

      model.runFor(60);
      Zipf.Busiest soon = model.busiest();
      assertThat(model.replicaMoves).isZero();
      model.runFor(1_140);
      int moves = model.moves();
      report(nodes, "steady: %s; after a minute %s".formatted(before, soon), model);
      model.runFor(2_400);

      report(nodes, "steady, an hour", model);
      assertThat(Math.min(soon.led(), soon.load())).isLessThan(PROMISED);
      assertThat(model.busiest().load()).isLessThan(PROMISED);
      assertThat(model.moves() - moves).isLessThan(10);
      assertThat(replicaSets(model)).isSubsetOf(copysets);
      assertThat(replicaSets(model))
          .noneMatch(
              set -> new Racks(model.metadata().nodes()).couldSpreadBetter(List.copyOf(set)));
      assertThat(model.evenOutCounts()).as("moves that would undo the balance").isZero();
    }
  }

  /** No partition is far above the mean, so there is no excuse for any node. */
  @Test
  void flatterTrafficIsEvenedOutOnALargeCluster() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var model = new BalanceModel(120, seed);
      model.traffic = new Zipf(BalanceModel.STREAMS, 0.5, 800_000, model.random);
      Zipf.Busiest before = model.busiest();

      model.runFor(1_200);

      report(120, "Zipf 0.5: " + before, model);
      assertThat(model.busiest().overMean()).isLessThan(PROMISED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 120})
  void noiseMovesNextToNothing(int nodes) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var model = new BalanceModel(nodes, seed);
      model.noise = _ -> model.random.nextDouble(0.5, 1.5);
      model.runFor(1_200);
      int moves = model.moves();

      model.runFor(3_600);

      report(nodes, "noisy, %d moves in the last hour".formatted(model.moves() - moves), model);
      assertThat(model.busiest().load()).isLessThan(PROMISED);
      assertThat(model.moves() - moves).isLessThan(BalanceModel.STREAMS / 20);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 120})
  void balancerFollowsTrafficThatChanges(int nodes) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var model = new BalanceModel(nodes, seed);
      for (int deal = 0; deal < 4; deal++) {
        model.traffic = model.zipfAt(0.6);
        model.runFor(1_200);
        report(nodes, "changing, deal " + deal, model);
        assertThat(model.busiest().load()).isLessThan(PROMISED);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 120})
  void trafficThatFlipsEveryMinuteIsNotChasedForLong(int nodes) {
    var model = new BalanceModel(nodes, 1);
    List<Zipf> deals = List.of(model.zipfAt(0.6), model.zipfAt(0.6));
    int[] moves = new int[60];

    for (int minute = 0; minute < 60; minute++) {
      model.traffic = deals.get(minute % 2);
      model.runFor(60);
      moves[minute] = model.moves();
    }

    report(nodes, "flipping, %d moves in the second half".formatted(moves[59] - moves[29]), model);
    assertThat(moves[59] - moves[29]).isLessThan(BalanceModel.STREAMS / 20);
    assertThat(Arrays.stream(model.movesOf).max().orElseThrow()).isLessThanOrEqualTo(6);
  }

  @Test
  void aLightLoadMovesNothingHoweverUneven() {
    var model = new BalanceModel(12, 1);
    model.traffic = model.zipfAt(0.02);

    model.runFor(3_600);

    assertThat(model.busiest().load()).isGreaterThan(PROMISED);
    assertThat(model.moves()).isZero();
  }

  @Test
  void aNodeWithHeadroomIsRelievedOnlyAfterFiveMinutes() {
    var model = new BalanceModel(12, 1);
    model.traffic = model.zipfAt(0.2);

    model.runFor(295);
    assertThat(model.moves()).isZero();

    model.runFor(60);
    assertThat(model.busiest().led()).isLessThan(PROMISED);
  }

  @Test
  void aBurstOfTenSecondsMovesNothing() {
    var model = new BalanceModel(12, 1);
    model.traffic = new Zipf(BalanceModel.STREAMS, 0, 50_000, model.random);
    for (int burst = 0; burst < 20; burst++) {
      model.noise = stream -> stream == 7 ? 1_000 : 1;
      model.runFor(10);
      model.noise = _ -> 1;
      model.runFor(50);
    }

    assertThat(model.moves()).isZero();
  }

  @Test
  void aClusterThatIsEquallyOverloadedEverywhereMovesNothing() {
    var model = new BalanceModel(12, 1);
    model.traffic = new Zipf(BalanceModel.STREAMS, 0, 300_000, model.random);
    model.noise = _ -> model.random.nextDouble(0.5, 1.5);

    model.runFor(3_600);

    assertThat(model.moves()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12})
  void anUnevenOverloadMovesNothing(int nodes) {
    var model = new BalanceModel(nodes, 1);
    model.traffic = model.zipfAt(2);

    model.runFor(600);

    assertThat(model.moves()).isZero();
  }

  @Test
  void aSickNodesHandOffIsNoImbalance() {
    var model = new BalanceModel(6, 1);
    model.traffic = new Zipf(BalanceModel.STREAMS, 0, 60_000, model.random);
    model.sick.add(2);

    model.runFor(1_200);

    assertThat(model.moves()).isZero();
  }

  @Test
  void aSickNodeIsGivenNothing() {
    var model = new BalanceModel(6, 1);
    int sick = model.busiest().node() % 6 + 1;
    model.sick.add(sick);
    List<Integer> led = ledBy(model, sick);

    model.runFor(1_200);

    assertThat(model.moves()).isPositive();
    assertThat(ledBy(model, sick)).isSubsetOf(led);
  }

  @Test
  void partitionsThatWerePlacedByHandStay() {
    var model = new BalanceModel(12, 1);
    List<Integer> pinned = IntStream.range(0, BalanceModel.STREAMS / 2).boxed().toList();
    pinned.forEach(model::pin);

    model.runFor(600);

    assertThat(model.replicaMoves).isPositive();
    assertThat(pinned).allMatch(stream -> model.movesOf[stream] == 0);
  }

  @Test
  void bytesCountAsWellAsRequests() {
    var model = new BalanceModel(12, 1);
    model.traffic = model.zipfAt(0.02);
    model.bytesPerPublish = 256 << 10;

    model.runFor(60);

    assertThat(model.moves()).isPositive();
  }

  @Test
  void aSmallNodeLeadsLess() {
    var model = new BalanceModel(3, 1);
    model.traffic = new Zipf(BalanceModel.STREAMS, 0.7, 20_000, model.random);
    model.capacity = node -> BalanceModel.CAPACITY / (node == 1 ? 2 : 1);

    model.runFor(600);

    // Its share is a fifth of all the work, and following alone takes a sixth.
    double led = ledBy(model, 1).stream().mapToDouble(stream -> model.traffic.rates[stream]).sum();
    assertThat(led).isLessThan(20_000 * 0.15);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void aNewNodeRelievesTheBusiest(int nodes) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var model = new BalanceModel(nodes, seed);
      model.runFor(1_200);
      double before = model.busiest().overMean() / nodes;

      for (int added = 0; added < 3; added++) {
        model.addNode(); // One for each rack.
      }
      model.runFor(1_200);

      report(nodes + 3, "three nodes added", model);
      assertThat(model.busiest().overMean() / (nodes + 3)).isLessThan(before * 0.85);
      assertThat(model.busiest().load()).isLessThan(PROMISED);
      assertThat(model.evenOutCounts()).isZero();
    }
  }

  private static List<Integer> ledBy(BalanceModel model, int node) {
    return IntStream.range(0, BalanceModel.STREAMS)
        .filter(stream -> model.placement(stream).preferredLeader() == node)
        .boxed()
        .toList();
  }

  private static Set<Set<Integer>> replicaSets(BalanceModel model) {
    return IntStream.range(0, BalanceModel.STREAMS)
        .mapToObj(stream -> Set.copyOf(model.placement(stream).replicas()))
        .collect(Collectors.toSet());
  }

  private static void report(int nodes, String what, BalanceModel model) {
    System.out.printf(
        "%d nodes, %s; now %s; moves of leaders %d, of replicas %d, of one partition %d%n",
        nodes,
        what,
        model.busiest(),
        model.leaderMoves,
        model.replicaMoves,
        Arrays.stream(model.movesOf).max().orElseThrow());
  }
}
