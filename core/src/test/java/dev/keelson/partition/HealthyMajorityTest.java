package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.gossip.Rings;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.sim.network.SimNetwork;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition with a healthy, connected majority takes writes, whatever is wrong elsewhere. */
@Tag("long")
class HealthyMajorityTest {
  private static final long RESUME_WITHIN_NANOS = seconds(2);

  /** Too long for one packet. */
  private static final int MESSAGE_BYTES = 2 * SimNetwork.MTU_BYTES;

  private Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  @Test
  void writesResumeWhenTheLeadersDataConnectionsStall() {
    SimProducer producer = writeThrough(cluster.followersOf("scans").getFirst());

    cluster.leaderOf("scans").stallDataConnections();

    assertThatWritesGoOn(producer);
  }

  @Test
  void inputThatWaitsUnreadDoesNotEndTheLastLinkForAFewSeconds() {
    SimNode leader = cluster.leaderOf("scans");
    SimNode starved = cluster.followersOf("scans").getFirst();
    cluster.followersOf("scans").getLast().crash();
    writeThrough(leader);

    starved.host().hasUnreadInput = true;
    leader.host().stallDataTo(starved.host());

    assertThat(cluster.runUntil(() -> !starved.isLinkedToProcess(leader.processId()), seconds(4)))
        .as("the link has ended")
        .isFalse();
    cluster.runFor(seconds(4));
    var publish = cluster.publish(leader, "scans", "parcel 7 left the depot");
    cluster.runFor(RESUME_WITHIN_NANOS);
    assertThat(publish.isSaved()).as("saved, over a new link").isTrue();
  }

  @Test
  void writesResumeWhenEveryOldAndNewDataConnectionOfTheLeaderStalls() {
    SimProducer producer = writeThrough(cluster.followersOf("scans").getFirst());

    cluster.leaderOf("scans").blockDataConnections();

    assertThatWritesGoOn(producer);
  }

  @Test
  void writesResumeWhenTheLeadersLargePacketsVanish() {
    SimProducer producer = writeThrough(cluster.followersOf("scans").getFirst());

    cluster.leaderOf("scans").loseLargePackets();

    assertThatWritesGoOn(producer);
  }

  /** The leader has no use for its links to nodes that only forward, or relay, publishes. */
  @Test
  void stallOfALinkThatOnlyThePeerWantsRevealsTheLossOfLargePacketsOnAllLinks() {
    cluster = Simulation.ofNodes(16).withStream("scans");
    cluster.runFor(seconds(15));
    SimNode leader = cluster.leaderOf("scans");
    SimNode stranger =
        cluster.nodes().stream()
            .filter(node -> node != leader && !leader.core().peers().isUp(node.id()))
            .findFirst()
            .orElseThrow();
    cluster.await("a link", cluster.publish(stranger, "scans", "small")::isSaved);

    leader.loseLargePackets();
    cluster.publish(stranger, "scans", "x".repeat(MESSAGE_BYTES));
    cluster.await("the stall", () -> !leader.core().peers().isUp(stranger.id()));
    cluster.runFor(millis(750));

    assertThat(leader.core().peers().up()).isEmpty();
  }

  /** A probe is a use of each link that it crosses, so it would keep other idle links open. */
  @Test
  void closingAnIdleLinkSetsOffNoProbe() {
    cluster = Simulation.ofNodes(16).withStream("scans").withStream("parcels");
    cluster.runFor(seconds(15));
    int keptLinks = links();
    for (SimNode node : cluster.nodes()) {
      cluster.publish(node, "scans", "forwarded");
      cluster.publish(node, "parcels", "forwarded");
      cluster.runFor(millis(300));
    }
    assertThat(links()).isGreaterThan(keptLinks);

    cluster.runFor(seconds(11));

    assertThat(links()).isEqualTo(keptLinks);
  }

