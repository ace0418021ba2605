package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.controllerOf;
import static dev.keelson.cluster.Stories.load;
import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.schema.Range;
import dev.keelson.schema.Release;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Clusters whose nodes run different releases. */
class UpgradeTest {
  static final Release OLD = new Release("old", new Range(7, 7), new Range(7, 7));
  static final Release NEW = new Release("new", new Range(7, 8), new Range(7, 8));

  /** Has dropped what the old one speaks. */
  private static final Release FAR_AHEAD = new Release("far", new Range(8, 9), new Range(8, 9));

  private static final Command RAISE = new Command.SetFeatureLevel(8);

  private final Map<Integer, Release> releases = new HashMap<>();

  private Setup setup(Release... ofEachNode) {
    for (Release release : ofEachNode) {
      releases.put(releases.size() + 1, release);
    }
    return Simulation.setup(ofEachNode.length).releases(releases::get);
  }

  /** A cluster that began on the old release, and has been upgraded but not raised. */
  private Simulation upgraded() {
    return upgradedTo(NEW);
  }

  private Simulation upgradedTo(Release release) {
    Simulation cluster = setup(OLD, OLD, OLD).start().withStream("scans");
    cluster.nodes().forEach(node -> restartOn(release, node));
    return cluster;
  }

  private void restartOn(Release release, SimNode node) {
    Simulation cluster = node.simulation;
    if (node.isRunning()) {
      node.leave();
      cluster.await(node + " to stop", () -> !node.isRunning());
    }
    startOn(release, node);
    cluster.awaitReady().runFor(seconds(2));
  }

  private void startOn(Release release, SimNode node) {
    releases.put(node.id(), release);
    node.start();
  }

  private static void awaitLevel(Simulation cluster, int level) {
    for (SimNode node : Stories.running(cluster)) {
      cluster.await(
          node + " to settle at level " + level,
          () -> {
            FeatureLevel known = node.metadata().featureLevel();
            return known.current() == level && !known.isRising();
          });
    }
  }

  static boolean isRaised(Metadata metadata) {
    return metadata.featureLevel().current() == 8;
  }

  private static CommandResult refusal(Verdict verdict) {
    return new CommandResult.Decided(List.of(verdict));
  }

  private static SimNode followerOfController(Simulation cluster) {
    return cluster.node(controllerOf(cluster).id() == 3 ? 2 : 3);
  }

  @Test
  void aNewClusterStartsAtTheHighestLevelOfItsFounders() {
    assertThat(isRaised(setup(NEW, NEW, NEW).start().metadata())).isTrue();
  }

  @Test
  void oneOldFounderHoldsTheLevelDown() {
    assertThat(isRaised(setup(NEW, NEW, OLD).start().metadata())).isFalse();
  }

  @Test
  void seedsWithNoLevelInCommonFoundNothing() {
    Simulation cluster = setup(NEW, OLD, FAR_AHEAD).startUnformed();

    cluster.runFor(seconds(5));

    assertThat(cluster.node(1).exitReason()).contains("cannot work together: [new, old, far]");
    assertThat(cluster.node(2).metadata().clusterId()).isZero();
  }

  @Test
  void aClusterUnderLoadIsUpgradedDowngradedAndRaised() {
    Simulation cluster = setup(OLD, OLD, OLD).start().withStreams("s", 6);
    List<SimProducer> producers = load(cluster, 20);

    restartOn(NEW, cluster.node(1));
    restartOn(NEW, cluster.node(2));
    assertThat(cluster.submit(RAISE)).isEqualTo(refusal(Verdict.LEVEL_UNSUPPORTED));
    restartOn(NEW, cluster.node(3));
    restartOn(OLD, cluster.node(2));
    assertThat(cluster.submit(RAISE)).isEqualTo(refusal(Verdict.LEVEL_UNSUPPORTED));
    restartOn(NEW, cluster.node(2));
    assertThat(isRaised(cluster.metadata())).isFalse();
    assertThat(cluster.submit(RAISE)).isEqualTo(DONE);

    awaitLevel(cluster, 8);
    stopAndExpectAllSaved(cluster, producers);
    assertThat(cluster.submit(new Command.SetFeatureLevel(7)))
        .isEqualTo(refusal(Verdict.LEVEL_CANNOT_FALL));
  }

  @Test
  void eachLinkUsesTheHighestWireVersionOfItsTwoEnds() {
    Simulation cluster = setup(NEW, NEW, OLD).start().withStream("scans");

    assertThat(cluster.node(1).core().peers().wireVersionWith(2)).isEqualTo(8);
    assertThat(cluster.node(1).core().peers().wireVersionWith(3)).isEqualTo(7);
    assertThat(cluster.node(3).core().peers().wireVersionWith(1)).isEqualTo(7);
  }

  @Test
  void onceTheLevelIsRaisedAnOldReleaseLeavesTheFolderAlone() {
    Simulation cluster = upgraded();
    cluster.submit(RAISE);
    cluster.await("the level to rise", () -> isRaised(cluster.metadata()));
    // Most nodes have yet to hear of that.
    cluster.nodes().forEach(SimNode::cutPower);

    for (SimNode node : cluster.nodes()) {
      Map<String, ByteBuffer> before = node.disk().contents();
      startOn(OLD, node);
      assertThat(node.exitReason()).contains("is at feature level 8");
      assertThat(node.disk().contents()).isEqualTo(before);
    }

    cluster.nodes().forEach(node -> startOn(NEW, node));
    awaitLevel(cluster.awaitReady(), 8);
  }

