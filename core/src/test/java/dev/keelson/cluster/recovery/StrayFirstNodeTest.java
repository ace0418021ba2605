package dev.keelson.cluster.recovery;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.schema.Range;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of one grows to three. Its first node's disk then goes back to before that. */
class StrayFirstNodeTest {
  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans", 1);
  private final Operator operator = new Operator(cluster);
  private final SimNode first = cluster.node(1);

  @ParameterizedTest
  @ValueSource(
      strings = {"alone", "second drained", "restarts", "new disks", "moved away", "copied"})
  void nothingThatEitherSideAcknowledgedIsMissingOnceTheFirstNodeIsOverruled(String story) {
    save(first, "scans", "before");
    if (story.equals("second drained")) {
      cluster.addNode();
      cluster.awaitReady().submit(new Command.DrainNode(2));
    }
    SimDisk.Backup backup = backUp();
    if (story.equals("second drained")) {
      cluster.submit(new Command.ResumeNode(2));
    }
    grow(story.equals("moved away") ? List.of(2, 3) : List.of(1, 2, 3));
    for (int i = 0; i < 5 && story.equals("new disks"); i++) {
      first.crash();
      first.restartOnCopyOf(first.disk().backup());
      operator.awaitWhole();
    }
    restartIf(story.equals("restarts"));
    save(first, "scans", "together");
    strayFrom(backup);
    save(first, "scans", "astray");
    restartIf(story.equals("restarts"));
    if (story.equals("copied")) {
      first.restartOnCopyOf(backUp());
    }

    meetAndOverrule();

    assertThat(cluster.readAll("scans")).containsExactly("before", "together", "meanwhile");
    assertThat(operator.returnedOf("scans")).containsExactly("astray");
  }

  /** It sees just what a cluster of one sees after a reboot. */
  @Test
  @KnownBug(id = "J8", failsWith = "the stream itself")
  void whatTheFirstNodeAcknowledgesAstrayStaysInItsStream() {
    SimDisk.Backup backup = backUp();
    grow(List.of(1, 2, 3));
    strayFrom(backup);
    save(first, "scans", "astray");

    meetAndOverrule();

    assertThat(cluster.readAll("scans")).as("the stream itself").contains("astray");
  }

  @Test
  void firstNodeIsFoundOutByAPeerThatNeverHadALinkToIt() {
    SimDisk.Backup backup = backUp();
    grow(List.of(1, 2, 3));
    first.host().isolate();
    SimNode newcomer = cluster.node(3);
    cluster.runFor(seconds(3));
    newcomer.store().putNote("marks", new byte[0], () -> {});
    cluster.runFor(seconds(1) / 20);
    newcomer.restart();
    strayFrom(backup);
    save(first, "scans", "astray");

    first.host().rejoin();
    first.cutFrom(cluster.node(2));
    cluster.runFor(seconds(10));

    assertThat(first.core().cluster().rivals()).containsExactly(3);
  }

  @Test
  void firstNodeIsFoundOutByPeersOfThePreviousRelease() {
    var previous = new Release("old", new Range(6, 7), new Range(1, 7));
    Simulation old = Simulation.setup(1).releases(_ -> previous).start().withStream("scans", 1);
    old.runFor(seconds(3));
    SimDisk.Backup backup = old.node(1).disk().backup();
    old.addNode();
    old.addNode();
    old.awaitReady().runFor(seconds(10));
    old.history.mayHaveRivals = true;
    old.history.strayNode = 1;
    old.node(1).host().isolate();
    old.node(1).restartOnSnapshot(backup);
    old.runFor(seconds(5));

    old.node(1).host().rejoin();
    old.runFor(seconds(10));

    assertThat(old.node(2).core().cluster().rivals()).containsExactly(1);
  }

  @Test
  void strayMessagesReturnThoughTheOthersHaveExpiredAllThatTheLogsShare() {
    SimDisk.Backup backup = backUp();
    grow(List.of(1, 2, 3));
    for (int i = 0; i < 20; i++) {
      save(first, "scans", "together");
    }
    setRetention(1_000);
    cluster.runFor(seconds(15));
    setRetention(-1);
    strayFrom(backup);
    save(first, "scans", "astray");

    meetAndOverrule();

    assertThat(operator.returnedOf("scans")).containsExactly("astray");
  }

