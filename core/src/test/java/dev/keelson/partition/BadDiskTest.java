package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.Founding;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Disks that rot, fail, or are put in the wrong machine. Every read is checked, byte for byte. */
class BadDiskTest {
  private static final List<String> MESSAGES =
      IntStream.range(0, 300).mapToObj(i -> i + " ".repeat(1_000)).toList();

  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  @Test
  void flippedBitsInTheLeadersSegmentsAreRepairedFromItsPeers() {
    SimNode leader = readsBackAfter(Kind.SEGMENT, (disk, file) -> disk.spoilByte(file, 100));

    assertThat(leader.events()).anyMatch(event -> event.kind() == NodeEvent.Kind.REPAIRED);
  }

  @Test
  void segmentsThatHaveVanishedAreFetchedAgain() {
    readsBackAfter(Kind.SEGMENT, SimDisk::remove);
  }

  @Test
  void damagedIndexesAreRebuiltWithNoHelp() {
    int firstSlotInUse = 7 * 36;
    SimNode leader =
        readsBackAfter(Kind.INDEX, (disk, file) -> disk.flipBit(file, firstSlotInUse + 3));

    assertThat(leader.events()).noneMatch(event -> event.kind() == NodeEvent.Kind.REPAIRED);
  }

  @Test
  void followerFindsDamageThatNobodyReadsAndMendsIt() {
    store();
    SimNode follower = cluster.followersOf("scans").getFirst();

    follower.rot(disk -> disk.files(Kind.SEGMENT).forEach(file -> disk.spoilByte(file, 100)));
    cluster.runFor(seconds(30));
    long found = count(follower, NodeEvent.Kind.DAMAGE_FOUND);
    cluster.runFor(seconds(30));

    assertThat(count(follower, NodeEvent.Kind.REPAIRED)).isPositive();
    assertThat(count(follower, NodeEvent.Kind.DAMAGE_FOUND)).isEqualTo(found);
  }

  @Test
  void failedFsyncTakesTheNodeOutAndLosesNothing() {
    SimNode failing = cluster.leaderOf("scans");
    var producer = cluster.producer("scans").sendSteadily(200, 100);
    cluster.runFor(seconds(1));

    failing.disk().failNextSync();
    cluster.runFor(millis(100));

    assertThat(failing.isRunning()).isFalse();
    assertThat(failing.exitReason()).contains("IOException");
    cluster.runFor(seconds(1));
    failing.start();
    producer.stop();
    cluster.await("it to lead again", () -> failing.equals(cluster.leaderOf("scans")));
    assertThat(producer.unsaved()).isZero();
    assertThat(cluster.readAll("scans")).hasSameSizeAs(producer.timings());
  }

  @Test
  void folderOfAnotherClusterStopsTheStartWithOneLine() {
    // It is stopped before it has any entries, which the simulator would take for damage.
    Simulation elsewhere = Simulation.setup(3).seed(2).startUnformed();
    SimNode foreign = elsewhere.node(3);
    var founded = new ArrayList<Founding>();
    foreign.core().peers().whenFounded(founded::add);
    elsewhere.runUntil(() -> !founded.isEmpty(), seconds(10));
    foreign.crash();
    SimNode node = cluster.node(3);
    node.crash();
    node.tamper(disk -> disk.restore(foreign.disk().backup()));

    node.start();
    cluster.runFor(seconds(1));

    assertThat(node.isRunning()).isFalse();
    assertThat(node.exitReason())
        .hasLineCount(1)
        .contains("another cluster", "Keep the folder")
        .doesNotContain("empty");
    store();
  }

  /** Damages every file of a kind on the leader, which must end up able to do without its peers. */
  private SimNode readsBackAfter(Kind kind, BiConsumer<SimDisk, String> damage) {
    store();
    SimNode leader = cluster.leaderOf("scans");
    assertThat(leader.disk().files(kind)).isNotEmpty();

    leader.rot(disk -> disk.files(kind).forEach(file -> damage.accept(disk, file)));

    assertThat(cluster.readAll("scans")).isEqualTo(MESSAGES);
    cluster.followersOf("scans").forEach(follower -> follower.disk().freeze());
    assertThat(cluster.readAll("scans")).isEqualTo(MESSAGES);
    assertThat(cluster.leaderOf("scans")).isEqualTo(leader);
    return leader;
  }

  private void store() {
    var producer = cluster.producer("scans");
    MESSAGES.forEach(producer::send);
    cluster.await("all to be saved", () -> producer.unsaved() == 0);
    cluster.runFor(seconds(1));
  }

  private static long count(SimNode node, NodeEvent.Kind kind) {
    return node.events().stream().filter(event -> event.kind() == kind).count();
  }
}