  private int links() {
    return cluster.nodes().stream().mapToInt(node -> node.core().peers().up().size()).sum();
  }

  @Test
  void electionThatHasLongGoneUnansweredEndsAsSoonAsAVoterIsLinked() {
    SimNode leader = cluster.leaderOf("scans");
    SimNode first = cluster.followersOf("scans").getFirst();
    SimNode second = cluster.followersOf("scans").getLast();
    first.cutFrom(second);
    // The leader's node is in reach, but its replica is gone and answers nothing.
    leader.wipe();
    leader.start();
    cluster.runFor(seconds(5));

    cluster.network().heal();
    cluster.await("the link", () -> first.core().peers().isUp(second.id()));
    cluster.runFor(millis(60));

    assertThat(cluster.currentLeaderOf(cluster.partitionOf("scans"))).isIn(first, second);
  }

  @Test
  void writesGoOnWhenTheLeadersDiskIsFrozenAndSoAreHalfOfItsPeers() {
    cluster = Simulation.ofNodes(5).withStream("scans").withStreams("other", 10);
    SimNode leader = cluster.leaderOf("scans");
    List<SimNode> followers = cluster.followersOf("scans");
    SimProducer producer = writeThrough(leader);

    cluster.nodes().stream()
        .filter(node -> !followers.contains(node))
        .forEach(node -> node.disk().freeze());

    assertThatWritesGoOn(producer);
    assertThat(cluster.leaderOf("scans")).isIn(followers);
  }

  /** Beside its two peers the leader's disk does not count as slow, since one is frozen too. */
  @Test
  void frozenLeaderThatReachesOneFollowerAndOneFrozenNodeGetsOutOfTheWay() {
    cluster = Simulation.ofNodes(4).withStream("scans").withStream("other", 4);
    SimNode leader = cluster.leaderOf("scans");
    List<SimNode> replicas = cluster.replicasOf("scans");
    List<SimNode> followers = cluster.followersOf("scans");
    SimProducer producer = writeThrough(followers.getFirst());

    leader.cutFrom(followers.getLast());
    leader.disk().freeze();
    cluster.nodes().stream()
        .filter(node -> !replicas.contains(node))
        .forEach(node -> node.disk().freeze());

    assertThatWritesGoOn(producer);
  }

  /**
   * Two of the healthy three need entries that a leader must read from its disk. The third has
   * them, but has lately been sick, so no leader hands off to it.
   */
  @ParameterizedTest
  @CsvSource({"1, 2, 3, 4, 5", "1, 2, 5, 3, 4", "4, 2, 3, 1, 5", "5, 4, 3, 2, 1", "3, 4, 5, 1, 2"})
  void twoFrozenDisksOfFiveDoNotTakeTurnsToLead(
      int leader, int frozen, int complete, int behind, int alsoBehind) {
    var order = List.of(leader, frozen, complete, behind, alsoBehind);
    var scans = new NewTopic("scans", 1, 5, TopicSettings.DEFAULT, List.of(order));
    cluster = Simulation.setup(5).start().withTopics(List.of(scans));
    cluster.runFor(seconds(16));
    cluster.node(complete).host().setLagNanos(millis(15));
    cluster.await("the verdict", cluster.node(complete).core().partitions()::isSick);
    cluster.node(complete).host().setLagNanos(0);
    List<SimNode> laggards = List.of(cluster.node(behind), cluster.node(alsoBehind));
    laggards.forEach(SimNode::pause);
    for (int i = 0; i < 200; i++) {
      var publish = cluster.publish(cluster.node(leader), "scans", "x".repeat(10_000));
      cluster.await("the publish", publish::isSaved);
    }

    cluster.node(leader).disk().freeze();
    cluster.node(frozen).disk().freeze();
    laggards.forEach(SimNode::resume);

    assertThatWritesGoOn(writeThrough(cluster.node(behind), 10));
  }

