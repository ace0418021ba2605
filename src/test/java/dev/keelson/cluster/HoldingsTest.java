package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.HeapAccount;
import dev.keelson.peer.Address;
import dev.keelson.peer.Links;
import dev.keelson.peer.PeerSettings;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.SimNetwork;
import dev.keelson.store.DiskStore;
import dev.keelson.store.SimDisk;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import dev.keelson.stream.Assignment.Seat;
import dev.keelson.stream.Replicas;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node, whose seat in a stream is taken away and given again before its disk has heard. */
class HoldingsTest {
  private static final List<Address> SEEDS = List.of(new Address("n1", 1), new Address("n2", 1));

  private final Scheduler scheduler = new Scheduler(1);
  private final SimDisk disk = new SimDisk(new SimLoop(scheduler));

  /** One run of the node's process. */
  private final class Run {
    final SimLoop loop = new SimLoop(scheduler);
    final LocalCopy copy = new LocalCopy();
    final Store store =
        DiskStore.open(loop, disk, disk.lanes(loop), SimDisk.settings(1, 256 << 10), _ -> {});
    final List<Long> recoveredGenerations = generations();

    Run() throws IOException {
      var network = new SimNetwork(scheduler).host(SEEDS.getFirst()).start(loop);
      var identity = new PeerSettings(1, SEEDS.getFirst(), SEEDS, 0, _ -> {});
      var links = new Links(loop, network, store, identity);
      var replicas = new Replicas(loop, store, links, HeapAccount.unlimited(), 1 << 20, () -> 100);
      var client = new ControllerClient(loop, links, copy, new Gossip(loop, links, copy).leaders);
      new Holdings(1, loop, store, replicas, copy, client, () -> {}).recover(new Metadata(1, 0, 0));
    }

    /** The controller's stream, which needs no topic, gets a new seat on that node. */
    void seat(int node) {
      long version = copy.version() + 1;
      List<Seat> seats = List.of(new Seat(node, version), new Seat(3, 0));
      var placement =
          new Placement(Cluster.CONTROLLER_STREAM, version, seats, List.of(), List.of());
      var delta = new Update.Delta(version, version - 1, List.of(new Change.Placed(placement)));
      copy.accept(delta, delta.encode());
    }

    List<Long> generations() {
      return store.logs().stream().map(StoredLog::generation).toList();
    }

    Run cutPowerAndStart() throws IOException {
      loop.kill();
      disk.cutPower();
      return new Run();
    }
  }

  private Run seatedOnce() throws IOException {
    var run = new Run();
    run.seat(1);
    scheduler.runFor(seconds(1));
    assertThat(run.generations()).containsExactly(1L);
    return run;
  }

  @Test
  void aNewSeatWaitsUntilTheLossOfTheOldOneIsDurable() throws IOException {
    Run run = seatedOnce();
    disk.freeze();
    run.seat(2);
    run.seat(1);
    scheduler.runFor(seconds(1));
    assertThat(run.generations()).containsExactly(1L);

    disk.thaw();
    scheduler.runFor(seconds(1));

    assertThat(run.generations()).containsExactly(3L);
  }

  @Test
  void aSeatThatIsTakenAwayWhileItWaitsIsNeverFilled() throws IOException {
    Run run = seatedOnce();
    run.seat(2);
    run.seat(1);
    run.seat(2);

    assertThat(scheduler.runUntil(() -> !run.generations().contains(1L), seconds(1))).isTrue();
    assertThat(run.generations()).isEmpty();
  }

  @Test
  void aRestartBetweenTheNoteAndTheDeletionStillReplacesTheReplica() throws IOException {
    Run run = seatedOnce();
    run.seat(1);
    assertThat(scheduler.runUntil(() -> run.generations().contains(2L), seconds(1))).isTrue();

    Run next = run.cutPowerAndStart();

    assertThat(next.recoveredGenerations).containsExactly(1L);
    assertThat(next.generations()).containsExactly(2L);
  }
}
