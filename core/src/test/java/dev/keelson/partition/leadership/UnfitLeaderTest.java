package dev.keelson.partition.leadership;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Operator;
import dev.keelson.partition.ReadResult;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import dev.keelson.sim.clients.Publish;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaders whose fsyncs and heartbeats are mostly quick, and that should not lead all the same. */
@Tag("long")
class UnfitLeaderTest {
  @ParameterizedTest
  @CsvSource({"pause, 1000, 10", "pause, 500, 8", "cut, 1000, 10", "cut, 1000, 30"})
  void nodeThatKeepsDroppingOutIsSoonLeftWithoutPartitions(
      String fault, int forMillis, int everySeconds) {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    cluster.runFor(seconds(16));
    SimNode flapping = cluster.leaderOf("scans");

    int timesLeading = 0;
    for (int round = 0; round < 20; round++) {
      timesLeading += cluster.leaderOf("scans") == flapping ? 1 : 0;
      if (fault.equals("pause")) {
        flapping.loop().standStill(millis(forMillis));
      } else {
        flapping.host().isolate();
        cluster.after(millis(forMillis), flapping.host()::rejoin);
      }
      cluster.runFor(seconds(everySeconds));
    }
    assertThat(timesLeading).isLessThanOrEqualTo(everySeconds <= 10 ? 3 : 7);

    cluster.runFor(seconds(60));
    assertThat(cluster.leaderOf("scans")).isSameAs(flapping);
  }

  @Test
  void leaderWhoseDiskHangsOnlyOnReadsHandsOff() {
    Simulation cluster = withOldMessages();
    SimNode leader = cluster.leaderOf("scans");
    SimNode reader = cluster.followersOf("scans").getFirst();
    var results = new ArrayList<ReadResult>();

    leader.disk().hangReads();
    cluster.read(reader, cluster.partitionOf("scans"), 0, 1, 0, _ -> {});
    cluster.runFor(seconds(6));
    cluster.read(reader, cluster.partitionOf("scans"), 0, 1, 0, results::add);
    cluster.runFor(seconds(1));

    assertThat(results).singleElement().isInstanceOf(ReadResult.Batches.class);
    cluster.runFor(seconds(60));
    assertThat(cluster.leaderOf("scans")).isNotSameAs(leader);
  }

  @Test
  void oldMessagesArriveThoughEveryReplicasReadsTakeASecond() {
    assertOldMessagesArrive(seconds(1));
  }

  /** A leader that is found slow hands off, which ends the read. */
  @Test
  void oldMessagesArriveThoughEveryReplicasReadsTakeSeconds() {
    assertOldMessagesArrive(seconds(5));
  }

  private static void assertOldMessagesArrive(long readNanos) {
    Simulation cluster = withOldMessages();
    cluster.nodes().forEach(node -> node.disk().setReadNanos(readNanos));
    var results = new ArrayList<ReadResult>();

    for (int i = 0; i < 20; i++) {
      int before = results.size();
      cluster.read(cluster.node(1), cluster.partitionOf("scans"), 0, 1, 0, results::add);
      cluster.await("an answer", () -> results.size() > before);
      cluster.runFor(millis(100));
    }

    assertThat(results)
        .as("the reader gets messages")
        .anyMatch(ReadResult.Batches.class::isInstance);
  }

  private static Simulation withOldMessages() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    for (int i = 0; i < 300; i++) {
      new Operator(cluster).save("scans", "x".repeat(10_000));
    }
    cluster.runFor(seconds(16));
    return cluster;
  }

  @Test
  void leaderWhoseConnectionsAreTooNarrowIsReplaced() {
    OpenLoad load = OpenLoad.on(Simulation.setup(3), 3, 900);
    load.runFor(seconds(16));
    SimNode narrow = load.cluster.node(2);

    narrow.host().setBytesPerSecond(30_000);
    load.runFor(seconds(20));

    assertThat(load.partitionsLedBy(narrow)).as("led by the narrow node").isEmpty();
  }

  /** It cannot catch its successor up, so it must withdraw. */
  @Test
  void leaderWhoseConnectionsAreTooNarrowIsReplacedThoughAFollowerIsCalledSlow() {
    OpenLoad load = OpenLoad.on(Simulation.setup(3), 3, 900);
    load.runFor(seconds(12));
    load.cluster.node(3).disk().setSyncNanos(millis(100));
    load.runFor(seconds(4));
    SimNode narrow = load.cluster.node(2);

    narrow.host().setBytesPerSecond(30_000);
    load.runFor(seconds(5));

    assertThat(load.partitionsLedBy(narrow)).as("led by the narrow node").isEmpty();
  }

  /** Its peers send each other 25 MB/s, which explains a backlog, but not on links so narrow. */
  @Test
  void leaderWhoseConnectionsAreTooNarrowIsReplacedThoughItsPeersAreBusy() {
    OpenLoad load = OpenLoad.on(Simulation.setup(3), 3, 900);
    load.runFor(seconds(16));
    SimNode narrow = load.cluster.node(2);
    PeerRpc busy = load.cluster.node(1).core().peers().rpc();
    load.cluster.world.every(
        millis(8),
        () ->
            busy.call(
                3,
                Service.PROBE,
                ByteBuffer.allocate(200_000),
                seconds(10),
                ByteBuffer::remaining,
                _ -> {}));

    narrow.host().setBytesPerSecond(30_000);
    load.runFor(seconds(20));

    assertThat(load.partitionsLedBy(narrow)).as("led by the narrow node").isEmpty();
  }

  @Test
  void publishDoesNotWaitForAnEarlierOneThatCrawlsToAFormerLeader() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    long partitionId = cluster.partitionOf("scans");
    SimNode former = cluster.leaderOf("scans");
    SimNode via = cluster.followersOf("scans").getFirst();
    former.host().setBytesPerSecond(20_000);
    former.disk().freeze();
    cluster.publish(former, "scans", "shows that the disk is frozen");
    cluster.runFor(millis(5));
    cluster.publish(via, "scans", "x".repeat(80_000));
    cluster.await(
        "another leader",
        () ->
            cluster.nodes().stream()
                .anyMatch(node -> !node.equals(former) && node.leadership(partitionId) != null));

    Publish next = cluster.publish(via, "scans", "parcel 7 left the depot");
    cluster.runFor(seconds(2));

    assertThat(next.isSaved()).as("saved within 2 s").isTrue();
  }

  @Test
  void newLeaderThatLosesPacketsDoesNotStallAHealthyMajority() {
    for (long seed = 1; seed <= 1_000; seed++) {
      Simulation cluster = Simulation.setup(3).seed(seed).start().withStream("scans");
      SimNode lossy = cluster.leaderOf("scans");
      SimNode via = cluster.followersOf("scans").getFirst();
      cluster.runFor(seconds(1));
      lossy.host().setLossShare(0.3);

      var unsaved = new ArrayList<Publish>();
      long savedAtNanos = cluster.nanos();
      for (int i = 0; i < 500; i++) {
        unsaved.add(cluster.publish(via, "scans", "x"));
        cluster.runFor(millis(20));
        savedAtNanos = unsaved.removeIf(Publish::isSaved) ? cluster.nanos() : savedAtNanos;
        assertThat(cluster.nanos() - savedAtNanos)
            .as("seed %d: nothing saved for 2 s", seed)
            .isLessThanOrEqualTo(seconds(2));
      }
    }
  }
}