  @Test
  void slowLeaderTriesAnotherSuccessorWhenThePreferredOneCannotWin() {
    cluster = Simulation.ofNodes(5).withStream("scans", 5);
    SimNode preferred = cluster.leaderOf("scans");
    preferred.crash();
    cluster.runFor(seconds(1));
    SimNode leader = cluster.leaderOf("scans");
    preferred.start();
    cluster.runFor(seconds(2));
    cluster.nodes().stream()
        .filter(node -> node != leader && node != preferred)
        .forEach(preferred::cutFrom);
    cluster.runFor(seconds(15));

    leader.disk().freeze();
    cluster.runFor(seconds(3));

    assertThat(cluster.leaderOf("scans")).isNotIn(leader, preferred);
  }

  /** The log's syncs are quick again, but the job that frees the leader's memory still crawls. */
  @Test
  void leaderWhoseMemoryIsHeldByOneSlowDiskJobHandsOff() {
    SimNode leader = cluster.leaderOf("scans");
    SimProducer producer = writeThrough(cluster.followersOf("scans").getFirst());
    cluster.producer("scans").sendSteadily(100, MESSAGE_BYTES);

    leader.disk().setSegmentSyncNanos(seconds(100));

    assertThatWritesGoOn(producer);
  }

  @Test
  void linkComesBackSoonWhenTheHandshakeAfterAStallStallsToo() {
    SimNode leader = cluster.leaderOf("scans");
    SimNode follower = cluster.followersOf("scans").getFirst();
    writeThrough(leader);
    leader.blockDataConnections();
    cluster.await("the stall", () -> !leader.core().peers().isUp(follower.id()));
    cluster.runFor(millis(200));

    leader.host().unblockNewConnections();
    follower.host().unblockNewConnections();
    cluster.runFor(seconds(1));

    assertThat(leader.core().peers().isUp(follower.id())).isTrue();
  }

  @Test
  void followerThatIsCutOnlyFromTheLeaderTakesWrites() {
    SimNode follower = cluster.followersOf("scans").getFirst();
    SimProducer producer = writeThrough(follower);

    follower.cutFrom(cluster.leaderOf("scans"));

    assertThatWritesGoOn(producer);
  }

  @Test
  void nodeWithNoReplicaThatIsCutOnlyFromTheLeaderTakesWrites() {
    cluster = Simulation.ofNodes(4).withStream("scans");
    SimNode outsider = nodeWithNoReplica();
    SimProducer producer = writeThrough(outsider);

    outsider.cutFrom(cluster.leaderOf("scans"));

    assertThatWritesGoOn(producer);
  }

  @Test
  void nodeThatHasLostAllItsLinksFindsARelayAmongTheOtherNodes() {
    cluster = Simulation.ofNodes(8).withStream("scans");
    cluster.runFor(seconds(15));
    SimNode outsider = nodeWithNoReplica();
    var cutOff = new ArrayList<>(cluster.replicasOf("scans"));
    outsider.core().peers().up().forEach(id -> cutOff.add(cluster.node(id)));

    cutOff.forEach(outsider::cutFrom);
    cluster.runFor(seconds(1));

    assertThatWritesGoOn(writeThrough(outsider));
  }

  @Test
  void nodeThatStartsCutOffFromItsNeighboursFindsARelayAmongTheOtherNodes() {
    cluster = Simulation.ofNodes(16).withStream("scans");
    SimNode outsider = cluster.node(16);
    var cutOff = new ArrayList<>(cluster.replicasOf("scans"));
    assertThat(cutOff).doesNotContain(outsider);
    Rings.neighbours(outsider.id(), cluster.metadata().nodes(), _ -> false)
        .forEach(id -> cutOff.add(cluster.node(id)));
    cluster.runFor(seconds(15));
    outsider.crash();
    cutOff.forEach(outsider::cutFrom);
    cluster.runFor(seconds(15));

    outsider.start();

    assertThatWritesGoOn(writeThrough(outsider));
  }

