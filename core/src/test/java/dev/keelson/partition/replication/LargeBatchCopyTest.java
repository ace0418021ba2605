package dev.keelson.partition.replication;

import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.keelson.cluster.metadata.TopicSetting.SEGMENT_MS;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.clients.SimBatches.keyed;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Loop;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A piece of a copy holds a whole batch, however few bytes it is meant to have. */
class LargeBatchCopyTest {
  private static final int MIB = 1 << 20;
  private static final int BATCH_BYTES = 1_000_000;
  private static final List<String> STREAMS =
      IntStream.range(0, 32).mapToObj(number -> "photos" + number).toList();

  private final Simulation cluster =
      Simulation.setup(3)
          .shards(8)
          .store(node -> SimDisk.settings(node, 16 * MIB))
          .unansweredBytes(16 * MIB)
          .start();
  private final SimNode replaced = cluster.node(3);
  private final List<SimNode> healthy = List.of(cluster.node(1), cluster.node(2));

  LargeBatchCopyTest() {
    TopicSettings eager =
        TopicSettings.DEFAULT.with(
            List.of(
                set(CLEANUP_POLICY, "compact"),
                set(SEGMENT_MS, 100),
                set(MIN_CLEANABLE_DIRTY_RATIO, 0)));
    cluster.withTopics(STREAMS.stream().map(name -> new NewTopic(name, 1, 3, eager)).toList());
    for (String name : STREAMS) {
      Publish publish = cluster.publish(name, keyed(0) + SimBatches.noise(BATCH_BYTES));
      cluster.await("the publish", publish::isSaved);
    }
    cluster.await(
        "compaction",
        () -> healthy.stream().allMatch(n -> logsOn(n).allMatch(log -> log.base().offset() > 0)));
  }

  @Test
  void copierWithASlowDiskTakesInLittleMoreThanItHasWritten() {
    replaced.wipe();
    replaced.disk().setSegmentSyncNanos(millis(100));
    long readBeforeBytes = replaced.host().readBytes();
    replaced.start();

    long mostAheadBytes = 0;
    for (int step = 0; step < 3_000 && !hasCopiedAll(); step++) {
      cluster.runFor(millis(10));
      long aheadBytes = replaced.host().readBytes() - readBeforeBytes - segmentBytes();
      mostAheadBytes = Math.max(mostAheadBytes, aheadBytes);
    }

    assertThat(hasCopiedAll()).isTrue();
    assertThat(mostAheadBytes).isLessThan(14 * MIB);
  }

  @Test
  void requestsThatTimedOutAreNotAllAnsweredOnceTheDisksThaw() {
    replaced.wipe();
    replaced.start();
    cluster.await("a snapshot", () -> logsOn(replaced).anyMatch(StoredLog::lacksRetainedData));
    healthy.forEach(node -> node.disk().freeze());
    cluster.runFor(seconds(20));
    long sentBeforeBytes = sentBytes();

    healthy.forEach(node -> node.disk().thaw());
    cluster.await("the copies", this::hasCopiedAll);

    assertThat(sentBytes() - sentBeforeBytes).isLessThan(2L * STREAMS.size() * BATCH_BYTES);
  }

  @Test
  void diskDoesNotReadFarAheadOfAShardThatIsSlowToTakeItsReads() {
    SimNode node = healthy.getFirst();
    StoredLog log = logsOn(node).findFirst().orElseThrow();
    Loop shard = node.loop().loops().shardOf(log.id());
    var reads = new ArrayList<Read>();
    long readBeforeBytes = node.disk().readBytes();

    shard.execute(
        () -> {
          for (int i = 0; i < 20; i++) {
            log.readFromOffset(0, 1, Priority.BACKGROUND, reads::add);
          }
          node.loop().stall(shard, millis(300));
        });
    cluster.runFor(millis(250));
    assertThat(reads).isEmpty();
    assertThat(node.disk().readBytes() - readBeforeBytes).isLessThan(8 * MIB);

    cluster.runFor(millis(250));
    assertThat(reads).hasSize(20).hasOnlyElementsOfType(Read.Entries.class);
  }

  private long sentBytes() {
    return healthy.stream().mapToLong(node -> node.host().sentBytes()).sum();
  }

  private long segmentBytes() {
    return replaced.disk().bytesIn(SimDisk.Kind.SEGMENT);
  }

  private boolean hasCopiedAll() {
    return logsOn(replaced).filter(log -> log.endOffset() > 0 && !log.lacksRetainedData()).count()
        == STREAMS.size();
  }

  private Stream<StoredLog> logsOn(SimNode node) {
    return STREAMS.stream()
        .map(cluster::partitionOf)
        .filter(id -> node.log(id) != null)
        .map(id -> requireNonNull(node.log(id)));
  }
}
