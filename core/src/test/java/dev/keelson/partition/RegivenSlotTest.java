package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A folder is copied, its node loses a replica slot and is given a new one in the same partition,
 * and the copy is put back.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RegivenSlotTest {
  /**
   * With this seed, the assignments bring the partition back to the node, which has no replica of
   * the controller.
   */
  private static final int SEED = 1;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final Simulation cluster;
  private final String name;
  private final long partitionId;

  RegivenSlotTest(boolean hasSpares) {
    Setup setup = Simulation.setup(5 + random.nextInt(3)).seed(SEED);
    cluster = (hasSpares ? setup : setup.withoutSpares()).start().withStreams("s", 14);
    name = "s" + random.nextInt(14);
    partitionId = cluster.partitionOf(name);
  }

  @Test
  void replicaForTheNewSlotWaitsForThePeerThatKnowsThoughItIsMadeLate() {
    var others = cluster.metadata().topics().stream().filter(t -> !t.name().equals(name));
    submit(new Command.DeleteTopics(others.map(Topic::id).toList()));
    cluster.publish(name, "first");
    cluster.runFor(seconds(5));
    List<SimNode> initialReplicas = cluster.replicasOf(name);
    SimNode suspect = initialReplicas.get(random.nextInt(3));
    suspect.host().isolate();
    cluster.runFor(seconds(2));
    var backup = suspect.disk().backup();

    submit(new Command.DrainNode(suspect.id()));
    cluster.await("the move away", () -> isSettled() && !holds(suspect));
    SimNode informedPeer =
        cluster.replicasOf(name).stream()
            .filter(n -> !initialReplicas.contains(n))
            .findAny()
            .orElseThrow();
    List<SimNode> rest =
        cluster.nodes().stream().filter(n -> n != suspect && n != informedPeer).toList();
    suspect.host().rejoin();
    rest.forEach(suspect::cutFrom);
    slowEachLeaderUntilItIs(informedPeer);
    submit(new Command.ResumeNode(suspect.id()));
    cluster.runFor(seconds(2));
    List<SimNode> stale = rest.stream().filter(this::holds).toList();
    submit(new Command.DrainNode(stale.get(random.nextInt(2)).id()));
    cluster.await("the move back", () -> isSettled() && holds(suspect));
    cluster.runFor(seconds(3));
    rest.forEach(node -> node.disk().setSyncNanos(millis(2)));
    rest.forEach(informedPeer::cutFrom);
    cluster.runFor(seconds(3));
    cluster.await("the publish", cluster.publish(informedPeer, name, "parcel")::isSaved);
    cluster.runFor(seconds(3));

    informedPeer.cutPower();
    suspect.crash();
    cluster.network().heal();
    cluster.runFor(seconds(3));
    // So much has changed that the node is sent a snapshot of the metadata, and hears of both moves
    // at once.
    for (int i = 0; i < 1_100; i++) {
      submit(new Command.PutValue("key", ByteBuffer.allocate(1_000), false));
    }
    suspect.disk().setSyncNanos(millis(600));
    suspect.restartOnCopyOf(backup);
    cluster.runFor(seconds(20));
    informedPeer.start();
    cluster.runFor(seconds(20));

    assertThat(cluster.readAll(name)).contains("parcel");
  }

  private void slowEachLeaderUntilItIs(SimNode wanted) {
    for (int tries = 0; tries < 100 && cluster.leaderOf(name) != wanted; tries++) {
      cluster.leaderOf(name).disk().setSyncNanos(millis(300));
      cluster.publish(name, "filler");
      cluster.runFor(millis(200));
    }
  }

  private void submit(Command command) {
    cluster.submit(cluster.node(1), command);
  }

  private boolean holds(SimNode node) {
    return cluster.replicasOf(name).contains(node);
  }

  private boolean isSettled() {
    return cluster.metadata().placements().stream()
        .noneMatch(p -> p.partitionId() == partitionId && p.isMoving());
  }
}
