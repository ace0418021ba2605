package dev.keelson.partition.replication;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All of a node's copies share one {@link CopyMemory}, whoever their sources are. */
class HungSourcesTest {
  private static final int MIB = 1 << 20;
  private static final int BATCHES = 3;
  private static final TopicSettings EAGER =
      TopicSettings.DEFAULT.with(
          List.of(
              set(CLEANUP_POLICY, "compact"),
              set(SEGMENT_MS, 100),
              set(MIN_CLEANABLE_DIRTY_RATIO, 0)));

  private final Simulation cluster =
      Simulation.setup(5)
          .store(node -> SimDisk.settings(node, 16 * MIB))
          .unansweredBytes(16 * MIB)
          .start();
  private final SimNode replaced = cluster.node(3);

  @Test
  void copiesWhoseSourcesAllHangDoNotStarveTheOthers() {
    List<String> hung = saveLargeBatches("hung", 14, List.of(4, 5, 3));
    List<String> sound = saveLargeBatches("sound", 4, List.of(1, 2, 3));
    replaced.wipe();
    replaced.start();
    cluster.await("a batch", () -> replaced.disk().bytesIn(SimDisk.Kind.SEGMENT) > 8 * MIB);
    assertThat(sound).anyMatch(name -> !isCopied(name));

    cluster.node(4).disk().freeze();
    cluster.node(5).disk().freeze();
    cluster.runFor(seconds(20));

    assertThat(hung).anyMatch(name -> !isCopied(name));
    assertThat(sound).allMatch(this::isCopied);
  }

  private List<String> saveLargeBatches(String prefix, int streams, List<Integer> nodes) {
    List<String> names = IntStream.range(0, streams).mapToObj(number -> prefix + number).toList();
    for (String name : names) {
      cluster.withTopics(List.of(new NewTopic(name, 1, 3, EAGER, List.of(nodes))));
      for (int key = 0; key < BATCHES; key++) {
        Publish publish = cluster.publish(name, keyed(key) + SimBatches.noise(1_000_000));
        cluster.await("the publish", publish::isSaved);
      }
      StoredLog log = requireNonNull(cluster.leaderOf(name).log(cluster.partitionOf(name)));
      cluster.await("compaction", () -> log.base().offset() == BATCHES);
    }
    return names;
  }

  private boolean isCopied(String name) {
    StoredLog log = replaced.log(cluster.partitionOf(name));
    return log != null && log.endOffset() == BATCHES && !log.lacksRetainedData();
  }
}
