package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.controllerOf;
import static dev.keelson.cluster.Stories.load;
import static dev.keelson.cluster.Stories.partitionsOf;
import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When the controller makes spares, where it puts them, and when it lets them go. */
@Tag("long")
class SparePolicyTest {
  private static final long QUICK_NANOS = millis(1);

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Fault {
    SLOW(
        node -> node.disk().setSyncNanos(seconds(2)),
        node -> node.disk().setSyncNanos(QUICK_NANOS)),
    FROZEN(node -> node.disk().freeze(), node -> node.disk().thaw()),
    SICK(node -> node.host().setLagNanos(millis(80)), node -> node.host().setLagNanos(0)),
    DEAD(SimNode::cutPower, SimNode::start),
    CUT_OFF(node -> node.host().isolate(), node -> node.host().rejoin());

    final Consumer<SimNode> begin;
    final Consumer<SimNode> end;

    Fault(Consumer<SimNode> begin, Consumer<SimNode> end) {
      this.begin = begin;
      this.end = end;
    }
  }

  private Simulation cluster = Simulation.ofNodes(1);
  private Cover cover = new Cover(cluster);
  private List<SimProducer> producers = List.of();

  private void start(Setup setup, int streams) {
    cluster = setup.start().withStreams("s", streams);
    cover = new Cover(cluster);
    producers = load(cluster, 10);
    cluster.runFor(seconds(10));
  }

