package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** A replica is deleted only once the metadata is saved, and that takes room in the store. */
class FullStoreTest {
  private static final int STORE_BYTES = 64 << 10;
  private static final int STREAMS = 18;

  @Test
  void entriesThatWillNeverCommitDoNotKeepTheirOwnStreamsFromBeingDeleted() {
    var cluster =
        Simulation.setup(3)
            .store(node -> SimDisk.settings(node, STORE_BYTES))
            .start()
            .withStreams("s", STREAMS);
    for (int key = 0; cluster.metadata().sizeBytes() < STORE_BYTES / 4; key++) {
      cluster.submit(new Command.PutValue("key" + key, ByteBuffer.allocate(1_000), false));
    }
    cluster.runFor(seconds(1));
    SimNode crowded = cluster.node(3);
    crowded.host().isolate();
    for (int i = 0; i < STREAMS; i++) {
      cluster.publish(crowded, "s" + i, "x".repeat(STORE_BYTES / 8));
    }
    cluster.runFor(seconds(2));
    cluster.submit(
        new Command.DeleteTopics(cluster.metadata().topics().stream().map(Topic::id).toList()));
    cluster.runFor(seconds(2));
    assertThat(crowded.store().roomBytes()).isLessThan(STORE_BYTES / 2);

    crowded.host().rejoin();
    cluster.runFor(seconds(5));

    assertThat(crowded.store().logs()).as("only the controller's").hasSize(1);
  }
}
