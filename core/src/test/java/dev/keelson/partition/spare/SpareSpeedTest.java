package dev.keelson.partition.spare;

import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.disk.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How soon a bad node loses its votes. It prints the figures of journal/spares.md. */
@Tag("long")
class SpareSpeedTest {
  private static final long VOLUME_BYTES_PER_SECOND = 125_000_000;

  @ParameterizedTest
  @CsvSource({"false,60,10", "true,60,10", "false,5000,8", "true,5000,8"})
  void badNodeLosesAllItsVotesInTime(boolean dies, int streams, int limitSeconds) {
    Simulation cluster =
        Simulation.setup(6)
            .store(node -> SimDisk.settings(node, 64 << 20))
            .start()
            .withStreams("s", streams);
    cluster.runFor(seconds(30));
    List<SimProducer> producers =
        IntStream.range(0, 60)
            .mapToObj(i -> cluster.producer("s" + i * (streams / 60)).sendSteadily(10, 100))
            .toList();
    cluster.runFor(seconds(5));
    SimNode bad = cluster.node(6);

    if (dies) {
      bad.cutPower();
    } else {
      bad.disk().setSyncNanos(seconds(2));
    }
    long nanos = nanosUntilOff(cluster, bad);

    System.out.printf(
        "%d replicas, dead %s: %d ms%n",
        cluster.metadata().partitionsOn(bad.id()), dies, nanos / millis(1));
    assertThat(nanos).isLessThan(seconds(limitSeconds));
    stopAndExpectAllSaved(cluster, producers);
    if (!dies) {
      assertThat(producers).allMatch(producer -> producer.errors() == 0);
      assertThat(producers.stream().flatMap(producer -> producer.timings().stream()))
          .allMatch(timing -> timing.waitNanos() < millis(20));
    }
  }

  /**
   * The syncs that began with the fault end after 2 s, and the swaps share the next. Meanwhile the
   * disks have a backlog of several files. On four nodes the controller needs one more fsync.
   */
  @ParameterizedTest
  @CsvSource({"6,1000,4000,4500", "6,300,12000,4500", "4,300,3000,7500"})
  void twoSlowDisksUnderABacklogAreHiddenInTime(int nodes, int streams, int rate, int millis) {
    OpenLoad load = OpenLoad.on(Simulation.setup(nodes).unansweredBytes(8 << 20), streams, rate);
    load.runFor(seconds(3));

    load.cluster.node(1).disk().setSyncNanos(seconds(2));
    load.cluster.node(2).disk().setSyncNanos(seconds(2));
    OpenLoad.Span untilHidden = load.runFor(millis(millis));
    OpenLoad.Span afterwards = load.runFor(seconds(2));

    assertThat(afterwards.acks(load.partitions).maxNanos()).isLessThan(millis(20));
    assertThat(untilHidden.acks(load.partitions).maxNanos()).isBetween(seconds(2), millis(millis));
    assertThat(load.producerErrors()).isZero();
    load.finish();
  }

  /** The leaders that are elected beside the slow disk have yet to commit as their swaps begin. */
  @Test
  void deadNodeBesideASlowDiskIsHiddenInTime() {
    OpenLoad load = OpenLoad.on(Simulation.setup(6), 100, 1_000);
    load.runFor(seconds(3));

    load.cluster.node(1).disk().setSyncNanos(seconds(2));
    load.cluster.node(2).crash();
    load.runFor(millis(5_500));

    assertThat(load.runFor(seconds(2)).acks(load.partitions).maxNanos()).isLessThan(millis(20));
    load.finish();
  }

  /** The move is ordered at the very moment of the fault, which no policy could do. */
  @ParameterizedTest
  @CsvSource({"false,10", "false,60", "true,60"})
  void spareCopiesLessThanAMove(boolean hasArchive, int megabytes) {
    long bySpare = bytesToReplaceAVoter(hasArchive, megabytes, false);
    long byMove = bytesToReplaceAVoter(hasArchive, megabytes, true);

    assertThat(bySpare).isLessThan(1_000_000);
    assertThat(hasArchive || byMove > megabytes * 900_000L).isTrue();
  }

  private static long bytesToReplaceAVoter(boolean hasArchive, int megabytes, boolean moves) {
    var setup = Simulation.setup(4).archive(hasArchive);
    setup.store(node -> SimDisk.settings(node, 16 << 20));
    Simulation cluster = (moves ? setup.withoutSpares() : setup).start().withStream("scans");
    SimProducer producer = cluster.producer("scans").sendSteadily(20, 50_000);
    cluster.runFor(seconds(megabytes));
    stopAndExpectAllSaved(cluster, List.of(producer));
    cluster.nodes().forEach(node -> node.disk().setCaps(VOLUME_BYTES_PER_SECOND, 3_000));
    List<SimNode> replicas = cluster.replicasOf("scans");
    SimNode free =
        cluster.nodes().stream().filter(node -> !replicas.contains(node)).findAny().orElseThrow();
    long partitionId = cluster.partitionOf("scans");

    replicas.getLast().cutPower();
    long faultNanos = cluster.nanos();
    if (moves) {
      List<Integer> nodes = List.of(replicas.get(0).id(), replicas.get(1).id(), free.id());
      cluster.submit(new Command.Reassign(List.of(new Command.Reassignment(partitionId, nodes))));
    }
    nanosUntilOff(cluster, replicas.getLast());

    long bytes = requireNonNull(free.log(partitionId)).sizeBytes();
    System.out.printf(
        "%d MB, bucket %s, move %s: %d ms, %d bytes%n",
        megabytes, hasArchive, moves, (cluster.nanos() - faultNanos) / millis(1), bytes);
    return bytes;
  }

  private static long nanosUntilOff(Simulation cluster, SimNode bad) {
    long startNanos = cluster.nanos();
    while (cluster.metadata().placements().stream()
        .map(Placement::partitionId)
        .filter(id -> id != ReplicaManager.CONTROLLER_PARTITION)
        .flatMap(id -> cluster.votersOf(id).stream())
        .anyMatch(voters -> voters.contains(bad.id()))) {
      assertThat(cluster.nanos() - startNanos).isLessThan(seconds(120));
      cluster.runFor(millis(100));
    }
    return cluster.nanos() - startNanos;
  }
}
