package dev.keelson.transaction;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Extent;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.SimExtents;
import dev.keelson.schema.Range;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.transactions.TransactionNodes;
import dev.keelson.transaction.TransactionRequest.Holder;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExtentTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void everyNodeTellsTheStableOffsetFromTheEnd(int wireVersion) {
    var release = new Release("any", new Range(7, wireVersion), new Range(7, wireVersion));
    Simulation cluster = Simulation.setup(3).releases(_ -> release).start();
    cluster.isolation = Isolation.STORED;
    TransactionNodes.Connection via =
        new TransactionNodes(cluster, 64 << 20).connect(cluster.node(1));
    long orders = cluster.withStream("orders").partitionOf("orders");
    cluster.await("a message", cluster.publish("orders", "before")::isSaved);
    var replies = new ArrayList<TransactionReply>();
    via.ask(new TransactionRequest.Init(new Holder("a", -1, (short) -1), "", 60_000), replies::add);
    cluster.await("a producer ID", () -> !replies.isEmpty());
    var holder = new Holder("a", replies.getFirst().current().producerId(), (short) 0);
    via.publish(holder, true, orders, 0, "open", replies::add);
    cluster.runFor(seconds(1));

    for (SimNode node : cluster.nodes()) {
      Extent extent = SimExtents.of(orders, node).orElseThrow();

      assertThat(extent.startOffset()).isZero();
      assertThat(extent.stableOffset()).hasValue(1);
      assertThat(extent.endOffset()).isEqualTo(2);
    }
  }
}