  @Test
  void aNodeThatWasDowngradedUnnoticedCallsTheRaiseOff() {
    Simulation cluster = upgraded();
    SimNode node = followerOfController(cluster);
    node.host().isolate();
    node.crash();
    startOn(OLD, node);

    assertThat(cluster.submit(controllerOf(cluster), RAISE)).isEqualTo(DONE);
    cluster.runFor(seconds(5));
    assertThat(cluster.metadata().unpreparedNodes()).containsExactly(node.id());
    node.host().rejoin();

    cluster.await("the raise to end", () -> !cluster.metadata().featureLevel().isRising());
    awaitLevel(cluster, 7);
    cluster.nodes().forEach(each -> restartOn(OLD, each));
    assertThat(cluster.nodes()).allMatch(SimNode::isRunning);
  }

  @Test
  void aRaiseWaitsForEveryDiskAndOutlivesItsController() {
    Simulation cluster = upgraded();
    SimNode slow = followerOfController(cluster);
    slow.disk().freeze();
    cluster.submit(RAISE);
    cluster.runFor(seconds(5));
    assertThat(isRaised(cluster.metadata())).isFalse();

    controllerOf(cluster).restart();
    slow.disk().thaw();

    awaitLevel(cluster, 8);
  }

  @Test
  void anOperatorCanCallOffARaiseThatWaits() {
    Simulation cluster = upgraded();
    SimNode slow = followerOfController(cluster);
    slow.disk().freeze();
    cluster.submit(RAISE);
    cluster.runFor(seconds(1));

    assertThat(cluster.submit(new Command.SetFeatureLevel(7))).isEqualTo(DONE);
    slow.disk().thaw();

    awaitLevel(cluster, 7);
    cluster.nodes().forEach(each -> restartOn(OLD, each));
    assertThat(cluster.nodes()).allMatch(SimNode::isRunning);
  }

  @Test
  void anOldNodeThatJoinsDuringARaiseCallsItOff() {
    Simulation cluster = upgraded();
    followerOfController(cluster).disk().freeze();
    cluster.submit(RAISE);

    releases.put(4, OLD);
    SimNode joiner = cluster.addNode();
    cluster.awaitReady();

    awaitLevel(cluster, 7);
    assertThat(joiner.isRunning()).isTrue();
  }

  @Test
  void anOldNodeCannotJoinAfterARaise() {
    Simulation cluster = upgraded();
    cluster.submit(RAISE);
    awaitLevel(cluster, 8);

    releases.put(4, OLD);
    SimNode joiner = cluster.addNode();
    cluster.runFor(seconds(5));

    assertThat(joiner.exitReason())
        .startsWith(
            "the cluster is at feature level 8, but this node (Keelson old) supports level 7.");
    assertThat(cluster.metadata().node(4)).isNull();
    restartOn(NEW, joiner);
    assertThat(isRaised(joiner.metadata())).isTrue();
  }

  @Test
  void aNodeThatNeedsAHigherLevelCannotJoin() {
    Simulation cluster = upgraded();

    releases.put(4, FAR_AHEAD);
    SimNode joiner = cluster.addNode();
    cluster.runFor(seconds(5));

    assertThat(joiner.exitReason()).contains("level 7", "run `keelson feature raise` first");
    assertThat(cluster.metadata().node(4)).isNull();
  }

  @Test
  void aNodeWithNoWireVersionInCommonStopsAndTheOthersGoOn() {
    Simulation cluster = setup(OLD, OLD, OLD).start().withStream("scans");
    var foreign = new Release("far", new Range(8, 9), OLD.featureLevels());

    cluster.node(3).crash();
    startOn(foreign, cluster.node(3));
    cluster.runFor(seconds(1));
    releases.put(4, foreign);
    cluster.addNode();
    cluster.runFor(seconds(5));

    assertThat(List.of(cluster.node(3), cluster.node(4)))
        .extracting(SimNode::exitReason)
        .allMatch(reason -> reason.contains("runs Keelson old (wire version 7)"));
    stopAndExpectAllSaved(cluster, sendForASecond(cluster));
  }

  private static List<SimProducer> sendForASecond(Simulation cluster) {
    List<SimProducer> producers = load(cluster, 20);
    cluster.runFor(seconds(1));
    return producers;
  }

  @Test
  void aRaiseIsRefusedWhileANodeIsDown() {
    Simulation cluster = upgraded();
    followerOfController(cluster).crash();
    cluster.runFor(seconds(5));

    assertThat(cluster.submit(RAISE)).isEqualTo(refusal(Verdict.NODES_DOWN));
  }

  @Test
  void anUpgradedNodeServesWithoutAController() {
    Simulation cluster = setup(OLD, OLD, OLD, OLD).start();
    cluster.runFor(seconds(2));
    cluster.node(1).crash();
    cluster.node(2).crash();

    restartOn(NEW, cluster.node(4));

    assertThat(cluster.node(4).core().cluster().isReady()).isTrue();
  }
}