  @ParameterizedTest
  @EnumSource
  void badNodeIsCoveredUntilItIsWell(Fault fault) {
    start(Simulation.setup(6), 18);
    SimNode bad = cluster.node(6);
    List<List<Integer>> before = partitionsOf(cluster).stream().map(Placement::replicas).toList();

    fault.begin.accept(bad);
    cover.awaitVotersOff(bad);

    assertThat(cover.wanted()).allMatch(spare -> spare.forNode() == bad.id());
    assertThat(cover.wanted().stream().map(spare -> spare.slot().node()).distinct())
        .hasSizeGreaterThan(1);
    assertThat(requireNonNull(cluster.metadata().placement(Cluster.CONTROLLER_PARTITION)).spares())
        .isEmpty();

    fault.end.accept(bad);
    cover.awaitNoSpares();

    assertThat(partitionsOf(cluster).stream().map(Placement::replicas)).isEqualTo(before);
    stopAndExpectAllSaved(cluster, producers);
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW", "SICK"})
  void nodeThatIsHandedTheControllerBackIsHeldDownOnlyOnce(Fault fault) {
    start(Simulation.setup(6), 60);
    SimNode bad = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    fault.begin.accept(bad);
    cover.awaitVotersOff(bad);

    fault.end.accept(bad);
    cluster.await(
        "the controller's return",
        () -> bad.equals(cluster.currentLeaderOf(Cluster.CONTROLLER_PARTITION)));
    cluster.runFor(seconds(5));

    assertThat(cover.wanted()).isEmpty();
  }

  @Test
  void twoDisksThatTurnSlowTogetherAreHidden() {
    start(Simulation.setup(5), 10);
    cluster.followersOf("s0").forEach(Fault.SLOW.begin);
    cluster.runFor(seconds(15));

    expectQuickPublishesFor(seconds(5));
  }

  @Test
  void nodeWithLittleFreeSpaceGetsNoSpare() {
    start(Simulation.setup(6), 18);
    cluster.nodes().forEach(node -> node.disk().setCapacityBytes(1L << 30));
    cluster.node(2).disk().setCapacityBytes(100 << 20);
    cluster.runFor(seconds(30));

    cluster.node(6).cutPower();
    cover.awaitVotersOff(cluster.node(6));

    assertThat(cover.wanted()).isNotEmpty().noneMatch(spare -> spare.slot().node() == 2);
  }

  /** In a large cluster the controller has no link to most nodes, and sees no write of theirs. */
  @Test
  void frozenDiskFarFromTheControllerDisplacesOneThatIsALittleSlow() {
    start(Simulation.setup(12), 24);
    List<SimNode> last = cluster.nodes().reversed();
    last.subList(1, 3).forEach(node -> node.disk().setSyncNanos(millis(40)));
    cluster.await("their spares", () -> cluster.metadata().coveredNodes().size() == 2);
    SimNode frozen = last.getFirst();
    cluster.leaderOf(Cluster.CONTROLLER_PARTITION).cutFrom(frozen);
    cluster.runFor(seconds(5));

    frozen.disk().freeze();
    cluster.runFor(seconds(5));

    assertThat(cover.wanted()).anyMatch(spare -> spare.forNode() == frozen.id());
  }

  @Test
  void secondBadDiskCostsNothing() {
    start(Simulation.setup(4), 8);
    List<SimNode> followers = cluster.followersOf("s0");
    followers.getFirst().cutPower();
    cover.awaitVotersOff(followers.getFirst());

    followers.getLast().disk().freeze();

    expectQuickPublishesFor(seconds(20));
  }

  @Test
  void replicaThatIsFarBehindIsCovered() {
    start(Simulation.setup(5), 1);
    SimNode behind = cluster.followersOf("s0").getFirst();
    cluster.leaderOf("s0").cutFrom(behind);
    cluster.runFor(seconds(10));

    assertThat(cluster.votersOf(cluster.partitionOf("s0")).getLast()).hasSize(3);
    assertThat(cover.wanted()).hasSize(1);

    cluster.network().heal();
    cover.awaitNoSpares();
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void spareIsInTheOldReplicasRack() {
    start(Simulation.setup(9).racks(3), 27);
    SimNode bad = cluster.node(9);

    bad.cutPower();
    cover.awaitVotersOff(bad);

    assertThat(cover.wanted().stream().map(spare -> cluster.node(spare.slot().node())).distinct())
        .hasSize(2)
        .allMatch(node -> node.rack().equals(bad.rack()));
  }

  @Test
  void lostRackGetsNoSparesAndKeepsNoneFromOthers() {
    start(Simulation.setup(9).racks(3), 27);
    cluster.rackOf(cluster.node(9)).forEach(SimNode::cutPower);
    cover.expectNoSpareFor(seconds(15));

    Fault.SLOW.begin.accept(cluster.node(8));
    cluster.runFor(seconds(40));

    assertThat(cluster.metadata().coveredNodes()).containsExactly(8);
    expectQuickPublishesFor(seconds(5));
  }

  @Test
  void twoNodesAreCoveredAtOnceAndTheDeadFirst() {
    start(Simulation.setup(12), 36);
    for (int id = 8; id <= 11; id++) {
      cluster.node(id).disk().setSyncNanos(millis(100));
    }
    cluster.runFor(seconds(10));
    assertThat(cluster.metadata().coveredNodes()).hasSize(2);

    cluster.node(12).cutPower();
    cluster.runFor(seconds(10));

    assertThat(cluster.metadata().coveredNodes()).hasSize(2).contains(12);
    long version = cluster.metadata().version();
    cluster.runFor(seconds(30));
    assertThat(cluster.metadata().version()).isEqualTo(version);
  }

  @Test
  void spareThatTurnsBadIsReplaced() {
    start(Simulation.setup(7), 1);
    SimNode bad = cluster.followersOf("s0").getFirst();
    bad.disk().freeze();
    cover.awaitVotersOff(bad);
    SimNode first = cover.spareOf("s0");

    first.cutPower();
    cover.awaitVotersOff(bad, first);
    cluster.runFor(seconds(3));

    assertThat(cover.placementOf("s0").spareNodes()).hasSize(1).doesNotContain(first.id());
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void diskThatFlapsKeepsItsSpares() {
    start(Simulation.setup(5), 1);
    SimNode bad = cluster.followersOf("s0").getFirst();
    var made = new HashSet<Spare>();

    for (int flap = 0; flap < 12; flap++) {
      Fault.SLOW.begin.accept(bad);
      cluster.runFor(seconds(6));
      made.addAll(cover.wanted());
      Fault.SLOW.end.accept(bad);
      cluster.runFor(seconds(25));
    }

    assertThat(made).hasSizeBetween(1, 3);
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void newControllerTakesOverTheSpares() {
    start(Simulation.setup(7), 14);
    SimNode bad = cluster.node(7);
    Fault.SLOW.begin.accept(bad);
    cover.awaitVotersOff(bad);
    List<Spare> before = cover.wanted();

    controllerOf(cluster).restart();
    cluster.runFor(seconds(20));
    assertThat(cover.wanted()).isEqualTo(before);

    Fault.SLOW.end.accept(bad);
    cover.awaitNoSpares();
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void clusterWhoseDisksAreAllSlowMakesNoSpares() {
    start(Simulation.setup(6), 18);
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(300 + 50 * node.id())));
    cover.expectNoSpareFor(seconds(30));

    cluster.nodes().forEach(Fault.SLOW.end);
    cover.expectNoSpareFor(seconds(30));
  }

  @Test
  void nodesThatStartOneAfterAnotherMakeNoSpares() {
    start(Simulation.setup(9), 27);
    cluster.nodes().forEach(SimNode::cutPower);

    for (SimNode node : cluster.nodes()) {
      node.start();
      cover.expectNoSpareFor(seconds(3));
    }

    cover.expectNoSpareFor(seconds(30));
  }

  @Test
  void streamsWithOneReplicaOrWithSlackGetNone() {
    cluster = Simulation.ofNodes(7).withStream("one", 1).withStream("five", 5);
    cover = new Cover(cluster);
    cluster.runFor(seconds(10));
    List<SimNode> five = cluster.replicasOf("five");
    cluster.replicasOf("one").stream()
        .filter(node -> !five.contains(node))
        .limit(1)
        .forEach(SimNode::cutPower);
    five.getFirst().disk().freeze();
    cluster.runFor(seconds(15));
    assertThat(cover.placementOf("five").spares()).isEmpty();

    five.getLast().disk().freeze();
    cluster.runFor(seconds(10));

    assertThat(cover.placementOf("five").spares()).hasSize(1);
    assertThat(cover.placementOf("one").spares()).isEmpty();
  }

  private void expectQuickPublishesFor(long nanos) {
    long fromNanos = cluster.nanos();
    cluster.runFor(nanos);
    stopAndExpectAllSaved(cluster, producers);
    assertThat(producers.stream().flatMap(producer -> producer.timings().stream()))
        .filteredOn(timing -> timing.dueNanos() >= fromNanos)
        .isNotEmpty()
        .allMatch(timing -> timing.waitNanos() < millis(50));
  }
}
