package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.store.disk.SimDisk;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Partitions whose leader is well, and whose other disks are all frozen. */
@Tag("long")
class StuckPartitionsTest {
  private static final int STREAMS = 60;
  private static final int MEMORY_BYTES = 256 << 10;

  private final Simulation cluster =
      Simulation.setup(3)
          .store(node -> SimDisk.settings(node, MEMORY_BYTES))
          .unansweredBytes(MEMORY_BYTES / 2)
          .start()
          .withStreams("scans", STREAMS);
  private final SimNode well = cluster.node(1);

  StuckPartitionsTest() {
    cluster.node(2).disk().freeze();
    cluster.node(3).disk().freeze();
  }

  @Test
  void burstDoesNotStopTheNodeFromReadingForLong() {
    for (int i = 0; i < 3 * STREAMS; i++) {
      cluster.publish(well, "scans" + i % STREAMS, "x".repeat(1_000));
    }
    cluster.runFor(millis(10));
    assertThat(well.core().partitions().isCongested()).isTrue();

    cluster.runFor(seconds(2));

    assertThat(well.core().partitions().isCongested()).isFalse();
  }

  @Test
  void nodeReadsAgainEvenIfOnePublishForEachPartitionFillsItsBudget() {
    for (int i = 0; i < STREAMS; i++) {
      cluster.publish(well, "scans" + i, "x".repeat(2_500));
    }
    cluster.runFor(millis(10));
    assertThat(well.core().partitions().isCongested()).isTrue();

    cluster.runFor(seconds(2));

    assertThat(well.core().partitions().isCongested()).isFalse();
  }

  @Test
  void entriesThatCannotCommitStopPilingUp() {
    for (int second = 0; second < 600; second++) {
      for (int i = 0; i < STREAMS; i++) {
        cluster.publish(well, "scans" + i, "x".repeat(1_000));
      }
      cluster.runFor(seconds(1));
    }

    long uncommittedBytes = 0;
    for (int i = 0; i < STREAMS; i++) {
      WatchedLog log = Objects.requireNonNull(well.log(cluster.partitionOf("scans" + i)));
      uncommittedBytes += log.last().endBytes - log.last().upTo(log.commitIndex()).endBytes;
    }
    assertThat(uncommittedBytes).isLessThan(MEMORY_BYTES);
  }
}
