package dev.keelson.group;

import static dev.keelson.loop.Nanos.micros;
import static dev.keelson.loop.Nanos.millis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.AddPartitions;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.sim.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("long")
class CompactionTest {
  /** With their metadata, enough for a compaction of several pieces. */
  private static final int PARTITIONS = 32;

  private static final String METADATA = "x".repeat(4000);

  private final long[] sent = new long[PARTITIONS];
  private final long[] acknowledged = new long[PARTITIONS];
  private final List<CompletableFuture<Void>> outstanding = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
  }

  /** Most partitions are committed once, so only the copies that compaction makes can keep them. */
  @ParameterizedTest
  @MethodSource("seeds")
  void partitionStaysShortAndPowerCutsAtAnyPointLoseNothing(long seed) {
    var random = new SplittableRandom(seed);
    var rig = new GroupCluster(seed);
    var topic = requireNonNull(rig.cluster.metadata().topic(GroupCluster.TOPIC));
    ScriptedConsumer consumer = rig.consumer();
    rig.cluster.submit(consumer.via, new AddPartitions(topic.id(), PARTITIONS));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      assertThat(rig.await(consumer.commit(partition, 0, METADATA))).isEqualTo(Errors.NONE);
    }

    for (int round = 0; round < 8; round++) {
      consumer.via = rig.cluster.node(random.nextInt(1, 4));
      for (int commits = random.nextInt(100, 400); commits > 0; commits--) {
        commit(consumer, random.nextInt(2));
        if (random.nextInt(200) == 0) {
          consumer.via.host().resetConnections();
        }
        rig.cluster.runFor(random.nextLong(micros(100), millis(1)));
      }
      var victims = random.nextBoolean() ? rig.cluster.nodes() : List.of(rig.coordinator());
      victims.forEach(SimNode::cutPower);
      victims.forEach(SimNode::start);
      rig.findCoordinator();

      // Commits that are still being retried can fill the coordinator's backlog, and it then
      // refuses fetches. Those sent through a node that lost power are never answered.
      if (!victims.contains(consumer.via)) {
        outstanding.forEach(rig::await);
      }
      outstanding.clear();
      for (int partition = 0; partition < PARTITIONS; partition++) {
        long atLeast = acknowledged[partition];
        assertThat(rig.await(consumer.fetch(partition))).isBetween(atLeast, sent[partition]);
      }
    }

    LeaderHandle leadership = requireNonNull(rig.coordinator().leadership(rig.partitionId));
    assertThat(leadership.endOffset()).isGreaterThan(1500);
    assertThat(leadership.endOffset() - leadership.startOffset()).isLessThan(500);
  }

  private void commit(ScriptedConsumer consumer, int partition) {
    long offset = ++sent[partition];
    outstanding.add(
        consumer
            .commit(partition, offset, METADATA)
            .thenAccept(
                error -> {
                  if (error == Errors.NONE) {
                    acknowledged[partition] = Math.max(acknowledged[partition], offset);
                  }
                }));
  }
}
