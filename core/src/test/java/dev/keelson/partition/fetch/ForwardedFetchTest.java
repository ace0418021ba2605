package dev.keelson.partition.fetch;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Reads through a node that does not lead. */
class ForwardedFetchTest {
  private final Simulation cluster =
      Simulation.setup(3)
          .store(node -> SimDisk.settings(node, 16 << 20))
          .start()
          .withStream("scans");
  private final long partitionId = cluster.partitionOf("scans");
  private final SimNode follower = cluster.followersOf("scans").getFirst();
  private final List<ReadResult> results = new ArrayList<>();

  @Test
  void offsetThatIsReachedDuringAReadIndexIsNotOutOfRange() {
    cluster.followersOf("scans").forEach(node -> node.host().setLagNanos(millis(10)));
    cluster.publish("scans", "parcel 7 left the depot");

    cluster.read(follower, partitionId, 1, 1, 0, results::add);
    cluster.runFor(millis(100));

    assertThat(results).containsExactly(nothingUpTo(1));
  }

  @Test
  void crowdThatOneMessageWakesIsServedInParts() {
    for (int reader = 0; reader < 100; reader++) {
      cluster.read(follower, partitionId, 0, 1, seconds(10), results::add);
    }
    cluster.runFor(millis(10));

    cluster.publish("scans", "x".repeat(100_000));
    cluster.runFor(millis(100));

    assertThat(results).hasSize(100);
    assertThat(results).filteredOn(ReadResult.Batches.class::isInstance).hasSizeBetween(40, 45);
  }

  @Test
  void largeRepliesDoNotPileUpInASlowLink() {
    var big =
        Simulation.setup(3)
            .store(node -> SimDisk.settings(node, 64 << 20))
            .unansweredBytes(32 << 20)
            .start()
            .withStream("films");
    big.await("the publish", big.publish("films", "x".repeat(8_000_000))::isSaved);
    big.runFor(millis(500));
    big.leaderOf("films").host().setBytesPerSecond(40_000_000);

    for (int reader = 0; reader < 10; reader++) {
      big.read(
          big.followersOf("films").getFirst(), big.partitionOf("films"), 0, 1, 0, results::add);
      big.runFor(millis(51));
    }
    big.runFor(seconds(5));
    assertThat(results).hasSize(10);

    assertThat(results).filteredOn(ReadResult.Batches.class::isInstance).hasSizeBetween(1, 4);
  }

  @Test
  void replyIsOfBoundedSizeHoweverMuchIsAskedFor() {
    var producer = cluster.producer("scans");
    for (int message = 0; message < 30; message++) {
      producer.send("x".repeat(100_000));
    }
    cluster.await("all to be saved", () -> producer.unsaved() == 0);

    cluster.read(follower, partitionId, 0, Integer.MAX_VALUE, 0, results::add);
    cluster.runFor(seconds(1));

    assertThat(((ReadResult.Batches) results.getFirst()).batches()).hasSizeBetween(1, 10);
  }

  @Test
  void leaderLetsGoOfAPollThatHasEnded() {
    SimNode leader = cluster.leaderOf("scans");
    var reader = new WeakReference<>(pollOnce(leader));
    cluster.runFor(seconds(1));

    System.gc();

    assertThat(results).hasSize(1);
    assertThat(reader.get()).isNull();
  }

  private Consumer<ReadResult> pollOnce(SimNode via) {
    Consumer<ReadResult> done = results::add;
    via.loop().execute(() -> via.core().partitions().read(partitionId, 0, 1, millis(10), done));
    return done;
  }

  /** The leader cannot tell that the reader has gone. */
  @Test
  void leaderWaitsTwoMinutesAtMost() {
    Partitions partitions = follower.core().partitions();
    follower.loop().execute(() -> partitions.read(partitionId, 0, 1, seconds(3_600), results::add));

    cluster.runFor(seconds(121));

    assertThat(results).containsExactly(nothingUpTo(0));
  }

  private static ReadResult nothingUpTo(long endOffset) {
    return new ReadResult.Batches(List.of(), 0, endOffset, false, new ReadHistory(1, List.of()));
  }
}
