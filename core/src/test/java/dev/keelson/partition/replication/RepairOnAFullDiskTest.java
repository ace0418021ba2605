package dev.keelson.partition.replication;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.NodeEvent;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairOnAFullDiskTest {
  private static final int MIB = 1 << 20;
  private static final List<String> STREAMS =
      IntStream.range(0, 17).mapToObj(number -> "photos" + number).toList();

  private final Simulation cluster =
      Simulation.setup(3)
          .store(node -> SimDisk.settings(node, 16 * MIB))
          .unansweredBytes(16 * MIB)
          .start();
  private final SimNode full = cluster.node(3);

  @Test
  void repairsThatLackSpaceDoNotHoldUpOneThatNeedsNone() {
    cluster.withTopics(
        STREAMS.stream().map(name -> new NewTopic(name, 1, 3, TopicSettings.DEFAULT)).toList());
    for (String name : STREAMS) {
      Publish publish = cluster.publish(name, SimBatches.noise(1_000_000));
      cluster.await("the publish", publish::isSaved);
    }
    cluster.runFor(seconds(10));
    List<Long> ids = STREAMS.stream().map(cluster::partitionOf).toList();
    full.disk().setCapacityBytes(full.disk().usedBytes() + 8 * MIB);
    cluster.runFor(seconds(2));
    full.rot(disk -> ids.stream().skip(1).forEach(id -> cutShort(id, disk)));
    cluster.await("the finds", () -> partitionsWith(NodeEvent.Kind.DAMAGE_FOUND).size() == 16);
    cluster.runFor(seconds(10));

    full.rot(disk -> disk.spoilByte(segmentOf(ids.getFirst(), disk), 1_000));
    cluster.runFor(seconds(30));
    assertThat(partitionsWith(NodeEvent.Kind.DAMAGE_FOUND)).hasSameElementsAs(ids);
    assertThat(partitionsWith(NodeEvent.Kind.REPAIRED)).containsExactly(ids.getFirst());

    full.disk().setCapacityBytes(1L << 40);
    cluster.runFor(seconds(10));
    assertThat(partitionsWith(NodeEvent.Kind.REPAIRED)).hasSameElementsAs(ids);
  }

  private static void cutShort(long partitionId, SimDisk disk) {
    try (Disk.File file = disk.openToMend(segmentOf(partitionId, disk))) {
      file.truncate(500_000);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String segmentOf(long partitionId, SimDisk disk) {
    return disk.files(SimDisk.Kind.SEGMENT).stream()
        .filter(name -> name.startsWith("stream" + partitionId + "-"))
        .filter(name -> requireNonNull(disk.contents().get(name)).remaining() > 1_000_000)
        .findFirst()
        .orElseThrow();
  }

  private List<Long> partitionsWith(NodeEvent.Kind kind) {
    return full.events().stream()
        .filter(event -> event.kind() == kind)
        .map(NodeEvent::partitionId)
        .distinct()
        .toList();
  }
}
