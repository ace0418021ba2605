package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.partition.Headers;
import dev.keelson.partition.Partitions;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** A bug in a route costs one request, but an exception from the core stops the node. */
class CoreFailureTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode leader = cluster.leaderOf("scans");
  private final long partitionId = cluster.partitionOf("scans");

  @Test
  void storeThatThrowsDuringAPublishStopsTheNode() {
    SimHttpClient client = http.connect(leader);
    deleteTheLog();

    assertThatThrownBy(
            () -> {
              client.call("POST /v1/streams/scans/messages", "a");
              cluster.runFor(millis(1));
            })
        .hasMessageContaining("has been deleted")
        .hasStackTraceContaining("ShardLoop.runCycle");
  }

  /** On the partition's own shard a publish is a direct call, so a listener could catch this. */
  @Test
  void nodeStopsEvenIfThePublisherCatchesTheException() {
    deleteTheLog();
    ByteBuffer batch = Headers.batch(-1, -1, -1, 1);
    Partitions partitions = leader.core().partitions();

    leader
        .loop()
        .loops()
        .shardOf(partitionId)
        .execute(
            () ->
                assertThatThrownBy(
                        () ->
                            partitions.publish(partitionId, Partitions.NO_PRODUCER, batch, _ -> {}))
                    .hasMessageContaining("has been deleted"));

    assertThatThrownBy(() -> cluster.runFor(millis(1)))
        .hasStackTraceContaining("the node has failed");
  }

  /** The replica does not know that its log is gone, so its next append throws. */
  private void deleteTheLog() {
    leader.store().logs().stream()
        .filter(log -> log.id() == partitionId)
        .findFirst()
        .orElseThrow()
        .delete();
  }
}
