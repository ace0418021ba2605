package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with room for 100 producers in all. */
@Tag("long")
class ProducerRoomTest {
  private static final Outcome NO_ROOM = new Outcome.Refused(Outcome.Reason.TOO_MANY_PRODUCERS);
  private static final long KEPT_NANOS = seconds(60);

  private Simulation cluster = start(3, KEPT_NANOS).withStreams("s", 3);

  private static Simulation start(int nodes, long keptNanos) {
    return Simulation.setup(nodes).maxProducers(100).keepProducersNanos(keptNanos).start();
  }

  @Test
  void newProducersAreRefusedAndEveryRetryIsKnown() {
    int admitted = fill("s0", 0);
    fill("s1", 0);
    fill("s2", 0);
    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));

    assertThat(send("s0", 0, 999, 0)).isEqualTo(NO_ROOM);
    for (int producer = 1; producer <= admitted; producer++) {
      assertThat(send("s0", 0, producer, 0)).isEqualTo(new Outcome.Duplicate(producer - 1));
    }
    assertThat(send("s0", 0, 1, 1)).isEqualTo(new Outcome.Saved(admitted));
    assertThat(cluster.nodes()).allMatch(node -> rememberedOn(node, 3) <= 100);
  }

  @Test
  void oneStreamMayUseMostOfTheRoomButLeavesSomeForTheNext() {
    assertThat(fill("s0", 0)).isBetween(66, 75);
    assertThat(fill("s1", 0)).isGreaterThan(15);
  }

  @Test
  void userWithManyStreamsLeavesRoomForAnotherUser() {
    int taken = fill("s0", 7) + fill("s1", 7) + fill("s2", 7);
    cluster.nodes().forEach(SimNode::restart);
    cluster.runFor(seconds(5));

    assertThat(taken).isBetween(66, 75);
    assertThat(send("s2", 7, 999, 0)).isEqualTo(NO_ROOM);
    assertThat(fill("s2", 8)).isGreaterThan(15);
  }

  @Test
  void userLeavesRoomForAnotherUserOfTheSameStream() {
    assertThat(fill("s0", 7)).isBetween(66, 75);
    assertThat(fill("s0", 8)).isGreaterThan(10);
    assertThat(fill("s1", 9)).isGreaterThan(3);
  }

  /** No one else has all its partitions, so no one else's room stands for its own. */
  @Test
  void nodeThatIsAwayIsNotGivenMoreThanItCanRemember() {
    int streams = 30;
    cluster = start(9, seconds(600)).withStreams("s", streams);
    SimNode absent = cluster.node(9);
    List<String> names = streamsOn(absent, streams);
    absent.crash();
    cluster.runFor(seconds(2));

    int admitted = names.stream().mapToInt(name -> fill(name, 0)).sum();

    assertThat(admitted).isBetween(20, 115);
  }

  @Test
  void oneLeaderMayUseTheRoomOfAnAbsentNodeThatOthersLeaveUnused() {
    cluster = start(5, seconds(600)).withStream("s0").withStreams("other", 20);
    cluster.followersOf("s0").getFirst().crash();
    cluster.runFor(seconds(2));

    assertThat(fill("s0", 0)).isBetween(60, 75);
  }

  @Test
  void userWithStreamsAtManyLeadersLeavesRoomForAnotherWhileANodeIsAway() {
    int streams = 30;
    cluster = start(9, seconds(600)).withStreams("s", streams);
    List<String> names = streamsOn(cluster.node(9), streams);
    cluster.node(9).crash();
    cluster.runFor(seconds(2));

    names.forEach(name -> fill(name, 7));

    assertThat(fill(names.getFirst(), 8)).isGreaterThan(10);
  }

  @Test
  void userLeavesRoomForAnotherWhileANodeIsAway() {
    cluster = start(5, KEPT_NANOS).withStream("s0");
    cluster.followersOf("s0").getFirst().crash();
    cluster.runFor(seconds(2));

    assertThat(fill("s0", 7)).isGreaterThan(10);
    assertThat(fill("s0", 8)).isGreaterThan(3);
  }

  @Test
  void nodeThatIsAwayIsNotGivenMoreByThreeLeadersThanByOne() {
    int streams = 24;
    cluster = start(4, seconds(600)).withStreams("s", streams);
    SimNode absent = cluster.node(4);
    List<String> names = streamsOn(absent, streams);
    absent.crash();
    cluster.runFor(seconds(2));

    assertThat(names.stream().mapToInt(name -> fill(name, 0)).sum()).isBetween(50, 100);
  }

  @Test
  void deletedStreamGivesItsRoomBack() {
    cluster = Simulation.setup(3).shards(8).maxProducers(100).start().withStreams("s", 2);
    fill("s0", 7);
    cluster.runFor(seconds(30));
    var id = requireNonNull(cluster.metadata().topic("s0")).id();

    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(seconds(2));

    assertThat(fill("s1", 7)).isBetween(66, 75);
  }

  @Test
  void replicasThatMoveToANodeBringNoMoreProducersThanItHasRoomFor() {
    cluster = start(3, seconds(600));
    List<String> names = List.of("s0", "s1", "s2");
    names.forEach(name -> cluster.withStream(name, 1));
    names.forEach(name -> fill(name, 0));

    for (String name : names) {
      var move = new Command.Reassignment(cluster.partitionOf(name), List.of(1));
      cluster.submit(new Command.Reassign(List.of(move)));
    }
    cluster.runFor(seconds(30));

    assertThat(cluster.node(1).core().replicaManager().producers())
        .as("producers on the node that took them")
        .isLessThanOrEqualTo(100);
  }

  /** Each would fit by itself, and their leaders are on different nodes. */
  @Test
  void movesThatDoNotFitTogetherTakeTurnsAsRoomComesFree() {
    cluster = start(4, seconds(600));
    List<String> names = List.of("s0", "s1", "s2");
    for (int i = 0; i < names.size(); i++) {
      cluster.withStream(names.get(i), 1);
      move(List.of(names.get(i)), i + 2);
      assertThat(fill(names.get(i), 0)).isBetween(51, 100);
    }

    move(names, 1);
    SimNode target = cluster.node(1);
    var arrived = names.stream().filter(name -> cluster.leaderOf(name).equals(target)).toList();
    assertThat(arrived).hasSize(1);
    assertThat(target.core().replicaManager().producers()).isLessThanOrEqualTo(100);
    for (String name : names) {
      assertThat(send(name, 0, 1, 1)).isInstanceOf(Outcome.Saved.class);
    }

    var id = requireNonNull(cluster.metadata().topic(arrived.getFirst())).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(seconds(30));

    assertThat(target.core().replicaManager().producers()).isBetween(51L, 100L);
  }

  /**
   * The move that is called off had got halfway, so one node has lost its vote but not its copy.
   */
  @Test
  void producersThatANodeStillHasOfAPartitionDoNotKeepThatPartitionOut() {
    var setup = Simulation.setup(5).maxProducers(100).keepProducersNanos(seconds(600));
    cluster = setup.smallController().start().withStream("s0").withStream("s1", 1);
    move(List.of("s0"), 1, 2, 3);
    move(List.of("s1"), 5);
    assertThat(fill("s0", 0)).isGreaterThan(50);
    assertThat(fill("s1", 0)).isGreaterThan(50);
    move(List.of("s0"), 1, 4, 5);
    assertThat(isVoter(4, "s0")).isTrue();

    move(List.of("s0"), 1, 2, 3);

    assertThat(cluster.metadata().partitionsOn(4)).as("replicas on the node that it left").isZero();
  }

  @Test
  void repairMayTakeANodeBeyondItsRoom() {
    cluster = start(4, seconds(600)).withStream("s0").withStream("s1", 1);
    List<SimNode> holders = cluster.replicasOf("s0");
    SimNode spare =
        cluster.nodes().stream().filter(node -> !holders.contains(node)).findFirst().orElseThrow();
    move(List.of("s1"), spare.id());
    int producers = fill("s0", 0) + fill("s1", 0);

    holders.getLast().crash();
    move(List.of("s0"), holders.get(0).id(), holders.get(1).id(), spare.id());

    assertThat(spare.core().replicaManager().producers()).isEqualTo(producers).isGreaterThan(100);
  }

  /** A node that lacks room takes eight moves at once. */
  @Test
  void movesThatWaitForRoomDoNotHoldUpARepair() {
    cluster = Simulation.setup(5).maxProducers(100).rebuildAfterNanos(seconds(10)).start();
    List<String> own = List.of("a", "b", "c", "d", "e");
    List<String> waiting = IntStream.range(0, 8).mapToObj(i -> "s" + i).toList();
    own.forEach(name -> cluster.withStream(name, 1));
    cluster.withStreams("s", 8).withStream("hurt");
    move(own, 5);
    move(waiting, 1, 2, 3);
    move(List.of("hurt"), 1, 2, 4);
    own.forEach(name -> fill(name, 0));
    for (String name : waiting) {
      IntStream.rangeClosed(1, 3).forEach(producer -> send(name, 0, producer, 0));
    }
    move(waiting, 1, 2, 5);
    assertThat(waiting).allMatch(name -> isVoter(3, name));

    cluster.node(4).crash();
    cluster.runFor(seconds(120));

    assertThat(isVoter(4, "hurt")).as("the dead node still votes").isFalse();
  }

  @Test
  void drainThatWaitsForRoomEndsOnceANodeIsAdded() {
    cluster = Simulation.setup(4).maxProducers(112).start().withStreams("s", 64);
    for (int i = 0; i < 64; i++) {
      for (int producer = 1; producer <= 2; producer++) {
        assertThat(send("s" + i, 0, producer, 0)).isInstanceOf(Outcome.Saved.class);
      }
    }
    cluster.submit(new Command.DrainNode(4));
    cluster.runFor(seconds(20));
    assertThat(cluster.nodes()).anyMatch(ProducerRoomTest::keepsMovesWaiting);

    cluster.addNode();
    cluster.runFor(seconds(30));

    assertThat(cluster.metadata().partitionsOn(4)).as("replicas on the drained node").isZero();
    assertThat(cluster.nodes()).noneMatch(ProducerRoomTest::keepsMovesWaiting);
    assertThat(cluster.nodes()).allMatch(node -> node.core().replicaManager().producers() <= 112);
  }

  /** What fills the other nodes was placed there by hand, so no move makes room on them. */
  @Test
  void drainGoesToAnotherNodeIfItsFirstChoiceStaysFull() {
    fillFourNodes(seconds(600));
    cluster.submit(new Command.DrainNode(4));
    cluster.runFor(seconds(20));
    assertThat(cluster.nodes()).anyMatch(ProducerRoomTest::keepsMovesWaiting);

    SimNode added = cluster.addNode();
    cluster.runFor(seconds(90));

    assertThat(cluster.leaderOf("s4")).isEqualTo(added);
    assertThat(cluster.metadata().partitionsOn(4)).as("replicas on the drained node").isZero();
  }

  @Test
  void drainEndsWhileOtherMovesAreQueuedForAFullNode() {
    addTwoSmallNodesToFourLargeOnes(30);

    assertDrainEnds(6, seconds(90));
  }

  /** Some partitions were on their way from two of the large nodes to both small ones. */
  @Test
  void drainEndsIfOnlyNodesThatAPartitionIsLeavingHaveRoom() {
    addTwoSmallNodesToFourLargeOnes(80);

    assertDrainEnds(4, seconds(150));
  }

  /** The moves that would give nodes 5 and 6 their share stay queued for good. */
  private void addTwoSmallNodesToFourLargeOnes(int room) {
    int streams = 128;
    cluster = Simulation.setup(4).maxProducers(1_000).start().withStreams("s", streams);
    for (int i = 0; i < streams; i++) {
      for (int producer = 1; producer <= 2; producer++) {
        assertThat(send("s" + i, 0, producer, 0)).isInstanceOf(Outcome.Saved.class);
      }
    }
    cluster.setup.maxProducers(room);
    cluster.addNode();
    cluster.addNode();
    cluster.runFor(seconds(35));
  }

  private void assertDrainEnds(int node, long withinNanos) {
    cluster.submit(new Command.DrainNode(node));
    cluster.runFor(withinNanos);

    assertThat(cluster.metadata().partitionsOn(node)).as("replicas on the drained node").isZero();
    long version = cluster.metadata().version();
    cluster.runFor(seconds(60));
    assertThat(keepsMovesWaiting(cluster.node(5))).isTrue();
    assertThat(cluster.metadata().version()).as("nothing moves to and fro").isEqualTo(version);
  }

  @Test
  void repairEndsThoughMovesWaitForASmallNode() {
    for (int seed : new int[] {1, 5, 20, 38}) {
      var random = new SplittableRandom(seed);
      int room = 10 + random.nextInt(100);
      int smallNodes = 1 + random.nextInt(3);
      var setup = Simulation.setup(4).seed(seed).maxProducers(1_000).rebuildAfterNanos(seconds(20));
      if (random.nextInt(3) == 0) {
        setup.racks(3);
      }
      int dead = 1 + random.nextInt(4 + smallNodes);
      int streams = 64 + random.nextInt(64);
      int _ = random.nextInt(3);
      cluster = setup.start().withStreams("s", streams);
      for (int i = 0; i < 2 * streams; i++) {
        send("s" + i / 2, 0, 1 + i % 2, 0);
      }
      cluster.setup.maxProducers(room);
      for (int i = 0; i < smallNodes; i++) {
        cluster.addNode();
      }
      cluster.runFor(seconds(5 + random.nextInt(80)));

      cluster.node(dead).crash();
      cluster.runFor(seconds(300));

      assertThat(cluster.metadata().partitionsOn(dead)).as("replicas on the dead node").isZero();
    }
  }

  @Test
  void drainGoesBackToANodeThatItHadGivenUpOnceThatHasRoom() {
    fillFourNodes(seconds(3_600));
    cluster.submit(new Command.DrainNode(4));
    cluster.runFor(seconds(330));
    var placement = requireNonNull(cluster.metadata().placement(cluster.partitionOf("s4")));
    int youngest =
        placement.leaving().stream()
            .max(Comparator.comparingLong(ReplicaSlot::generation))
            .orElseThrow()
            .node();

    var id = requireNonNull(cluster.metadata().topic("s" + youngest)).id();
    cluster.submit(new Command.DeleteTopics(List.of(id)));
    cluster.runFor(seconds(200));

    assertThat(cluster.metadata().partitionsOn(4)).as("replicas on the drained node").isZero();
  }

  private void fillFourNodes(long keptNanos) {
    cluster = start(4, keptNanos);
    for (int node = 1; node <= 4; node++) {
      cluster.withStream("s" + node, 1);
      move(List.of("s" + node), node);
      assertThat(fill("s" + node, 0)).isBetween(51, 100);
    }
  }

  private static boolean keepsMovesWaiting(SimNode node) {
    return node.core().replicaManager().keepsMovesWaiting();
  }

  @Test
  @KnownBug(id = "F5", failsWith = "producers on the spare")
  void repairKeepsANodeWithinItsRoom() {
    SimNode spare = fillAStreamAndItsSpare();
    List<SimNode> holders = cluster.replicasOf("s0");

    holders.getLast().crash();
    move(List.of("s0"), holders.get(0).id(), holders.get(1).id(), spare.id());

    assertIsWithinItsRoom(spare);
  }

  @Test
  @KnownBug(id = "F5", failsWith = "producers on the spare")
  void recoveryKeepsANodeWithinItsRoom() {
    SimNode spare = fillAStreamAndItsSpare();
    List<SimNode> holders = cluster.replicasOf("s0");

    holders.subList(1, 3).forEach(SimNode::cutPower);
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(holders.getFirst());
    cluster.runFor(seconds(30));

    assertIsWithinItsRoom(spare);
  }

  /** The heap holds the room once, or twice. */
  @ParameterizedTest
  @CsvSource({"1, 20, true", "1, 45, false", "2, 45, true", "2, 55, false"})
  void spareTakesOnlyFreeRoomAndHasNoProducerRefused(int heap, int each, boolean fits) {
    Setup setup = Simulation.setup(4).maxProducers(100).heapPerProducerRoom(heap);
    cluster = setup.start().withStream("s0").withStream("s1", 1);
    List<SimNode> holders = cluster.replicasOf("s0");
    SimNode free =
        cluster.nodes().stream().filter(node -> !holders.contains(node)).findFirst().orElseThrow();
    move(List.of("s1"), free.id());
    for (int producer = 1; producer <= each; producer++) {
      assertThat(send("s0", 7, producer, 0)).isInstanceOf(Outcome.Saved.class);
      assertThat(send("s1", 7, producer, 0)).isInstanceOf(Outcome.Saved.class);
    }

    cluster.followersOf("s0").getFirst().disk().setSyncNanos(millis(500));
    cluster.runFor(seconds(40));

    assertThat(isVoter(free.id(), "s0")).isEqualTo(fits);
    assertIsWithinItsRoom(free);
    assertThat(send("s0", 7, 999, 0)).isInstanceOf(Outcome.Saved.class);
    assertThat(send("s1", 7, 999, 0)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void repairKeepsANodeWithinItsHeap() {
    SimNode spare = fillAStreamAndASpareWithNoMoreHeap();
    List<SimNode> holders = cluster.replicasOf("s0");

    holders.getLast().crash();
    move(List.of("s0"), holders.get(0).id(), holders.get(1).id(), spare.id());

    assertIsWithinItsRoom(spare);
  }

  @Test
  void recoveryKeepsANodeWithinItsHeap() {
    SimNode spare = fillAStreamAndASpareWithNoMoreHeap();
    List<SimNode> holders = cluster.replicasOf("s0");

    holders.subList(1, 3).forEach(SimNode::cutPower);
    cluster.runFor(seconds(5));
    new Operator(cluster).recover(holders.getFirst());
    cluster.runFor(seconds(30));

    assertIsWithinItsRoom(spare);
  }

  @Test
  void nodeThatComesBackEmptyAndWithLessMemoryStaysWithinItsRoom() {
    cluster = start(3, seconds(600)).withStream("s0");
    fill("s0", 0);
    SimNode emptied = cluster.followersOf("s0").getFirst();

    emptied.wipe();
    cluster.setup.maxProducers(30);
    emptied.start();
    cluster.runFor(seconds(30));

    assertThat(emptied.core().replicaManager().producers())
        .as("producers on the emptied node")
        .isLessThanOrEqualTo(30);
    assertThat(keepsMovesWaiting(emptied)).isTrue();
    assertThat(send("s0", 0, 1, 1)).isInstanceOf(Outcome.Saved.class);

    cluster.setup.maxProducers(100);
    emptied.restart();
    cluster.runFor(seconds(10));
    assertThat(isLevel(emptied, "s0")).as("it has caught up, given its memory back").isTrue();
  }

  /** Links that are open outlast a delay at which no new one would open. */
  @Test
  void roomIsGrantedOverASlowLink() {
    cluster = start(4, seconds(600)).withStream("s0");
    move(List.of("s0"), 1, 2, 3);
    fill("s0", 0);
    for (int lagMillis = 10; lagMillis <= 300; lagMillis += 10) {
      cluster.node(4).host().setLagNanos(millis(lagMillis));
      cluster.runFor(millis(200));
    }

    move(List.of("s0"), 1, 2, 4);

    assertThat(cluster.node(4).core().replicaManager().producers()).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "bcabca", "aababc", "abcaba"})
  void nodeThatCameBackWithTooLittleMemoryCanBeDrained(String racks) {
    boolean hasRacks = !racks.isEmpty();
    int streams = hasRacks ? 120 : 40;
    var setup = Simulation.setup(3).maxProducers(1_000).keepProducersNanos(seconds(3_600));
    if (hasRacks) {
      setup.racks(id -> racks.substring(id - 1, id));
    }
    cluster = setup.start().withStreams("s", streams);
    for (int i = 0; i < 5 * streams; i++) {
      assertThat(send("s" + i % streams, 0, i + 1, 0)).isInstanceOf(Outcome.Saved.class);
    }
    cluster.node(3).wipe();
    cluster.setup.maxProducers(10);
    cluster.node(3).start();
    cluster.runFor(seconds(10));
    cluster.setup.maxProducers(1_000);
    for (int added = 0; added < 3; added++) {
      cluster.addNode();
    }
    cluster.runFor(seconds(30));
    assertThat(cluster.metadata().placements().stream().filter(Placement::isMoving))
        .filteredOn(move -> move.replicas().contains(3))
        .as("moves that wait for the small node")
        .hasSizeLessThanOrEqualTo(8);

    cluster.submit(new Command.DrainNode(3));
    cluster.runFor(seconds(120));

    assertThat(cluster.metadata().partitionsOn(3)).as("replicas on the drained node").isZero();
  }

  /** The heaps hold no more than the room, as on nodes that are full of replicas. */
  private SimNode fillAStreamAndASpareWithNoMoreHeap() {
    var setup = Simulation.setup(4).maxProducers(100).keepProducersNanos(seconds(600));
    cluster = setup.heapPerProducerRoom(1).start().withStream("s0").withStream("s1", 1);
    return fillBothStreams();
  }

  private SimNode fillAStreamAndItsSpare() {
    cluster = start(4, seconds(600)).withStream("s0").withStream("s1", 1);
    return fillBothStreams();
  }

  private SimNode fillBothStreams() {
    List<SimNode> holders = cluster.replicasOf("s0");
    SimNode spare =
        cluster.nodes().stream().filter(node -> !holders.contains(node)).findFirst().orElseThrow();
    move(List.of("s1"), spare.id());
    fill("s0", 0);
    fill("s1", 0);
    return spare;
  }

  private static void assertIsWithinItsRoom(SimNode spare) {
    assertThat(spare.core().replicaManager().producers())
        .as("producers on the spare")
        .isLessThanOrEqualTo(100);
  }

  private boolean isVoter(int node, String name) {
    return cluster.votersOf(cluster.partitionOf(name)).stream().anyMatch(ids -> ids.contains(node));
  }

  private void move(List<String> names, Integer... nodes) {
    for (String name : names) {
      var move = new Command.Reassignment(cluster.partitionOf(name), List.of(nodes));
      cluster.submit(new Command.Reassign(List.of(move)));
    }
    cluster.runFor(seconds(30));
  }

  @Test
  void idleProducerIsKeptForAsLongAsThereIsRoom() {
    send("s0", 0, 1, 0);
    cluster.runFor(2 * KEPT_NANOS);

    assertThat(send("s0", 0, 1, 0)).isEqualTo(new Outcome.Duplicate(0));
  }

  @Test
  void roomComesBackFromIdleProducersOnlyAndRestartsDoNotMakeThemYoung() {
    int admitted = fill("s0", 0);
    cluster.runFor(KEPT_NANOS * 2 / 3);
    assertThat(send("s0", 0, 2, 1)).isEqualTo(new Outcome.Saved(admitted));
    cluster.runFor(seconds(2));
    cluster.nodes().forEach(SimNode::restart);
    cluster.runFor(KEPT_NANOS * 2 / 3);

    assertThat(cluster.nodes()).allMatch(node -> rememberedOn(node, 3) == 1);
    assertThat(send("s0", 0, 2, 0)).isEqualTo(new Outcome.Duplicate(1));
    assertThat(send("s0", 0, 999, 0)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void followerThatIsShortOfRoomTellsTheLeader() {
    cluster = start(2, KEPT_NANOS).withStream("shared");
    cluster.withStream("a", 1).withStream("b", 1).withStream("c", 1);
    SimNode follower = cluster.followersOf("shared").getFirst();
    String own =
        List.of("a", "b", "c").stream()
            .filter(name -> follower.equals(cluster.leaderOf(name)))
            .findFirst()
            .orElseThrow();

    assertThat(fill(own, 0) + fill("shared", 0)).isBetween(85, 100);
  }

  @Test
  void olderOffsetsGiveWayToProducers() {
    for (int sequence = 0; sequence < 3; sequence++) {
      for (int producer = 1; producer <= 45; producer++) {
        assertThat(send("s0", 0, producer, sequence)).isInstanceOf(Outcome.Saved.class);
      }
    }
    cluster.runFor(seconds(2));

    assertThat(cluster.nodes())
        .allMatch(node -> node.core().replicaManager().producerWeight() <= 100);
    assertThat(send("s0", 0, 1, 0)).isEqualTo(new Outcome.Duplicate(-1));
    assertThat(send("s0", 0, 1, 2)).isEqualTo(new Outcome.Duplicate(90));
  }

  /** Each stream was full at another time, and the node replays them all in step. */
  @Test
  void nodeThatCatchesUpDoesNotHoldAtOnceWhatCameAndWent() {
    int streams = 8;
    cluster = start(3, seconds(5)).withStreams("s", streams);
    SimNode absent = cluster.node(3);
    absent.crash();
    cluster.runFor(seconds(1));
    for (int i = 0; i < streams; i++) {
      assertThat(fill("s" + i, 0)).isGreaterThan(50);
      // The entry that forgets them comes long after them in the log.
      for (int count = 0; count < 250; count++) {
        cluster.publish(cluster.leaderOf("s" + i), "s" + i, "x".repeat(2_000));
        cluster.runFor(millis(1));
      }
      cluster.runFor(seconds(8));
    }

    absent.disk().setSyncNanos(millis(300));
    absent.start();
    cluster.runFor(seconds(1));
    long overNanos = 0;
    while (!IntStream.range(0, streams).allMatch(i -> isLevel(absent, "s" + i))) {
      cluster.runFor(millis(10));
      overNanos += rememberedOn(absent, streams) > 100 ? millis(10) : 0;
      assertThat(overNanos).as("the time over its bound").isLessThan(millis(700));
    }

    assertThat(rememberedOn(absent, streams)).isEqualTo(rememberedOn(cluster.node(1), streams));
  }

  private List<String> streamsOn(SimNode node, int streams) {
    return IntStream.range(0, streams)
        .mapToObj(i -> "s" + i)
        .filter(name -> cluster.replicasOf(name).contains(node))
        .toList();
  }

  private boolean isLevel(SimNode node, String name) {
    long partitionId = cluster.partitionOf(name);
    return requireNonNull(node.log(partitionId)).commitIndex()
        == requireNonNull(cluster.leaderOf(name).log(partitionId)).commitIndex();
  }

  /** Sends a message from each of the user's producers until one is refused for good. */
  private int fill(String name, int user) {
    int admitted = 0;
    for (int refusals = 0; refusals < 3 && admitted < 200; ) {
      if (send(name, user, user * 1_000L + admitted + 1, 0).equals(NO_ROOM)) {
        refusals++;
        cluster.runFor(millis(300));
      } else {
        refusals = 0;
        admitted++;
      }
    }
    return admitted;
  }

  private Outcome send(String name, int user, long producer, int sequence) {
    var publish =
        new Publish(cluster, cluster.partitionOf(name), new Sequence(producer, 0, sequence), 1);
    publish.sender = new BatchSender(user);
    publish.send(cluster.leaderOf(name), List.of(new byte[1]));
    cluster.await("an answer", publish::isAnswered);
    cluster.runFor(millis(15));
    return requireNonNull(publish.outcome());
  }

  private int rememberedOn(SimNode node, int streams) {
    return IntStream.range(0, streams)
        .map(i -> remembered(node, cluster.partitionOf("s" + i)))
        .sum();
  }

  static int remembered(SimNode node, long partitionId) {
    var replicas = (ReplicaHost) node.core().replicaManager();
    return requireNonNull(replicas.replica(partitionId)).state().producers().count();
  }
}
