package dev.keelson.partition;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Operator;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A former leader copies what it alone had before it follows again. */
@Tag("long")
class UnsavedTailsTest {
  @Test
  void majorityDoesNotWaitForEachPartitionsCopyInTurn() {
    Simulation cluster = Simulation.ofNodes(3).withStreams("s", 900);
    cluster.runFor(seconds(5));
    SimNode former = cluster.node(1);
    List<Long> led =
        cluster.metadata().placements().stream()
            .map(each -> each.partitionId())
            .filter(id -> id != CONTROLLER_PARTITION && former.leadership(id) != null)
            .toList();
    cluster.cutOff(List.of(former));
    List<SimProducer> unanswered = sendToEach(led, former);
    cluster.runFor(seconds(3));
    unanswered.forEach(SimProducer::abandon);
    former.crash();
    cluster.network().heal();
    sendToEach(led, cluster.node(2));
    cluster.runFor(seconds(3));
    cluster.node(3).crash();

    former.disk().setSyncNanos(millis(10));
    former.start();
    List<SimProducer> later = sendToEach(led, cluster.node(2));
    cluster.runFor(seconds(3));

    assertThat(later.stream().filter(each -> each.unsaved() > 0).count())
        .as("partitions that wait")
        .isZero();
    assertThat(Operator.discardedOn(former)).hasSameSizeAs(led).hasSizeGreaterThan(250);
  }

  private static List<SimProducer> sendToEach(List<Long> partitions, SimNode via) {
    List<SimProducer> producers =
        partitions.stream().map(id -> via.simulation.producer(id).via(() -> via)).toList();
    producers.forEach(each -> each.send("parcel"));
    return producers;
  }
}
