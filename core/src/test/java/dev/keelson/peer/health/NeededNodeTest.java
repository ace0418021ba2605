package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.health.SickNodeTest.Fault;
import dev.keelson.peer.transport.Service;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A full network makes a sound node look a little sick. One peer must not then lead everything. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long")
class NeededNodeTest {
  private final OpenLoad load = OpenLoad.on(Simulation.setup(3).cpuSlowness(1), 12, 200);
  private final SimNode slow = load.cluster.node(1);
  private final SimNode second = load.cluster.node(2);

  @ParameterizedTest
  @EnumSource(names = {"MILD_LOSS", "MILD_STUTTER", "DISTANCE"})
  void busyNodeThatIsALittleLateKeepsLeadingUntilASlowPeerIsFitAgain(Fault fault) {
    load.runFor(seconds(16));
    slowDownOneDisk();
    fillLinks();
    List<Long> led = load.partitionsLedBy(second);
    assertThat(led).hasSizeGreaterThan(4);

    fault.begin(second);
    load.runFor(seconds(6));
    assertThat(load.partitionsLedBy(second)).isEqualTo(led);

    slow.disk().setSyncNanos(millis(2));
    load.runFor(seconds(10));
    assertThat(load.partitionsLedBy(second)).as("while the other catches up").isEqualTo(led);

    load.runFor(seconds(10));
    assertThat(load.partitionsLedBy(second)).as("beside two fit peers").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"LOSS, 5", "HEAVY_LOSS, 3", "LONG_STUTTER, 5"})
  void busyNodeThatIsPlainlySickLeavesThoughOnePeerIsSlow(Fault fault, int withinSeconds) {
    load.runFor(seconds(16));
    slowDownOneDisk();
    fillLinks();

    fault.begin(second);
    load.runFor(seconds(withinSeconds));

    assertThat(load.partitionsLedBy(second)).isEmpty();
  }

  @Test
  void busyNodeWhoseDiskFreezesLeavesThoughOnePeerIsRecovering() {
    load.runFor(seconds(16));
    slow.restart();
    fillLinks();

    second.disk().freeze();
    load.runFor(seconds(4));

    assertThat(load.partitionsLedBy(second)).isEmpty();
  }

  /** As on a starved host, while the first disk is well again and its node catches up. */
  @Test
  void busyNodeWhoseDiskIsALittleSlowKeepsLeadingUntilAPeerIsFitAgain() {
    load.runFor(seconds(16));
    slowDownOneDisk();
    fillLinks();
    List<Long> led = load.partitionsLedBy(second);

    slow.disk().setSyncNanos(millis(2));
    second.disk().setSyncNanos(millis(40));
    load.runFor(seconds(12));
    assertThat(load.partitionsLedBy(second)).isEqualTo(led);

    load.runFor(seconds(10));
    assertThat(load.partitionsLedBy(second)).as("beside two fit peers").isEmpty();
  }

  @Test
  void peerThatWaitsForATrialRelievesABusyNodeThatIsALittleLate() {
    SimNode waiting = load.cluster.node(1);
    load.runFor(seconds(16));
    for (int spell = 0; spell < 2; spell++) {
      Fault.STUTTER.begin(waiting);
      load.runFor(seconds(3));
      Fault.end(waiting);
      load.runFor(seconds(30));
    }
    assertThat(load.partitionsLedBy(waiting)).as("after a failed trial").isEmpty();
    fillLinks();

    Fault.DISTANCE.begin(second);
    load.runFor(seconds(65));

    assertThat(load.partitionsLedBy(second)).isEmpty();
    assertThat(load.partitionsLedBy(waiting)).hasSizeBetween(4, 8);
  }

  @ParameterizedTest
  @CsvSource({"100, 4", "500, 0"})
  void loadedNodeLeavesOnlyForAPlainlySlowDisk(int syncMillis, int stillLed) {
    OpenLoad heavy = OpenLoad.on(Simulation.setup(3).capacity(100), 12, 200);
    heavy.runFor(seconds(16));

    heavy.cluster.node(2).disk().setSyncNanos(millis(syncMillis));
    OpenLoad.Span span = heavy.runFor(seconds(10));

    assertThat(heavy.partitionsLedBy(heavy.cluster.node(2))).hasSize(stillLed);
    assertThat(span.acks(heavy.partitions).p99Nanos()).isLessThan(millis(20));
  }

  @Test
  void nodeThatIsKeptOutOfBalancingIsNotTakenForLoaded() {
    OpenLoad light = OpenLoad.on(Simulation.setup(3).capacity(0), 12, 20);
    light.runFor(seconds(16));

    light.cluster.node(2).disk().setSyncNanos(millis(100));
    light.runFor(seconds(5));

    assertThat(light.partitionsLedBy(light.cluster.node(2))).isEmpty();
  }

  @Test
  void nodeWithLittleTrafficLeavesForAMildFaultThoughOnePeerIsSlow() {
    load.runFor(seconds(16));
    slowDownOneDisk();

    Fault.DISTANCE.begin(second);
    load.runFor(seconds(3));

    assertThat(load.partitionsLedBy(second)).isEmpty();
  }

  private void slowDownOneDisk() {
    slow.disk().setSyncNanos(millis(100));
    load.runFor(seconds(5));
    assertThat(load.partitionsLedBy(slow)).isEmpty();
  }

  /** Calls stand for 25 MB/s of messages, which the simulated disks would have to keep. */
  private void fillLinks() {
    ByteBuffer filler = ByteBuffer.allocate(125_000);
    var rpc = second.core().peers().rpc();
    load.cluster.world.every(
        millis(10),
        () -> {
          for (int peer : new int[] {1, 3}) {
            rpc.call(
                peer,
                Service.PROBE,
                filler.duplicate(),
                seconds(1),
                ByteBuffer::remaining,
                _ -> {});
          }
        });
    load.runFor(seconds(1));
  }
}