  /** It makes more changes than the others have, so its metadata has the higher version. */
  @Test
  void streamsOfBothSidesAreKept() {
    SimDisk.Backup backup = backUp();
    grow(List.of(1, 2, 3));
    restartIf(true);
    create(cluster.node(2), "ours", 3);
    save(first, "ours", "together");
    strayFrom(backup);
    for (int i = 0; i < 50; i++) {
      cluster.submit(first, new Command.PutValue("u/" + i + "/1", ByteBuffer.allocate(8), false));
    }
    create(first, "theirs", 1);
    save(first, "theirs", "astray");

    meetAndOverrule();
    operator.recover(cluster.node(2)); // Its only replica is on a disk that went back.

    assertThat(cluster.readAll("ours")).containsExactly("together");
    assertThat(cluster.readAll("theirs")).containsExactly("astray");
  }

  @Test
  void firstNodeThatIsToldBeforeItLeadsRejoinsWithNoOperator() {
    restartIf(true);
    SimDisk.Backup backup = backUp();
    grow(List.of(1, 2, 3));
    restartIf(true);
    save(first, "scans", "together");

    first.restartOnSnapshot(backup);
    cluster.runFor(seconds(10));

    assertThat(first.core().cluster().rivals()).isEmpty();
    operator.awaitWhole();
    assertThat(cluster.readAll("scans")).containsExactly("together");
  }

  @Test
  void drainedNodeThatReturnsAfterARebootOfTheFirstIsNoRival() {
    SimNode second = cluster.addNode();
    cluster.awaitReady().submit(new Command.DrainNode(2));
    cluster.runFor(seconds(3));
    second.cutPower();
    restartIf(true);

    second.start();
    cluster.runFor(seconds(5));

    assertThat(first.core().peers().isUp(2)).isTrue();
  }

  private SimDisk.Backup backUp() {
    cluster.runFor(seconds(3));
    return first.disk().backup();
  }

  private void grow(List<Integer> replicas) {
    while (cluster.nodes().size() < 3) {
      cluster.addNode();
    }
    var move = new Command.Reassignment(cluster.partitionOf("scans"), replicas);
    cluster.awaitReady().submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(10));
  }

  private void restartIf(boolean restarts) {
    if (restarts) {
      first.cutPower();
      first.start();
      cluster.runFor(seconds(5));
    }
  }

  private void strayFrom(SimDisk.Backup backup) {
    cluster.history.mayHaveRivals = true;
    cluster.history.strayNode = first.id();
    first.host().isolate();
    first.restartOnSnapshot(backup);
    cluster.runFor(seconds(5));
  }

  private void meetAndOverrule() {
    cluster.history.strayNode = -1;
    first.host().rejoin();
    cluster.runFor(seconds(10));
    assertThat(first.core().cluster().rivals()).contains(2);
    assertThat(cluster.node(2).core().cluster().rivals()).containsExactly(1);

    save(cluster.node(2), "scans", "meanwhile");
    operator.recover(cluster.node(2), new Scope(null, null, true));
    cluster.runFor(seconds(60));
  }

  private void setRetention(long millis) {
    var edit = SettingEdit.set(TopicSetting.RETENTION_MS, millis);
    var id = Objects.requireNonNull(cluster.metadata().topic("scans")).id();
    cluster.submit(new Command.AlterSettings(id, List.of(edit)));
  }

  private void create(SimNode via, String name, int replicas) {
    var topic = new NewTopic(name, 1, replicas, TopicSettings.DEFAULT, List.of());
    cluster.submit(via, new Command.CreateTopics(List.of(topic), false));
    cluster.runFor(seconds(2));
  }

  private void save(SimNode via, String stream, String text) {
    cluster.await("the publish", cluster.publish(via, stream, text)::isSaved);
  }
}
