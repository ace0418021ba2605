package dev.keelson.partition;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.PublishAssert.assertThat;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Cover;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import dev.keelson.store.disk.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactedTopicTest {
  private static final int KEYS = 100;
  private static final String PADDING = " ".repeat(200);

  private final Simulation cluster = Simulation.ofNodes(4);
  private int sequence;

  CompactedTopicTest() {
    var eager =
        List.of(
            set(CLEANUP_POLICY, "compact"),
            set(SEGMENT_MS, 100),
            set(MIN_CLEANABLE_DIRTY_RATIO, 0),
            set(DELETE_RETENTION_MS, 1_000));
    cluster.withTopics(List.of(new NewTopic("parcels", 1, 3, TopicSettings.DEFAULT.with(eager))));
  }

  @Test
  void everyReplicaCompactsAndARetryIsStillADuplicate() {
    writeAll("loaded");
    writeAll("delivered");
    cluster.runFor(seconds(5));

    assertThat(cluster.readAll("parcels")).isEqualTo(all("delivered"));
    for (SimNode node : cluster.replicasOf("parcels")) {
      assertThat(logOn(node).base().offset()).isEqualTo(2 * KEYS);
    }
    cluster.leaderOf("parcels").crash();
    assertThat(send(2 * KEYS - 1, "again")).isDuplicateOf(2 * KEYS - 1);
    assertThat(send(3, "again")).hasOutcome(new Outcome.Duplicate(-1));
    assertThat(send(2 * KEYS, keyed(0) + "new")).isSavedAt(2 * KEYS);
  }

  @Test
  void followerThatIsBrieflyAwayCatchesUpFromTheLog() {
    SimNode absent = cluster.followersOf("parcels").getFirst();
    absent.crash();
    writeAll("loaded");
    cluster.runFor(seconds(10));

    assertThat(logOn(cluster.leaderOf("parcels")).base().offset()).isZero();
    absent.start();
    cluster.runFor(seconds(10));
    assertThat(logOn(cluster.leaderOf("parcels")).base().offset()).isEqualTo(KEYS);
  }

  @Test
  void followerThatMissedATombstoneIsRebuiltAndDoesNotBringTheKeyBack() {
    writeAll("loaded");
    cluster.runFor(seconds(5));
    SimNode absent = cluster.followersOf("parcels").getFirst();
    absent.crash();
    send(sequence++, keyed(0));
    send(sequence++, all("loaded").getLast()); // A partition's last message never goes.
    cluster.runFor(seconds(40));
    assertThat(cluster.readAll("parcels"))
        .hasSize(KEYS)
        .startsWith(all("loaded").subList(1, KEYS - 1).toArray(String[]::new))
        .endsWith(keyed(0), all("loaded").getLast());

    absent.start();
    new Cover(cluster).awaitNoSpares();
    cluster.runFor(seconds(10));
    assertThat(cluster.readAll("parcels")).isEqualTo(all("loaded").subList(1, KEYS));
    makeLeader(absent);

    assertThat(cluster.readAll("parcels")).containsSequence(all("loaded").subList(1, KEYS));
    assertThat(cluster.readAll("parcels")).doesNotContain(all("loaded").getFirst());
    assertThat(send(3, "again")).hasOutcome(new Outcome.Duplicate(-1));
  }

  @Test
  void rebuildThatACommitNeedsPassesOverAPeerWhoseDiskHasFrozen() {
    SimNode absent = pauseAFollowerThatIsBehindTheRetainedData();
    SimNode leader = cluster.leaderOf("parcels");
    absent.resume();
    awaitSnapshotOn(absent);

    leader.disk().freeze();

    assertThatAPublishIsSavedWithin(seconds(1));
  }

  @Test
  void rebuildThatACommitNeedsDoesNotAskAPeerWhoseHeartbeatsShowAFrozenDisk() {
    SimNode absent = pauseAFollowerThatIsBehindTheRetainedData();
    cluster.leaderOf("parcels").disk().freeze();
    cluster.publish("parcels", keyed(1) + "waits for the frozen disk");
    cluster.runFor(millis(500));

    absent.resume();
    awaitSnapshotOn(absent);

    assertThatAPublishIsSavedWithin(millis(300));
  }

  @Test
  void rebuildThatACommitNeedsGoesOnAsSoonAsItsOwnDiskThaws() {
    SimNode absent = pauseAFollowerThatIsBehindTheRetainedData();
    absent.resume();
    awaitSnapshotOn(absent);
    absent.disk().freeze();
    cluster.runFor(seconds(5));

    absent.disk().thaw();
    cluster.leaderOf("parcels").disk().freeze();

    assertThatAPublishIsSavedWithin(seconds(1));
  }

  @Test
  void moveCopiesTheRetainedDataBeforeTheOldReplicaGoes() {
    writeAll("loaded");
    writeAll("delivered");
    cluster.runFor(seconds(5));
    List<SimNode> before = cluster.replicasOf("parcels");
    SimNode newcomer = cluster.nodes().stream().filter(n -> !before.contains(n)).findAny().get();

    cluster.submit(new Command.DrainNode(before.getFirst().id()));
    cluster.await("the move", () -> before.getFirst().log(cluster.partitionOf("parcels")) == null);

    assertThat(logOn(newcomer).lacksRetainedData()).isFalse();
    makeLeader(newcomer);
    assertThat(cluster.readAll("parcels")).startsWith(all("delivered").toArray(String[]::new));
  }

  @Test
  void replicasThatAreAllDamagedInDifferentPlacesMendEachOther() {
    writeAll("loaded");
    cluster.runFor(seconds(5));
    List<SimNode> replicas = cluster.replicasOf("parcels");
    for (SimNode node : replicas) {
      List<String> files =
          node.disk().files(SimDisk.Kind.SEGMENT).stream()
              .filter(name -> name.startsWith("stream" + cluster.partitionOf("parcels") + "-"))
              .filter(name -> requireNonNull(node.disk().contents().get(name)).remaining() > 200)
              .toList();
      node.rot(disk -> disk.spoilByte(files.get(2 * replicas.indexOf(node)), 200));
    }

    assertThat(cluster.readAll("parcels")).isEqualTo(all("loaded"));
    for (SimNode node : replicas) {
      cluster.await(
          node + " to be repaired",
          () -> node.events().stream().anyMatch(event -> event.kind() == NodeEvent.Kind.REPAIRED));
    }
  }

  @Test
  void survivorOfALostMajorityGivesTheOthersItsRetainedData() {
    writeAll("loaded");
    writeAll("delivered");
    cluster.runFor(seconds(5));
    SimNode survivor = cluster.leaderOf("parcels");
    List<SimNode> lost = cluster.followersOf("parcels");
    lost.forEach(SimNode::wipe);
    lost.forEach(SimNode::start);
    cluster.runFor(seconds(5));

    var operator = new Operator(cluster);
    operator.recover(survivor);
    operator.awaitWhole();
    survivor.crash();

    assertThat(cluster.readAll("parcels")).isEqualTo(all("delivered"));
  }

  @Test
  void topicThatIsNoLongerCompactedKeepsWhatItHad() {
    writeAll("loaded");
    cluster.runFor(seconds(5));
    var id = requireNonNull(cluster.metadata().topic("parcels")).id();
    cluster.submit(new Command.AlterSettings(id, List.of(set(CLEANUP_POLICY, "delete"))));
    writeAll("delivered");
    SimNode wiped = cluster.followersOf("parcels").getFirst();
    wiped.wipe();
    wiped.start();
    makeLeader(wiped);

    assertThat(cluster.readAll("parcels")).containsAll(all("loaded")).containsAll(all("delivered"));
  }

  private SimNode pauseAFollowerThatIsBehindTheRetainedData() {
    SimNode absent = cluster.followersOf("parcels").getFirst();
    absent.host().isolate();
    writeAll("loaded");
    cluster.runFor(seconds(40));
    absent.pause();
    absent.host().rejoin();
    return absent;
  }

  private void awaitSnapshotOn(SimNode node) {
    assertThat(cluster.runUntil(logOn(node)::lacksRetainedData, seconds(5))).isTrue();
  }

  private void assertThatAPublishIsSavedWithin(long nanos) {
    Publish publish = send(sequence, keyed(0) + "new");
    assertThat(publish).isSaved();
    assertThat(publish.waitNanos()).isLessThan(nanos);
  }

  /** Leaves the node as the only one that can be elected, and then has the leader fail. */
  private void makeLeader(SimNode wanted) {
    cluster.runFor(seconds(5));
    SimNode leader = cluster.leaderOf("parcels");
    if (!leader.equals(wanted)) {
      var others = cluster.followersOf("parcels").stream().filter(n -> !n.equals(wanted)).toList();
      others.forEach(SimNode::crash);
      assertThat(send(sequence, keyed("other") + "1")).isSavedAt(sequence++);
      leader.crash();
      others.forEach(SimNode::start);
    }
    assertThat(cluster.leaderOf("parcels")).isEqualTo(wanted);
  }

  private static List<String> all(String value) {
    return IntStream.range(0, KEYS).mapToObj(key -> keyed(key) + value + PADDING).toList();
  }

  private void writeAll(String value) {
    all(value).forEach(text -> assertThat(send(sequence, text)).isSavedAt(sequence++));
  }

  private Publish send(int number, String text) {
    SimNode leader = cluster.leaderOf("parcels");
    Publish publish = cluster.publish(leader, "parcels", new Sequence(1, 0, number), text);
    cluster.await("an answer", publish::isAnswered);
    return publish;
  }

  private WatchedLog logOn(SimNode node) {
    return requireNonNull(node.log(cluster.partitionOf("parcels")));
  }
}
