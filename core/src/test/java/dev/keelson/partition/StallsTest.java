package dev.keelson.partition;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ways in which a healthy, connected majority can be kept waiting. */
@Tag("long")
class StallsTest {
  private static final String SAVED = "the publish is saved";

  private Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  @Test
  @KnownBug(id = "J35", failsWith = SAVED)
  void twoOfThreeWriteAfterOneHasLostPower() {
    cluster.node(3).cutPower();
    cluster.runFor(seconds(10));

    cluster.node(2).cutPower();
    cluster.node(2).start();

    assertSavesWithin(cluster.node(1), seconds(60));
  }

  @Test
  @KnownBug(id = "J36", failsWith = SAVED)
  void allThreeReplicasWriteAfterAPowerCutThoughTheControllerIsDown() {
    formAwayFromTheController(TopicSettings.DEFAULT);
    cluster.node(6).crash();
    cluster.runFor(seconds(3));

    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().subList(3, 6).forEach(SimNode::start);

    assertSavesWithin(cluster.node(4), seconds(60));
  }

  @Test
  @KnownBug(id = "J38", failsWith = "the start offset")
  void messagesExpireWhileTheControllerIsDown() {
    formAwayFromTheController(
        TopicSettings.DEFAULT.with(List.of(SettingEdit.set(TopicSetting.RETENTION_MS, 10_000))));
    assertSavesWithin(cluster.node(4), seconds(2));

    cluster.nodes().subList(0, 3).forEach(SimNode::crash);
    cluster.runFor(seconds(300));

    var leadership = cluster.leaderOf("scans").leadership(cluster.partitionOf("scans"));
    assertThat(requireNonNull(leadership).startOffset()).as("the start offset").isEqualTo(1);
  }

  @Test
  @KnownBug(id = "J39", failsWith = "the controller's leader")
  void controllerServesAfterARestartThoughTwoEmptyNodesStayOff() {
    cluster = Simulation.ofNodes(5);
    cluster.runFor(seconds(3));

    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().subList(0, 3).forEach(SimNode::start);
    cluster.runFor(seconds(60));

    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION))
        .as("the controller's leader")
        .isNotNull();
  }

  @Test
  @KnownBug(id = "J46", failsWith = SAVED)
  void restartOfAProcessNeedsNoHolderOfItsMark() {
    cluster.node(3).crash();
    cluster.runFor(seconds(1));
    cluster.node(2).leave();
    cluster.await("the stop", () -> !cluster.node(2).isRunning());

    cluster.node(1).crash();
    cluster.node(2).start();
    cluster.node(3).start();

    assertSavesWithin(cluster.node(2), seconds(60));
  }

  @Test
  @KnownBug(id = "J48", failsWith = "partitions with no leader")
  void nodesThatAreShortOfCpuWriteWithinFiveSecondsOfARebootBesideADeadNode() {
    cluster.withStreams("s", 2_000);
    cluster.node(3).cutPower();
    cluster.runFor(seconds(5));
    cluster.node(2).leave();
    cluster.await("the stop", () -> !cluster.node(2).isRunning());
    cluster.node(2).cutPower();

    cluster.node(2).start();
    cluster.nodes().forEach(node -> node.cpu().starve(250));
    cluster.runFor(seconds(5));

    assertThat(cluster.metadata().placements())
        .filteredOn(each -> cluster.currentLeaderOf(each.partitionId()) == null)
        .as("partitions with no leader")
        .isEmpty();
  }

  @Test
  void nodeThatReachesOnlyOneOtherWritesThroughItWithinTwoSeconds() {
    cluster = Simulation.ofNodes(32).withStream("scans");
    cluster.runFor(seconds(3)); // Until it has saved the metadata, a node knows only the seeds.
    SimNode outsider = cluster.node(32);
    for (int relay = 10; relay < 15; relay++) {
      outsider.crash();
      cluster.network().heal();
      for (SimNode other : cluster.nodes().subList(0, 31)) {
        if (other.id() != relay) {
          outsider.cutFrom(other);
        }
      }
      cluster.runFor(seconds(15));

      outsider.start();

      assertSavesWithin(outsider, seconds(2));
    }
  }

  @Test
  @KnownBug(id = "J49", failsWith = SAVED)
  void nodeThatCrashesBeforeItSavesTheMetadataStillFindsARelay() {
    cluster = Simulation.ofNodes(32).withStream("scans");
    SimNode outsider = cluster.node(32);
    outsider.crash();
    cluster.nodes().subList(0, 31).stream().filter(it -> it.id() != 10).forEach(outsider::cutFrom);
    cluster.runFor(seconds(15));

    outsider.start();

    assertSavesWithin(outsider, seconds(2));
  }

  @Test
  void nodeThatStallsEverySevenSecondsIsFound() {
    assertThat(isAnyFoundSick(List.of(cluster.leaderOf("scans")), millis(80), seconds(7)))
        .as("the node is found sick")
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"80, 7", "150, 12", "150, 19"})
  void nodesThatAllStallInTurnAreNotFoundSick(int stallMillis, int everySeconds) {
    assertThat(isAnyFoundSick(cluster.nodes(), millis(stallMillis), seconds(everySeconds)))
        .isFalse();
  }

  @Test
  @KnownBug(id = "J50", failsWith = "the node is found sick")
  void nodeThatStallsTwiceAMinuteIsFound() {
    assertThat(isAnyFoundSick(List.of(cluster.leaderOf("scans")), millis(500), seconds(30)))
        .as("the node is found sick")
        .isTrue();
  }

  private boolean isAnyFoundSick(List<SimNode> nodes, long stallNanos, long everyNanos) {
    cluster.runFor(seconds(30));
    cluster.producer("scans").sendSteadily(100, 100);
    BooleanSupplier isAnySick =
        () -> nodes.stream().anyMatch(node -> node.core().replicaManager().sickness() != null);
    boolean isFound = false;
    for (int stall = 0; stall < 20 * nodes.size() && !isFound; stall++) {
      SimNode stalling = nodes.get(stall % nodes.size());
      stalling.pause();
      cluster.runFor(stallNanos);
      stalling.resume();
      isFound = cluster.runUntil(isAnySick, everyNanos / nodes.size());
    }
    return isFound;
  }

  private void formAwayFromTheController(TopicSettings settings) {
    var topic = new NewTopic("scans", 1, 3, settings, List.of(List.of(4, 5, 6)));
    cluster = Simulation.ofNodes(6).withTopics(List.of(topic));
    cluster.runFor(seconds(3));
  }

  private void assertSavesWithin(SimNode via, long nanos) {
    SimProducer producer = cluster.producer("scans").via(() -> via);
    producer.send("parcel 7 left the depot");
    assertThat(cluster.runUntil(() -> producer.unsaved() == 0, nanos)).as(SAVED).isTrue();
  }
}
