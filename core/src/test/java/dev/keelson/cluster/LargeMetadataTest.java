package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.controller.ControllerLog;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.transfer.Fragment;
import dev.keelson.cluster.transfer.FragmentJoiner;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.StoreSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Metadata that no batch, message or note could hold. It is made of values, which are cheap to
 * simulate.
 */
@Tag("long")
class LargeMetadataTest {
  private static final int VALUES = 600;

  private Simulation cluster = start();

  private Simulation start() {
    return Simulation.setup(3)
        .maxReplicas(node -> node < 5 ? 100_000 : 1_000)
        .store(
            node ->
                new StoreSettings(
                    node,
                    32 << 20,
                    16 << 10,
                    2 << 20,
                    1 << 20,
                    4 << 10,
                    8 << 20,
                    20 << 20,
                    millis(200)))
        .start();
  }

  private static ByteBuffer valueOf(int key, int round) {
    return ByteBuffer.allocate(Command.MAX_VALUE_BYTES).putInt(key, round + 1);
  }

  private Verdict put(int key, int round) {
    var put = new Command.PutValue("v/" + key, valueOf(key, round), false);
    return ((CommandResult.Decided) cluster.submit(controller(), put)).verdict();
  }

  private void fill(int round) {
    IntStream.range(0, VALUES).forEach(key -> assertThat(put(key, round)).isEqualTo(Verdict.DONE));
  }

  private static boolean hasAll(SimNode node, int round) {
    return IntStream.range(0, VALUES)
        .allMatch(key -> valueOf(key, round).equals(node.metadata().value("v/" + key)));
  }

  private SimNode controller() {
    return cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
  }

  @Test
  void newNodeGetsMetadataLargerThanABatchAndRestartsFromItAlone() {
    fill(0);
    assertThat(MetadataUpdate.Snapshot.of(cluster.metadata()).encode().remaining())
        .isGreaterThan(Partitions.MAX_BATCH_BYTES);

    SimNode newcomer = cluster.addNode();
    cluster.await("the metadata", () -> newcomer.metadata().value("v/0") != null);
    cluster.runFor(seconds(2));
    cluster.nodes().forEach(SimNode::cutPower);
    newcomer.start();
    cluster.runFor(seconds(2));

    assertThat(hasAll(newcomer, 0)).isTrue();
  }

  @Test
  void newNodeWithTooLittleMemoryForTheMetadataStopsAndSaysWhy() {
    fill(0);
    cluster.addNode();

    SimNode small = cluster.addNode();
    cluster.await("its refusal", () -> small.exitReason() != null);

    assertThat(small.exitReason()).contains("--memory");
    assertThat(cluster.metadata().node(small.id())).isNull();
  }

  @Test
  void controllersTrimmedLogAloneHasTheWholeMetadata() {
    fill(0);
    LeaderHandle log = requireNonNull(controller().leadership(Cluster.CONTROLLER_PARTITION));
    for (int count = 0; log.startOffset() == 0; count++) {
      assertThat(put(count % VALUES, 1)).isEqualTo(Verdict.DONE);
    }
    cluster.runFor(seconds(1));

    var copy = new MetadataCache();
    var joiner = new FragmentJoiner();
    for (long offset = log.startOffset(); offset < log.endOffset(); ) {
      var batches = new ArrayList<ByteBuffer>();
      long from = offset;
      controller()
          .<List<ByteBuffer>>request(
              (core, done) ->
                  core.replicaManager().recovery().read(Cluster.CONTROLLER_PARTITION, from, done),
              List.of(),
              batches::addAll);
      cluster.await("a read", () -> !batches.isEmpty());
      for (ByteBuffer batch : batches) {
        ByteBuffer update = ControllerLog.updateEndingIn(batch, joiner, copy.version());
        if (update != null) {
          copy.accept(MetadataUpdate.decode(update), update);
        }
        offset = RecordBatches.offsetAfter(batch);
      }
    }

    assertThat(copy.metadata().values("v/").equals(cluster.metadata().values("v/"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12, 30})
  void powerCutOfTheControllerInTheMiddleOfASnapshotLosesNothing(int fragmentsSaved) {
    fill(0);
    SimNode first = controller();
    LeaderHandle log = requireNonNull(first.leadership(Cluster.CONTROLLER_PARTITION));
    LongSupplier fragments = () -> log.endOffset() - ControllerLog.offsetAfter(first.metadata());
    while (fragments.getAsLong() < fragmentsSaved) {
      var answers =
          Stories.submitAndCarryOn(first, new Command.PutValue("v/0", valueOf(0, 0), false));
      cluster.await(
          "an answer or a snapshot",
          () -> !answers.isEmpty() || fragments.getAsLong() >= fragmentsSaved);
    }
    assertThat(log.startOffset()).isZero();

    first.cutPower();
    assertThat(put(VALUES, 0)).isEqualTo(Verdict.DONE);
    first.wipe();
    first.start();
    cluster.await("the metadata", () -> first.metadata().value("v/" + VALUES) != null);

    assertThat(cluster.nodes()).allMatch(node -> hasAll(node, 0));
  }

  @Test
  void largeMetadataThatARecoveryLackedIsMergedFromFragments() {
    fill(0);
    cluster.runFor(seconds(3));
    cluster.node(1).crash();
    cluster.runFor(seconds(3));
    cluster.submit(
        cluster.node(2),
        new Command.CreateTopics(
            List.of(
                new Command.NewTopic("late", 1, 1, TopicSettings.DEFAULT, List.of(List.of(2))))));
    var operator = new Operator(cluster);
    operator.save("late", "parcel");
    cluster.runFor(seconds(3));
    List.of(2, 3).forEach(id -> cluster.node(id).crash());
    cluster.node(1).start();
    cluster.runFor(seconds(10));
    operator.recover(cluster.node(1));
    assertThat(cluster.node(1).metadata().topic("late")).isNull();

    List.of(2, 3).forEach(id -> cluster.node(id).start());
    operator.awaitWhole();

    assertThat(cluster.node(1).metadata().topic("late")).isNotNull();
    assertThat(cluster.readAll("late")).containsExactly("parcel");
    assertThat(cluster.nodes()).allMatch(node -> hasAll(node, 0));
  }

  @Test
  void topicLargerThanAFragmentIsLedKnownToALateNodeAndDeleted() {
    int partitions = 7_000;
    cluster.submit(
        new Command.CreateTopics(
            List.of(new Command.NewTopic("wide", partitions, 3, TopicSettings.DEFAULT))));
    Topic topic = requireNonNull(cluster.metadata().topic("wide"));
    Predicate<SimNode> knowsEveryLeader =
        node ->
            topic.partitionIds().stream()
                .map(node.core().cluster()::leaderOf)
                .allMatch(leader -> leader != null && leader.epoch() > 0);
    Stories.awaitCoarsely(
        cluster, "the leaders", () -> cluster.nodes().stream().allMatch(knowsEveryLeader));
    assertThat(MetadataUpdate.Snapshot.of(cluster.metadata()).encode().remaining())
        .isGreaterThan(Fragment.MAX_BYTES);

    SimNode late = cluster.addNode();
    Stories.awaitCoarsely(cluster, "the table of leaders", () -> knowsEveryLeader.test(late));
    cluster.submit(new Command.DeleteTopics(List.of(topic.id())));
    Stories.awaitCoarsely(
        cluster, "the deletion", () -> cluster.metadata().pendingDeletions().all().isEmpty());
    cluster.runFor(seconds(1));

    assertThat(cluster.nodes()).allMatch(node -> node.core().replicaCount() <= 1);
  }
}
