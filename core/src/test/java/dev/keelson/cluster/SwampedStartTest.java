package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What now and then went wrong in a {@link MassStartTest}, one cause at a time. */
class SwampedStartTest {
  @Test
  void seedIsNotFoundSickWhileNewNodesJoinThroughIt() {
    var cluster = Simulation.setup(30).seedNodes(1).start();
    cluster.runFor(seconds(10));
    SimNode seed = cluster.node(1);
    BooleanSupplier isSick = () -> seed.core().replicaManager().disk().fitness() == Fitness.SICK;

    for (int joined = 0; joined < 4; joined++) {
      cluster.addNode();
      assertThat(cluster.runUntil(isSick, seconds(1))).isFalse();
      seed.host().setLagNanos(millis(40));
      assertThat(cluster.runUntil(isSick, seconds(2))).isFalse();
    }

    assertThat(cluster.runUntil(isSick, seconds(5))).as("once they have joined").isTrue();
  }

  @Test
  void nodeWhoseHandshakeWasSlowIsGivenAsLongAsANewOne() {
    var cluster = Simulation.ofNodes(3);
    SimNode swamped = cluster.node(3);
    BooleanSupplier isLinked = () -> cluster.node(1).core().peers().isUp(3);
    swamped.host().setLagNanos(millis(100));
    swamped.host().resetConnections();
    cluster.runFor(seconds(3));

    swamped.host().setLagNanos(millis(300));
    swamped.host().resetConnections();
    cluster.await("the link's end", () -> !isLinked.getAsBoolean());

    assertThat(cluster.runUntil(isLinked, seconds(10))).isTrue();
  }

  @Test
  void nodeThatStartsSecondsAfterTheOthersIsNotTakenForDead() {
    var cluster = Simulation.ofNodes(3);
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::crash);
    cluster.node(1).start();
    cluster.node(2).start();
    BooleanSupplier isTakenForDead = () -> !cluster.node(1).core().cluster().isUp(3);
    cluster.runFor(seconds(1));

    assertThat(cluster.runUntil(isTakenForDead, seconds(6))).isFalse();
    assertThat(cluster.runUntil(isTakenForDead, seconds(3))).as("if it stays away").isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 350, 450})
  void nodeThatStartsBehindAQueueKeepsItsFirstLink(int lagMillis) {
    var cluster = Simulation.ofNodes(3);
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::crash);
    cluster.node(3).host().setLagNanos(millis(lagMillis));
    BooleanSupplier isLinked =
        () -> cluster.node(1).core().peers().isUp(3) && cluster.node(3).core().peers().isUp(1);

    cluster.nodes().forEach(SimNode::start);

    assertThat(cluster.runUntil(isLinked, seconds(5))).as("linked").isTrue();
    assertThat(cluster.runUntil(() -> !isLinked.getAsBoolean(), seconds(3))).as("lost").isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {550, 700, 950})
  void nodeThatStartsBehindALongQueueIsLinkedAndStaysUp(int lagMillis) {
    Simulation cluster = startedWithALagAtNode3(lagMillis);
    BooleanSupplier isLinked = () -> cluster.node(1).core().peers().isUp(3);

    assertThat(cluster.runUntil(isLinked, seconds(15))).as("linked").isTrue();
    assertThat(cluster.runUntil(() -> !isLinked.getAsBoolean(), seconds(10))).as("lost").isFalse();
  }

  @Test
  void nodeThatStartsBehindAQueueOf700MillisIsNotTakenForDead() {
    assertIsNotTakenForDeadBehind(700);
  }

  @Test
  @KnownBug(id = "J54", failsWith = "taken for dead")
  void nodeThatStartsBehindALongQueueIsNotTakenForDead() {
    assertIsNotTakenForDeadBehind(950);
  }

  private static void assertIsNotTakenForDeadBehind(int lagMillis) {
    Simulation cluster = startedWithALagAtNode3(lagMillis);

    assertThat(cluster.runUntil(() -> !cluster.node(1).core().cluster().isUp(3), seconds(10)))
        .as("taken for dead")
        .isFalse();
  }

  private static Simulation startedWithALagAtNode3(int lagMillis) {
    var cluster = Simulation.ofNodes(3);
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::crash);
    cluster.node(3).host().setLagNanos(millis(lagMillis));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(millis(100)); // Until it has read its metadata, a node knows of no other.
    return cluster;
  }

  @Test
  void nodesThatStartApartAreLinkedWithinTwoSecondsOfTheCutsEnd() {
    var cluster = Simulation.ofNodes(3);
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::crash);
    cluster.node(3).host().isolate();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(millis(500));

    cluster.node(3).host().rejoin();

    assertThat(cluster.runUntil(() -> cluster.node(1).core().peers().isUp(3), seconds(2))).isTrue();
  }

  @Test
  void rebootedNodeIsLinkedAtOnceThoughACallToItsDeadMachineIsStillUnanswered() {
    var cluster = Simulation.ofNodes(3);
    cluster.runFor(seconds(3));
    BooleanSupplier isLinked = () -> cluster.node(1).core().peers().isUp(3);
    cluster.node(3).crash();
    cluster.await("the link's end", () -> !isLinked.getAsBoolean());
    cluster.node(3).cutPower();
    cluster.runFor(millis(100));

    cluster.node(3).start();

    assertThat(cluster.runUntil(isLinked, millis(100))).isTrue();
  }
}
