package dev.keelson.cluster;

import static dev.keelson.cluster.metadata.Verdict.DONE;
import static dev.keelson.cluster.metadata.Verdict.NO_CAPACITY;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Each node's limit counts its replica of the controller, which nodes 1 to 3 have. */
class CapacityTest {
  @Test
  void partitionsBeyondWhatTheNodesCanRunAreRefusedUntilSomeAreDeleted() {
    var cluster = Simulation.setup(3).maxReplicas(_ -> 21).start();
    assertThat(create(cluster, "scans", 15)).isEqualTo(DONE);
    var scans = requireNonNull(cluster.metadata().topic("scans")).id();

    assertThat(create(cluster, "labels", 6)).isEqualTo(NO_CAPACITY);
    assertThat(submit(cluster, new Command.CreateTopics(List.of(topic("labels", 6)), true)))
        .isEqualTo(NO_CAPACITY);
    assertThat(submit(cluster, new Command.AddPartitions(scans, 21))).isEqualTo(NO_CAPACITY);
    assertThat(cluster.metadata().partitionCount()).isEqualTo(15);
    assertThat(NO_CAPACITY.explanation()).contains("--memory");

    assertThat(submit(cluster, new Command.AddPartitions(scans, 20))).isEqualTo(DONE);
    assertThat(submit(cluster, new Command.DeleteTopics(List.of(scans)))).isEqualTo(DONE);
    assertThat(create(cluster, "labels", 20)).isEqualTo(DONE);
  }

  @Test
  void nodesWhoseOtherStateHasTakenTheMemoryKeepTheirReplicasAndGetNoMore() {
    var cluster = Simulation.setup(3).maxReplicas(_ -> 100).start();
    assertThat(create(cluster, "scans", 15)).isEqualTo(DONE);

    setRoom(cluster, 5);
    assertThat(requireNonNull(cluster.metadata().node(1)).maxReplicas()).isEqualTo(16);
    assertThat(create(cluster, "labels", 1)).isEqualTo(NO_CAPACITY);

    setRoom(cluster, 1_000);
    assertThat(create(cluster, "labels", 85)).isEqualTo(NO_CAPACITY);
    assertThat(create(cluster, "labels", 84)).isEqualTo(DONE);
  }

  @Test
  void aDeadNodesReplicasAreRebuiltThoughTheRoomKeepsChanging() {
    var cluster = Simulation.setup(4).maxReplicas(_ -> 100).rebuildAfterNanos(seconds(5)).start();
    assertThat(create(cluster, "scans", 24)).isEqualTo(DONE);

    cluster.node(4).crash();
    for (int i = 0; i < 40; i++) {
      setRoom(cluster, i % 2 == 0 ? 80 : 90, seconds(1));
    }

    assertThat(cluster.metadata().partitionsOn(4)).isZero();
  }

  private static void setRoom(Simulation cluster, int replicas) {
    setRoom(cluster, replicas, seconds(5));
  }

  private static void setRoom(Simulation cluster, int replicas, long forNanos) {
    for (int id = 1; id <= 3; id++) {
      SimNode node = cluster.node(id);
      node.loop().execute(() -> node.core().setRoomForReplicas(replicas));
    }
    cluster.runFor(forNanos);
  }

  @Test
  void theTopicsOfOneCommandShareTheRoomAndKeelsonsOwnNeedNone() {
    var cluster = Simulation.setup(3).maxReplicas(_ -> 11).start();
    var own = new NewTopic("__own", 2, 3, new TopicSettings(-1, -1, 1_000, true));

    var topics = List.of(topic("a", 6), topic("b", 6), topic("c", 4), own);

    assertThat(cluster.submit(new Command.CreateTopics(topics)))
        .isEqualTo(new CommandResult.Decided(List.of(DONE, NO_CAPACITY, DONE, DONE)));
  }

  @Test
  void aSmallNodeGetsNoMoreThanItCanRunFromCreationRebalancingOrADrain() {
    IntUnaryOperator limits = node -> node == 4 ? 5 : 100;
    var cluster = Simulation.setup(5).maxReplicas(limits).start();

    assertThat(create(cluster, "scans", 40)).isEqualTo(DONE);
    assertThat(submit(cluster, new Command.DrainNode(5))).isEqualTo(DONE);

    runWithinLimits(cluster, limits, () -> cluster.metadata().partitionsOn(5) == 0);
    assertThat(submit(cluster, new Command.DrainNode(3))).isEqualTo(NO_CAPACITY);
  }

  @Test
  void aNodeOfAFullClusterCanBeReplaced() {
    IntUnaryOperator limits = _ -> 21;
    var cluster = Simulation.setup(3).maxReplicas(limits).start();
    assertThat(create(cluster, "scans", 20)).isEqualTo(DONE);

    cluster.addNode();
    cluster.awaitReady();
    assertThat(submit(cluster, new Command.DrainNode(3))).isEqualTo(DONE);
    assertThat(create(cluster, "labels", 1)).isEqualTo(NO_CAPACITY);

    runWithinLimits(cluster, limits, () -> cluster.metadata().partitionsOn(3) == 0);
  }

  @Test
  void aDeadNodesReplicasAreRebuiltOnlyAsFarAsThereIsRoom() {
    IntUnaryOperator limits = _ -> 20;
    var cluster = Simulation.setup(4).maxReplicas(limits).rebuildAfterNanos(seconds(5)).start();
    assertThat(create(cluster, "scans", 24)).isEqualTo(DONE);

    cluster.node(4).crash();
    long endNanos = cluster.nanos() + seconds(40);
    runWithinLimits(cluster, limits, () -> cluster.nanos() >= endNanos);

    assertThat(cluster.metadata().partitionsOn(4)).isEqualTo(25 * 3 - 3 * 20);
  }

  @Test
  void replicasAreNotCrowdedIntoOneRackToMakeThemFit() {
    var cluster = Simulation.setup(6).racks(3).maxReplicas(id -> id % 3 == 0 ? 5 : 100).start();

    assertThat(create(cluster, "scans", 30)).isEqualTo(NO_CAPACITY);
    assertThat(create(cluster, "scans", 9)).isEqualTo(DONE);
  }

  private static void runWithinLimits(
      Simulation cluster, IntUnaryOperator limits, BooleanSupplier done) {
    BooleanSupplier check =
        () -> {
          Metadata metadata = cluster.metadata();
          for (SimNode node : cluster.nodes()) {
            if (metadata.partitionsOn(node.id()) > limits.applyAsInt(node.id())) {
              throw new AssertionError(node + " has more replicas than it can run");
            }
          }
          return done.getAsBoolean();
        };
    assertThat(cluster.runUntil(check, seconds(120))).isTrue();
  }

  private static NewTopic topic(String name, int partitions) {
    return new NewTopic(name, partitions, 3, TopicSettings.DEFAULT);
  }

  private static Verdict create(Simulation cluster, String name, int partitions) {
    return submit(cluster, new Command.CreateTopics(List.of(topic(name, partitions))));
  }

  private static Verdict submit(Simulation cluster, Command command) {
    return ((CommandResult.Decided) cluster.submit(command)).verdict();
  }
}