  /** The called node sends a handshake's last frame, and cannot tell whether that arrived. */
  @Test
  void linkThatComesUpAtOneEndOnlyDoesNotHideTheNeedForARelay() {
    cluster.withStreams("s", 8);
    SimNode leader = cluster.leaderOf("scans");
    SimNode follower = cluster.followersOf("scans").getFirst();
    follower.cutFrom(leader);
    cluster.runFor(seconds(3));

    follower.host().mendTo(leader.host());
    leader.host().mendTo(follower.host());
    follower.host().blockDataTo(leader.host());
    // With this lag the block takes hold while the last frame is on its way.
    cluster.nodes().forEach(node -> node.host().setLagNanos(millis(10)));

    assertThatWritesGoOn(writeThrough(follower, 10));
  }

  /** The controller calls the leader away, so the directory names a replica that is cut off too. */
  @Test
  void replicaLooksBeyondAnotherThatKnowsNoLeader() {
    var scans = new NewTopic("scans", 1, 5, TopicSettings.DEFAULT, List.of(List.of(3, 1, 4, 5, 6)));
    splitInHalves(scans);
    addRelay();

    assertThatWritesGoOn(writeThrough(cluster.node(5)));
  }

  @Test
  void nodeLooksBeyondTwoReplicasThatKnowNoLeader() {
    splitInHalves(
        new NewTopic("scans", 1, 5, TopicSettings.DEFAULT, List.of(List.of(1, 5, 3, 4, 6))));
    addRelay();

    assertThatWritesGoOn(writeThrough(cluster.node(2)));
  }

