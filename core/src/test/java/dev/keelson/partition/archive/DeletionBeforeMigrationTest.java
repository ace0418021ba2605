package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.archive.RestoreTest.undelete;
import static dev.keelson.partition.archive.TieredStream.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Release 0.5.0 hid no stream. It dropped the replicas, and each uploaded its rest as it left. */
class DeletionBeforeMigrationTest {
  private final TieredStream stream =
      new TieredStream(
          Simulation.setup(3)
              .archive(
                  bucket -> {
                    bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS;
                    bucket.graceNanos = seconds(300);
                  }));
  private final Simulation cluster = stream.cluster;

  /** The bucket then has the first message, and only the nodes have the second. */
  private void deleteAsTheEarlierReleaseDoes() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(1);
    cluster.runFor(seconds(50));
    stream.publish(1);
    migrateAfter(new Change.TopicDeleted(stream.topicId()));
    assertThat(cluster.metadata().placement(stream.partitionId)).isNull();
  }

  private void migrateAfter(Change... changes) {
    Stories.commitUnchecked(
        cluster,
        version ->
            Stream.concat(Stream.of(changes), Stream.of(new Change.FeatureLevel(6, 6, version)))
                .toList());
    cluster.runFor(seconds(3));
    assertThat(cluster.metadata().isMigrating()).isFalse();
  }

  private boolean isLogGone() {
    return cluster.nodes().stream().allMatch(node -> node.log(stream.partitionId) == null);
  }

  @Test
  void theFilesOfAStreamThatTheEarlierReleaseDeletesStayThroughTheGrace() {
    deleteAsTheEarlierReleaseDoes();
    cluster.runFor(seconds(280));
    assertThat(cluster.nodes()).allMatch(node -> node.log(stream.partitionId) != null);

    cluster.runFor(seconds(30));

    assertThat(isLogGone()).isTrue();
  }

  @Test
  void aStreamFromBeforeTheMigrationLeavesANodeThatWasAwayWhenItWasErased() {
    stream.set(TopicSetting.LOCAL_RETENTION_MS, -2);
    stream.publish(1);
    migrateAfter();
    cluster.node(3).crash();
    cluster.runFor(seconds(5));
    cluster.submit(cluster.node(1), new Command.DeleteTopics(List.of(stream.topicId()), true));
    cluster.runFor(seconds(60));

    cluster.node(3).start();
    cluster.runFor(seconds(20));

    assertThat(isLogGone()).isTrue();
    assertThat(ValueFamily.ERASED.names(cluster.metadata())).isEmpty();
  }

  @Test
  void theyLeaveAFullDisk() {
    deleteAsTheEarlierReleaseDoes();
    cluster
        .nodes()
        .forEach(node -> node.disk().setCapacityBytes(node.disk().usedBytes() + (1 << 20)));
    cluster.runFor(seconds(10));

    assertThat(isLogGone()).isTrue();
  }

  @Test
  void whatTheBucketLacksOfItComesBackInAReturnedStream() {
    deleteAsTheEarlierReleaseDoes();

    cluster.node(1).restart();
    cluster.runFor(seconds(5));

    var done = (RestoreResult.Done) undelete(stream, NAME);
    cluster.runFor(seconds(30));

    assertThat(done.ends()).extracting(RestoreResult.End::endOffset).containsExactly(1L);
    assertThat(new Operator(cluster).readWithReturned(NAME)).isEqualTo(stream.texts);
  }
}
