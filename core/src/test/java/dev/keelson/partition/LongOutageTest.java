package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that stay frozen for minutes or hours. */
@Tag("long")
class LongOutageTest {
  private static final int STREAMS = 200;

  @ParameterizedTest
  @ValueSource(ints = {390, 7_200})
  void diskThatFreezesAfterAnothersLongFreezeIsHandedOff(int frozenSeconds) {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode first = cluster.followersOf("scans").getFirst();
    first.disk().freeze();
    cluster.runFor(seconds(frozenSeconds));
    first.disk().thaw();
    cluster.runFor(seconds(60));
    assertThat(first.core().replicaManager().disk().latencyNanos()).isBetween(0L, millis(10));

    SimNode second = cluster.leaderOf("scans");
    second.disk().freeze();
    cluster.publish("scans", "parcel");
    cluster.runFor(seconds(5));

    assertThat(cluster.leaderOf("scans")).isNotEqualTo(second);
  }

  @ParameterizedTest
  @CsvSource({"pause, 1", "pause, 3", "cut, 1", "crash, 2", "freeze, 2"})
  void faultOfThreeHoursLeavesNoTrace(String fault, int nodes) {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    List<SimNode> victims = cluster.nodes().subList(0, nodes);
    for (SimNode victim : victims) {
      switch (fault) {
        case "pause" -> victim.pause();
        case "cut" -> victim.host().isolate();
        case "crash" -> victim.crash();
        default -> victim.disk().freeze();
      }
    }
    cluster.publish(cluster.node(3), "scans", "during the fault");
    cluster.runFor(seconds(3 * 3_600));
    for (SimNode victim : victims) {
      switch (fault) {
        case "pause" -> victim.resume();
        case "cut" -> victim.host().rejoin();
        case "crash" -> victim.start();
        default -> victim.disk().thaw();
      }
    }
    cluster.runFor(seconds(120));
    assertThat(cluster.nodes())
        .allMatch(node -> node.core().replicaManager().disk().fitness() == Fitness.FIT);

    SimNode leader = cluster.leaderOf("scans");
    leader.disk().freeze();
    var publish = cluster.publish("scans", "parcel");
    cluster.runFor(seconds(5));

    assertThat(publish.isSaved()).isTrue();
    assertThat(cluster.leaderOf("scans")).isNotEqualTo(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatCannotCommitIsBoundedHoweverManyPartitionsAreTried(boolean isOneDead) {
    Simulation cluster = Simulation.ofNodes(3).withStreams("s", STREAMS);
    SimNode sound = cluster.node(1);
    long storeBytes = sound.store().capacityBytes();
    String message = "x".repeat((int) storeBytes / 64);
    if (isOneDead) {
      cluster.node(3).crash();
      cluster.runFor(seconds(3));
    } else {
      cluster.node(3).disk().freeze();
    }
    cluster.node(2).disk().freeze();

    for (int i = 0; i < STREAMS; i++) {
      cluster.publish(sound, "s" + i, message);
      cluster.runFor(millis(200));
    }

    long messages = sound.store().logs().stream().mapToLong(log -> log.endOffset()).sum();
    assertThat(messages * message.length()).isBetween(1L, storeBytes / 2);
    var waiting = cluster.publish(sound, "s" + (STREAMS - 1), "parcel");
    cluster.runFor(millis(100));
    cluster.node(2).disk().thaw();
    cluster.await("the publish to be saved", waiting::isSaved);
  }
}