  @Test
  void nodeFindsALeaderAmongTheReplicasThatAPartitionIsLeaving() {
    splitInHalves(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(3, 4, 5))));
    var move = new Command.Reassignment(cluster.partitionOf("scans"), List.of(5));
    cluster.submit(cluster.node(1), new Command.Reassign(List.of(move)));
    addRelay();

    assertThatWritesGoOn(writeThrough(cluster.node(2)));
  }

  @Test
  void readReachesALeaderThatGossipCallsDown() {
    splitInHalves(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(5, 3, 4))));
    addRelay();

    var results = new ArrayList<ReadResult>();
    for (int attempt = 0; attempt < 20; attempt++) {
      cluster.read(cluster.node(2), cluster.partitionOf("scans"), 0, 1, 0, results::add);
      cluster.runFor(millis(100));
    }

    assertThat(results).last().isInstanceOf(ReadResult.Batches.class);
  }

  /** The controller stays with nodes 1, 2 and 5. */
  private void splitInHalves(NewTopic topic) {
    cluster = Simulation.setup(6).rebuildAfterNanos(millis(500)).start().withTopics(List.of(topic));
    cluster.runFor(seconds(3));
    for (int near : List.of(1, 2, 5)) {
      List.of(3, 4, 6).forEach(far -> cluster.node(near).cutFrom(cluster.node(far)));
    }
    cluster.runFor(seconds(3));
  }

  private void addRelay() {
    SimNode relay = cluster.addNode();
    cluster.await("the relay", () -> cluster.node(5).metadata().node(relay.id()) != null);
  }

  /** A write may take as long as the last, if all disks were that slow, but not block a stream. */
  @Test
  void leaderWhoseMemoryIsFullIsNotExcusedByASlownessThatAllDisksShared() {
    cluster =
        Simulation.setup(3).store(id -> SimDisk.settings(id, 64 << 10)).start().withStream("scans");
    cluster.runFor(seconds(15));
    SimNode leader = cluster.leaderOf("scans");
    List<SimNode> followers = cluster.followersOf("scans");
    cluster.nodes().forEach(node -> node.disk().freeze());
    cluster.publish(leader, "scans", "slow on every disk");
    cluster.runFor(seconds(4));

    long position = leader.store().durablePosition();
    leader.disk().thaw();
    cluster.await("the slow write", () -> leader.store().durablePosition() > position);
    leader.disk().freeze();
    cluster.publish(leader, "scans", "slow on the leader's disk alone");
    cluster.runFor(millis(100));
    followers.forEach(node -> node.disk().thaw());

    assertThatWritesGoOn(writeThrough(followers.getFirst()));
  }

  @Test
  @KnownBug(id = "N77", failsWith = "the longest wait")
  void writesGoOnWhenTheLeaderLosesManyPacketsSoonAfterAllNodesLostSome() {
    for (long seed = 1; seed <= 60; seed++) {
      assertThatWritesGoOn(writeToALossyLeaderAfterNoise(seed));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leaderThatLosesManyPacketsIsFoundThoughAllNodesLostSomeJustBefore(long seed) {
    writeToALossyLeaderAfterNoise(seed);
    SimNode leader = cluster.leaderOf("scans");

    assertThat(
            cluster.runUntil(() -> leader.core().replicaManager().sickness() != null, seconds(3)))
        .isTrue();
  }

  private SimProducer writeToALossyLeaderAfterNoise(long seed) {
    cluster = Simulation.setup(3).seed(seed).start().withStream("scans");
    cluster.runFor(seconds(15));
    SimProducer earlier = writeThrough(cluster.followersOf("scans").getFirst());
    cluster.nodes().forEach(node -> node.host().setLossShare(0.1));
    cluster.runFor(seconds(5));
    cluster.nodes().forEach(node -> node.host().setLossShare(0));
    earlier.stop();
    cluster.runFor(seconds(2));
    SimProducer producer = writeThrough(cluster.followersOf("scans").getFirst());

    cluster.leaderOf("scans").host().setLossShare(0.3);

    return producer;
  }

  /** The followers' small memories let so little be in flight that no hand-off ends in time. */
  @Test
  void sickLeaderThatCannotHandOffStepsDown() {
    cluster =
        Simulation.setup(3).store(id -> SimDisk.settings(id, 32 << 10)).start().withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    cluster.runFor(seconds(15));
    cluster.producer("scans").via(() -> leader).window(100).sendSteadily(50, 100);

    // The lag grows slowly, so that no link goes silent.
    for (int lagMillis = 20; lagMillis <= 280; lagMillis += 20) {
      leader.host().setLagNanos(millis(lagMillis));
      cluster.runFor(millis(50));
    }
    cluster.runFor(seconds(4));

    assertThat(cluster.leaderOf("scans")).isNotEqualTo(leader);
  }

  private SimNode nodeWithNoReplica() {
    List<SimNode> replicas = cluster.replicasOf("scans");
    return cluster.nodes().stream()
        .filter(node -> !replicas.contains(node))
        .findFirst()
        .orElseThrow();
  }

  /** Like an HTTP client, the producer knows only one node. */
  private SimProducer writeThrough(SimNode node) {
    return writeThrough(node, 100);
  }

  private SimProducer writeThrough(SimNode node, int perSecond) {
    SimProducer producer =
        cluster.producer("scans").via(() -> node).patience(seconds(30), millis(50));
    producer.sendSteadily(perSecond, MESSAGE_BYTES);
    cluster.runFor(seconds(1));
    return producer;
  }

  /** It runs long enough for a frozen node's memory to fill, and for a sick node to lead again. */
  private void assertThatWritesGoOn(SimProducer producer) {
    cluster.runFor(seconds(60));
    producer.stop();
    cluster.runFor(RESUME_WITHIN_NANOS);

    assertThat(producer.unsaved()).as("messages that were never saved").isZero();
    assertThat(
            producer.timings().stream()
                .mapToLong(SimProducer.Timing::waitNanos)
                .max()
                .orElseThrow())
        .as("the longest wait")
        .isLessThan(RESUME_WITHIN_NANOS);
  }
}
