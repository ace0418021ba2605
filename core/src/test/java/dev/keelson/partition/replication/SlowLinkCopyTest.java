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
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One batch takes longer to cross a link than any timeout that was meant for a stalled disk. */
class SlowLinkCopyTest {
  private static final int MIB = 1 << 20;
  private static final int BATCH_BYTES = 1_000_000;
  private static final int LINK_BYTES_PER_SECOND = 200_000;

  private final Simulation cluster =
      Simulation.setup(3)
          .store(node -> SimDisk.settings(node, 16 * MIB))
          .unansweredBytes(16 * MIB)
          .start();

  @Test
  void compactedDataIsCopied() {
    saveALargeBatch(
        TopicSettings.DEFAULT.with(
            List.of(
                set(CLEANUP_POLICY, "compact"),
                set(SEGMENT_MS, 100),
                set(MIN_CLEANABLE_DIRTY_RATIO, 0))));
    cluster.await(
        "compaction", () -> cluster.nodes().stream().allMatch(n -> logOn(n).base().offset() > 0));
    SimNode replaced = cluster.node(3);
    replaced.wipe();
    slowTheLinks(LINK_BYTES_PER_SECOND);

    replaced.start();
    cluster.runFor(seconds(60));

    assertThat(logOn(replaced).endOffset()).isEqualTo(1);
    assertThat(logOn(replaced).lacksRetainedData()).as("the copy is unfinished").isFalse();
  }

  @Test
  void damageIsRepaired() {
    SimNode damaged = damageTheBatch(LINK_BYTES_PER_SECOND);

    cluster.runFor(seconds(60));

    assertThat(readOn(damaged)).isInstanceOf(Read.Entries.class);
  }

  @Test
  void damageIsRepairedOverALinkOfAQuarterOfThatRate() {
    SimNode damaged = damageTheBatch(LINK_BYTES_PER_SECOND / 4);

    cluster.runFor(seconds(600));

    assertThat(readOn(damaged)).isInstanceOf(Read.Entries.class);
  }

  private SimNode damageTheBatch(int linkBytesPerSecond) {
    saveALargeBatch(TopicSettings.DEFAULT);
    cluster.runFor(seconds(30));
    SimNode damaged = cluster.leaderOf("photos");
    slowTheLinks(linkBytesPerSecond);
    damaged.rot(disk -> Operator.damage(disk, Kind.SEGMENT, "the last pixel"));
    damaged.restart();
    cluster.runFor(seconds(5));
    assertThat(readOn(damaged)).isInstanceOf(Read.Damaged.class);
    return damaged;
  }

  private Read readOn(SimNode node) {
    var reads = new ArrayList<Read>();
    StoredLog log = logOn(node);
    node.loop()
        .loops()
        .shardOf(log.id())
        .execute(() -> log.readFromOffset(0, 1, Priority.BACKGROUND, reads::add));
    cluster.await("the read", () -> !reads.isEmpty());
    return reads.getFirst();
  }

  private void saveALargeBatch(TopicSettings settings) {
    cluster.withTopics(List.of(new NewTopic("photos", 1, 3, settings)));
    Publish publish =
        cluster.publish("photos", keyed(0) + " ".repeat(BATCH_BYTES) + "the last pixel");
    cluster.await("the publish", publish::isSaved);
  }

  private void slowTheLinks(int bytesPerSecond) {
    cluster.nodes().forEach(node -> node.host().setBytesPerSecond(bytesPerSecond));
  }

  private StoredLog logOn(SimNode node) {
    return requireNonNull(node.log(cluster.partitionOf("photos")));
  }
}
